# A backup that begins after a recovery holds the state from before it

**Found by** an independent model tester of the archive, from a lead of a model tester of the operator's tools.

## How it showed

On a slow disk, a checkpoint was still being written when `recover --lost` ended. A backup that began then got that checkpoint. The recovered
cluster and the backup's restore both gave the serial key 4294967300.

## Cause

A waiting backup took any checkpoint with its sequence number. A recovery skips serial keys without a record, so both states had that number.

## Fix

The checkpoint must also be of the backup's epoch, or of one that has retired it (`checkpointer/backup.rs`). Such a backup waits for the next
checkpoint.

## Test

`a_checkpoint_from_before_a_recovery_is_no_backup_of_the_recovered_cluster` in `curlew-replica`.
