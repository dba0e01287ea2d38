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
earlier. A cluster that is recovered twice within 35 minutes is two blocks ahead of the time, and so is a restored and recovered one.

**Finds in the fix**, by an independent model tester of it:

| How it showed | Cause | Fix and test |
|---|---|---|
| The clocks had been 30 minutes ahead, and were corrected. Two separate recoveries still gave one key. | The skip used the record's time, which stood still. | It uses the leader's estimate of the clocks. `test_separate_recoveries_assign_different_keys_while_cluster_time_stands_still` |
| `restore --serial-blocks 2` skipped 15,434 blocks, beyond those that its `restored-N` file names. | The backup preceded the record, and the restored state kept the count. | A restore clears the count. `a_restore_of_a_backup_from_before_the_skip_skips_only_its_own_keys` |
| After two recoveries, a restore of an earlier backup started two blocks below their keys. Before the fix it passed them. | Each recovery must pass its parent by a block, which takes it ahead of the time. | Open, see below |

**Tests.** `a_recovery_assigns_no_serial_key_of_an_earlier_one_that_it_never_heard_of`, and `serial_skips` in `curlew-state`.

| Expected to fail | Case |
|---|---|
| `separate_recoveries_at_the_first_cluster_version_assign_different_keys` | The upgrade from 0.4.0 is not finalized. |
| `a_recovery_passes_the_keys_of_an_abandoned_one_whose_clock_was_fast` | The later recovery starts below the earlier one's keys, by 2,048 for each millisecond by which its clock shows less. It reuses one only after that many inserts. A recovery that knows of the earlier one has a margin of 105 minutes. |
| `a_restore_passes_the_keys_of_a_cluster_that_was_recovered_twice_after_its_backup` | The restore reuses a key only after enough inserts to close the distance, which shrinks by 2,048 each millisecond. |

Neither of the first two cases has a complete fix. A recovery that never heard of another has the same files, command and clock whether that one did not happen, or happened with a clock that was ahead by any amount. So it picks the same start in
all those runs, and for some amount the other's keys are just above it. At version 1, the recovered nodes may all run 0.4.0, whose skip is fixed. That leaves two narrower cases without such an argument: version 1 with an
upgraded leader, and a fast clock of a recovery that the later one knows of.

Three other rules were built, run against `serial_skips` and three further cases, and undone:

| Rule | Result |
|---|---|
| A recovery skips by a time that is four blocks earlier. | The restore passes the two recoveries. But a recovery starts below a restore of one second earlier that it does not know of, which the present rule passes. |
| A recovery skips only up to the time, or else keeps its epoch's one block. | The restore still starts below the second recovery. Two separate recoveries of a recovered cluster, a second apart, no longer get separate keys. |
| Each abandoned recovery adds 16 blocks in place of 3. | It passes the test's fast clock, but not one that is a day ahead. It also starts 16 blocks above a restore at the same time, in place of 3, which widens the third case. |

No fixed margin covers every clock. Passing the abandoned recovery's actual keys was not built. Its leader chooses them at the first write, so a member can know of that recovery without having them.
