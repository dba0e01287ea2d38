# A raised size limit waits for a write that the old limit blocks

**Found by** an independent model tester, on real processes. It is a regression of [the lease for internal records](internal-records-count-as-writes.md).

**How it showed.** A full cluster was recovered on one node with a higher `--max-data-size`. A blocked task did not run, and the first mutation got `storage_full`, also on retry.

**Cause.** A limit took effect through its record, which waited for a lease, which waited for a write. A blocked task adds no record.

**Fix.** The overlay checks growth against the pending limit at once. Only the leader makes that check, so replay is unchanged. The limit's record follows the first other record, when the history has a write anyway.

**Rejected.** Committing the limit before the turn of a task or call. If the task stays blocked or the call is refused, that record alone makes returning nodes a rival.

**What remains,** by a model's reading. The budgets for outcomes and events change only with the record. A pending limit is not withdrawn: if a voter changes its limit and changes it back
under one leader without a lease, the withdrawn limit still commits with the first record. An independent model tester showed that, and `storage_full` for the next 9 s.
A leader with a lease ends in the same state, by reading: it commits the lower limit at once, and a limit rises only once every voter has reported.

**Tests.** `raised_size_limit_unblocks_a_task_without_a_lease` and `raised_size_limit_applies_to_the_first_call_without_a_lease` in `replica`.
