# The records between a lagging archive's end and a recovery were never archived

**Found by** an independent model tester of the archive, from a lead of a model tester of the operator's tools.

## How it showed

The backup was stopped at seq 2, and the cluster was recovered at seq 8. The next backup ended timeline 1 at seq 2. An export of seq 5 failed
as not covered, although `curlew log` printed that record.

## Cause

A node answers `otherHistory` to a read of a retired epoch.

## Fix

The configuration already stores the last record that each recovery kept, which an earlier reading had missed. `getHead` now reports it. Once the next timeline
has started, the backup reads the missing records with a cursor of the new epoch, and adds them to the previous timeline through that record (`refills.rs`).
The hold stays on them until then. The same code fills the gap that a member leaves while it is down, and can now repair a log file from before a recovery.

Replaying across the recovery was rejected: the tables that no later record touches would lack its skipped serial keys. So the new epoch's points begin
with its first base, as after a restore.

## Cost

While a member that may hold a gap's records is down, the nodes hold up to 4 GiB more log for up to a day, and a single backup waits 5 s for it on each URL.

## Tests

`test_the_records_before_a_recovery_are_archived_after_it` in `interop/test_archive_epochs.py`, and
`test_a_member_that_returns_after_the_next_timeline_has_begun_fills_the_gap` in `interop/test_archive_faults.py`.
