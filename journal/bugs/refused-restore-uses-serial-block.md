# Two restores gave the same serial keys

**Found by** an independent model tester of the operator's tools, on 0.4.0. Its first form was a documented limit.

## How it showed

- A backup and a copy of it were restored, and both clusters gave one key to different rows. So did restores of two backups, or from a read-only mount.
- A restore was refused and repeated. A copy of the backup was later restored with the documented `--serial-blocks 2`, with the same result.

## Cause

A restore counted the files `restored-N` of its own target, and knew of nothing else. A refused restore left such a file too.

## Fix

The number of keys that a restored state has skipped is at least 2,048 for each millisecond since 2026. A later restore therefore starts above every
earlier one, and nobody counts restores. Whole blocks are added until it also passes what the target knows, so restores from one target stay 2^32 apart,
even with a wrong clock.

A random offset was rejected. It needs no clock, but new keys could lie below lost ones, and about 64 successive restores would use up the keys. Whole
blocks from the time were rejected, because two restores within 35 minutes would share one. Requiring `--serial-blocks` would refuse the documented restore.

An independent model tester of the fix found that it reached an older limit: a table skips at most half of its remaining keys. Every restore then skipped
exactly that half, and all gave the same keys. An imported key of 9 × 10^15 was enough, where 0.4.0 gave different keys. So was one earlier restore from that
target with a clock in 2100. A restore's count now wraps around to one block at that limit, so restores stay apart, although a later one may then have
lower keys. A recovery keeps the rule of 0.4.0, because every node applies it. The test is `test_restores_of_a_table_with_few_remaining_keys_assign_different_ones`.

An independent model tester of the operator's tools restored Tuesday's backup and then Monday's. The offset was added to each table's own counter, so the keys
that were used between the backups cancelled the time between the restores: 3.5 minutes for each day at 5,000 inserts a second. The offset now counts from the
start of the table's block, and is one block larger to pass that block's keys. Raising each counter to the offset was rejected, because a table with imported keys
above it would get the same keys in every restore. Backups on two sides of a block's end, which is 2^32 keys, still differ by 35 minutes. The test is
`test_a_restore_of_an_earlier_backup_passes_the_keys_of_a_later_one`. An independent model tester of the fix showed that remainder with an imported key, in
`test_a_restore_passes_the_keys_of_a_backup_from_a_later_block`, which is expected to fail. Nothing in the earlier backup or its target tells of that key.

## Cost

Keys have 14 digits after a restore, and not 10. The request `finish` names a number of keys, so a restore needs nodes of this release. Clusters from
two targets are only as far apart as their restores: 2 million keys for each second. A recovery adds 35 minutes to the earlier one.

## Tests

`interop/test_restores.py`, `each_restore_of_one_backup_has_its_own_block_of_keys`, and those of `serial_blocks.rs`. Four tests that compare exact keys
now pass `--serial-blocks=1`.
