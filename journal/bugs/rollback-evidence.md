# A rollback in place loses writes (H4, K1, K2, K3)

**Found by** an independent model tester of the record (H4). K1 to K3 were documented exceptions, which that tester reproduced.

## How it showed

- H4: one disk of five was rolled back by one write, and all five restarted. A node without the write won with the old disk's vote,
  although both other copies answered.
- K1: the first node of a grown cluster was rolled back to when it was alone, and served while it was cut off.
- K2: an old disk and two nodes that never had a write formed a majority, while both other copies were down.
- K3: old files were copied over all nodes. Sequence numbers were used again in the same epoch, without a gap notice.

## Cause and fix

The nodes had evidence that they did not use.

| Evidence | Use |
|---|---|
| The logs of the voters that answer | A node that leaves quarantine without a leader's confirmation votes and campaigns only for a log as new as all of them. That ends once it follows a leader, or after two quarantines (6 s), because the newest log's node may be unable to win. |
| Names in `--peers` that the membership has never had | The node stays in quarantine until the answering nodes are a majority of its voters and those names. |
| Members without an id | They must answer too before quarantine ends at once. Otherwise it takes its 3 s. |
| Files that were overwritten in place | The log's marker moves to a new file at each start, and 5 s after a write. An earlier marker names another identity, so the log opens as a copy. |

Change times were considered for the last row, and rejected without building them. `chown -R`, `chmod` and a relabelling of a volume
change them exactly as `cp -a` does, and container platforms do those at every mount. Each would have stopped a whole cluster until an
operator accepted data loss. The new marker has no false positives and needs no clock. The first version renewed it only at a start, and so missed the likeliest
case, a nightly copy of a running node. It still misses a copy whose node stops within 5 s of the first write that the copy lacks, and a full disk keeps the old marker.

## What has no fix

A rollback of a block device restores every byte and every identity. Take two runs of five nodes:

1. A, B and C commit a write while D and E are down. A and B fail, C is rolled back, and C, D and E start.
2. The write is never sent. A and B fail, and C, D and E start.

C, D and E have the same disks and get the same messages in both. In run 2 they must serve, because the requirements demand work with two of
five nodes down. So they serve in run 1, without the write. Committing on four of five would survive it, and would stop with two nodes down.
Only state outside the disk, such as a hardware counter, separates the runs.

The same holds for a former sole voter that is restored with its old `--peers` and hears nobody: it equals a cluster that never grew.
And a rollback of all disks equals a power loss at the time of the snapshot. A gap notice there needs a new epoch at every restart of the whole
cluster, which would start epochs without a command and end every pending call as `unknown`. [Cursors that name a branch](rollback-of-all-disks.md)
now give the notice.

A second model developer checked the argument for K1 and K2, and found no way around it.

- The answering majority could wait longer, but any finite wait ends in both runs, and an infinite one fails run 2.
- A client's cursor differs between the runs, but only if that client returns before the first new write. Anyone can forge one, so it must not stop a cluster. It now gets its holder a gap notice.
- A standalone gateway's frontier is trusted. It already stays unready while the cluster is behind it, and now ends its streams once other records have taken those numbers. It holds no data, so
  it cannot bring the write back, and the nodes would have to await every gateway before they serve.

What changed for these is the aftermath: a node whose log has forked stops, and keeps its data ([forked-logs.md](forked-logs.md)).

## Cost

A small file and two syncs every 5 s under writes, on the log's maintenance thread. After a restart of all nodes, up to 6 s more if the node with the newest log answers but cannot win, and 3 s if a
member without an id is down. A node whose `--peers` lists as many absent strangers as it has answering voters waits until they answer or the flag is corrected.

## Tests

- `consensus::old_disk_elects_no_older_log_than_those_that_answer`, `newest_log_that_cannot_win_only_delays_the_election` and
  `old_disk_waits_for_peers_that_its_membership_lacks`
- `storage::files_from_before_the_last_start_are_copies_even_if_they_overwrite_in_place` and `files_from_before_a_renewal_are_copies_and_no_renewal_adopts_them`
- `faults::copies_of_running_nodes_that_are_restored_in_place_wait_for_recover_and_give_a_gap_notice`
- Expected to fail, in `consensus`: `old_disk_forms_no_majority_without_a_write_whose_other_copies_are_unreachable` and
  `former_sole_voter_with_its_old_disk_and_peers_does_not_serve`

The reproductions of K2 and K3 needed one changed step each, and kept their checks. In K2 the three nodes now refuse the call, and in K3 the
operator runs `curlew recover`. Both restore with `cp`, so they no longer show the block-device case.

## A holder that cannot win

The rule about the newest log ended after 6 s, so that one stalled disk could not keep a restarted cluster from electing a leader. That left a loss. The leader commits an entry with one
follower, and is rolled back. The follower has not learned of the commit, and its disk stalls. After 6 s the other two elected a leader without the entry.

| Option | Result |
|---|---|
| No timeout | It loses nothing. But a power loss and one stalled disk, which are both in the fault model, stop the cluster until an operator stops that node. Rejected without building it. |
| No timeout, and the waiting nodes copy the uncommitted end of the newest log | Chosen (`tail_fetch.rs`). A stalled disk still lets its node send what it has in memory. |

The copy raises the node's term. Otherwise a leader that was only cut off could return, and keep a matched index for entries that the copy had replaced.
The test is `old_disk_loses_no_entry_whose_stalled_holder_does_not_know_of_its_commit`.

## Files that are written back at once

An independent model tester of the record later showed all three cases again without a block device. Each copies a paused node's files, and writes them back in place within 5 s of the first write that the
copy lacks, so the marker has not moved. The node then finds the bytes, inodes and birth times that it had when the copy was made.

| Case | The run that it equals |
|---|---|
| One old disk of five forms a majority with two nodes that were down. | Run 2 above |
| The first node of a grown cluster starts cut off, with its first `--peers`. | A cluster of one node that has crashed |
| All nodes go back, and a cursor has no branch. | [A power loss](rollback-of-all-disks.md#a-gap-notice-wherever-the-history-is-ambiguous) |

Moving the marker before each acknowledgement would expose these copies. It would add a file's creation and a directory's sync to every commit, and a snapshot of the device would still pass. A required
minimum membership in the flags does not help either: a restored machine has its old flags, and one with current flags already waits for the names in them.
