# An old copy starts an epoch by itself (H1, C4, V1, D2, D3, K4)

**Found by** independent model testers of the record, of consensus, of the design and of recovery. K4 was a documented caveat.

## How it showed

One node started on a copy of its directory from when it was the only voter: before the cluster grew, during `init`, or just
after a recovery. If it heard no peer for 3 s, it started a new epoch. The intact majority gave up its ids and then its data,
and 100 of 100 acknowledged writes were lost without any command. With old copies on a majority (K4), the writes after the
copies were dropped the same way. After a move of all directories, a founder that crashed before it had adopted its files
founded a second epoch alone (D2).

## Cause

Unaided recovery asked whether "every member answers" in the copy's own configuration. A copy cannot prove that it is recent,
so it cannot know its members. Waiting for the names in `--peers` does not help, because a restored machine has its old flags (V1).

## Fix

Unaided recovery is removed. Nodes on copies wait, and their status names `curlew recover --accept-data-loss`. The command
chooses the same founder as before, so a move still loses nothing. The launcher gives it for its own directory on request, so `curlew dev`
still opens a copied project. What happens if an operator gives it on an old copy is in
[rival-histories.md](rival-histories.md).

A second command without `--accept-data-loss` was considered for moves. It would promise what no node can check.

## Cost

A cluster whose directories all move at once, and a single node whose directory moves, are down until an operator acts. If the
founder crashes between its founding entry and the adoption of its files, the command must be repeated. The simulator at first started no
other fault during that command, which hid [a loss](recovery-falls-back-to-older-log.md).

## Tests

- `consensus::copy_of_a_former_sole_voter_starts_no_epoch`, `copy_from_any_moment_of_init_starts_no_epoch` and
  `founder_that_crashes_at_any_moment_after_a_move_takes_no_write_alone`
- `sim::the_copy_starts_no_epoch`
- `consensus::cluster_moved_to_new_disks_waits_for_recover_and_loses_nothing` and its namesake in `faults` replace the two tests that
  asserted unaided recovery. They keep every check, and first assert that the cluster stays unavailable.

The reproduction of D2 waited for the unaided epoch. A changed copy gives the command, repeats it after the crash, and keeps its check.
