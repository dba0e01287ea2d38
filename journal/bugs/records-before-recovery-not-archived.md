# The records between a lagging archive's end and a recovery are never archived

**Found by** an independent model tester of the archive, from a lead of a model tester of the operator's tools. **It is open.**

## How it showed

The backup was stopped at seq 2, and the cluster was recovered at seq 8. The next backup ended timeline 1 at seq 2. An export of seq 5 failed
as not covered, although `curlew log` printed that record.

## Cause

A node answers `otherHistory` to a read of a retired epoch.

## What a fix needs

The node must send the batches up to the recovery and none after it, because a replay across it would lack the skipped serial keys. Neither the
lineage nor the state stores the record at which an epoch began. No fix was attempted.

## Test

`test_the_records_before_a_recovery_are_archived_after_it` in `interop/test_archive_epochs.py` is expected to fail.
