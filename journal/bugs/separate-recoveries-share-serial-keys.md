# Two separate recoveries assigned the same serial keys

**Found by** an independent model tester of [another fix](abandoned-epoch-gives-no-gap.md).

**How it showed.** n1 was recovered alone, took an insert, and was lost. n2 was then recovered without it, and gave that row's key to another row.

**Cause.** Each recovery skipped one block from the same state. Nothing in n2's files shows the first one.

**Fix.** A lossy recovery also skips by the time, with the functions of a restore, which moved to `serial_skips.rs` in `curlew-state`. The epoch's first entry has no time, so it only
counts the recovery in the serials' tree, at cluster version 2. The leader then adds one record with the new keys. Replaying it needs no clock.

| Problem | Answer |
|---|---|
| Consensus gives up a recovery more readily while it has no record. | The record waits for the first mutation or task. One that is then refused still causes it. |
| A recovery that is given up has skipped by the time too. | Each adds three blocks, which is more than one recovery can be ahead of the time. |
| A later recovery loses that record. | The count is still in the survivor's state, and the two add up. |
| An archive's base, or a backup, precedes that record. A first version let a restore pass such a timeline by the time alone, which `test_a_restore_reuses_no_serial_key_of_another_timeline` does not allow. | A restore reads the count, and passes the highest keys that the record can have given. |
| A clock is centuries ahead. | As in a restore, no table skips more than half of its remaining keys. |
| Release 0.4.0 applies the same entry, or wrote the log. | At version 1, nothing is counted. |

Random bits of the epoch's name in place of the time were rejected. They need no record, but the later recovery would start below the earlier one's keys half of the time.

**Cost.** One record. Keys after a lossy recovery have 14 digits in place of 10. The order of two recoveries' keys now depends on their clocks, even if the later one knows of the
earlier. A cluster that is recovered twice within 35 minutes is a block ahead of the time, as a restored and recovered one already was.

**Tests.** `a_recovery_assigns_no_serial_key_of_an_earlier_one_that_it_never_heard_of`, and `serial_skips` in `curlew-state`.

| Expected to fail | Case |
|---|---|
| `separate_recoveries_at_the_first_cluster_version_assign_different_keys` | The upgrade from 0.4.0 is not finalized. |
| `a_recovery_passes_the_keys_of_an_abandoned_one_whose_clock_was_fast` | The later recovery starts below the earlier one's keys, by 2,048 for each millisecond by which its clock shows less. It reuses one only after that many inserts. A recovery that knows of the earlier one has a margin of 105 minutes. |
