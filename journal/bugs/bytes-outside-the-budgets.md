# Bytes that counted against no budget (S1, V6, V3)

An independent model tester of overload found S1, and an independent model reviewer the other two.

| Id | How it showed | Cause |
|---|---|---|
| S1 | 60,000 keyed tasks threw errors with 50 KB of data. The data reached three times its limit, all nodes aborted, and did so again at each restart. | The limit was checked only for a successful attempt. A failed one stored its whole error in the task. |
| V6 | 3.2 million revocations took 1.9 GiB on a node of 1 GiB, while the metric `data` was 0. | Their two trees were not counted. |
| V3 | One call with 3,000 scans under a prefix of 3 MB left the leader with 2.9 GiB. | A speculation copied both bounds of each scan, and kept the buffer. |

## The fix

**A task keeps its error without the data,** which nothing read. If even that would pass the limit, the leader records the failure without the error. The record still has all of it, for `curlew log`.
A reserve for errors would have made a worker's result differ from the executor's, and slow tasks run again.

**Revocations are data.** A full cluster must still lock out a stolen token, so they alone may pass the limit, by a sixteenth of it. Data that is past the limit
for another reason, such as a lowered limit, does not use up that reserve. Revoking a known subject again always works. A budget of their own was
the simpler rule, but nothing deletes a revocation, so it would one day refuse them for good on a cluster with free memory.

**A speculation lists at most 1 MiB of ranges.** A further scan counts as a read of its whole tree, which can only cause a needless second run. Cutting the bounds to the length of a key
would not have been enough, since empty scans count against no limit, and counting them would have broken applications.

The leader decides the first two, and applying a record is unchanged, so an old log replays to the same state.

## Cost and tests

Stored revocations now count towards the limit, with about twice the subject's length plus 35 bytes each. A call that revokes a new subject at the limit runs on the executor.

`size_limit::failures_of_tasks_are_recorded_without_passing_the_limit`, `revocations_count_as_data_and_have_a_reserve_above_the_limit`, `data_past_a_lowered_limit_does_not_stop_a_revocation`
and `footprint::tests::scans_past_the_size_of_the_list_count_as_reads_of_their_whole_trees`. The simulator's check of the limit no longer exempts failed tasks. It exempts revocations, which it did not count before.

## The leads of the same kind

The reviewer also listed memory that nothing seemed to count.

| Lead | Result |
|---|---|
| Index entries of one call | Real: 4,000 rows with 256 indexes could add 4 GB before the size limit refused them. |
| Defaults that `publish` expands | Real: deleting rows that were stored before a field with a large default was added expanded each. Both now count against a limit of 64 MiB for each call. The tests are `transactions::index_entries_of_one_call_are_limited` and `defaults_of_one_calls_published_rows_are_limited`. |
| Defaults that an argument expands | Not a bug. A waiting call keeps its checked arguments only up to 2 KiB, and a running one has at most 32 MiB. |
| 1,024 retained catalogs | Not changed. They reach 4 GiB only after 1,024 deploys with 4 MiB of declarations each. Applying a record evicts them, and a deploy reads them to learn which renames were applied, so evicting them sooner is not safe. I did not reproduce it. |
