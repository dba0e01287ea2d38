# An archive stays in an epoch that the cluster has left

**Found by** an independent model tester of the operator's tools. An independent model tester of the archive reproduced its second form.

## How it showed

- After an abandoned recovery, every backup got `unknown_epoch` for ever, and a restore gave the abandoned epoch's 3 of 10 rows.
- While lost members still ran, `backup --follow` stayed on them. `end.time` advanced, SIGTERM gave status 0, and the recovered cluster's writes
  were not archived.

## Cause

A timeline ended only if the one endpoint that supplied its log said so. A lost member does not know of the recovery, and no node knows an
abandoned epoch.

## Fix

`backup/epoch_check.rs` reads every URL's status each second, and a single backup does so before it ends. A ready endpoint of the same cluster
in another epoch ends the timeline if it has retired the timeline's epoch, which `getHead` now reports. If it does not know that epoch, it ends
the timeline only if every URL is ready in another epoch, and each of its members is ready or lost.

Ending the timeline whenever all answering URLs say `unknown_epoch` was rejected. A restart of the recovered node would then move the archive to
the lost members. They list that node as a member that is not ready, so the rule above waits.

The first version of the fix asked only that no answering URL be in the timeline's epoch, and so took silence for absence. A second independent
model tester had the lost members remove the recovered node, or recover without it, and then stopped that node for 15 s. The archive moved to the
lost side, and `--retain` deleted the real timeline. A silent URL now prevents the move.

A third tester reset one connection, so that a lost member wrote a base while the recovered node answered the check of its history. That base went
into the recovered timeline. The check now asks the node that wrote the base, and a first base is refused if its epoch is retired. With the lost members
first in `--url`, a single backup also copied their side, or always failed on an archive. Every backup now starts on a URL whose epoch has retired
another's, which costs 2 s if a URL is silent.

## Cost

One status request a second for each URL. After an abandoned recovery, the archive waits for a member that is down, until it is started or removed.
Nodes of 0.4.0 do not report their retired epochs, so the check needs an upgraded node.

## Tests

`test_the_next_timeline_follows_an_abandoned_recovery` and `test_the_backup_leaves_lost_members_that_still_run_and_never_returns` in
`interop/test_archive_epochs.py`, and `test_the_backup_waits_for_a_stopped_node_that_the_lost_members_have_removed` for the second tester's case.
`test_a_base_that_a_lost_member_has_written_is_not_stored` has the third's.
