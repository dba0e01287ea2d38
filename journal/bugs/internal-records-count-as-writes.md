# A leader's own records make returning nodes a rival

**Found by** two independent model testers, of the core and of the operator's tools, on real processes. It is a regression of [the resumption record](recovery-erases-resumed-majority.md).

**How it showed.** Lost nodes started a few seconds before the recovered ones, and got no call. They stopped the recovered side and served their old data, if the outage had lasted over 10 minutes,
or after an upgrade, a change of `--memory-limit`, or `curlew verify`.

**Cause.** Their leader committed a time record, a size limit or a verify marker. Consensus takes each entry with data for a write.

**Fix.** The executor adds those records only under a lease of 500 ms. The driver renews it while the history has had no outage since its last write, or every member answers. A refusal for a full outcome table
renews it too, because only time records empty that table.

**What failed.** At first any mutation's arrival renewed the lease. A third independent model tester then caused the same rivalry with one retry, or one call with invalid arguments.
It also saw `curlew verify` retry for a minute and hide the reason. With a leader, that refusal is now `failed_precondition` (`uncommitted_marker_is_a_temporary_error_only_without_a_leader`).

**Rejected.** A flag in the permit: a paused leader keeps its permit, and its executor can run before its driver. A new kind of log entry: it changes a stored format.

**Cost.** After an outage or a recovery, until the first write or until every member answers, no event or outcome is removed, a new size limit does not show, and `curlew verify` prints no hash.
It failed in that state before, but with the hashes of the other members. The first writes were judged by the old size limit, which [is fixed](raised-size-limit-waits-for-a-write.md).

**What remains,** by a model's reading. A deploy's backfill continues without the lease. The lease also ignores a silent node that was removed, which may hold a recovery.
Waiting for it would stop expiry in an idle cluster after each restart. `internal_records_wait_after_an_outage_while_a_removed_node_is_silent` is expected to fail, and so are
`refusal_for_a_full_outcome_table_causes_no_internal_record` and `backfill_waits_for_a_lease`.

**Tests.** `internal_records_wait_for_a_lease` and `full_outcome_table_drains_without_a_lease_from_the_driver` in `replica`, and in the simulator `a_restarted_majority_commits_no_time_record_while_a_member_is_silent` and
`a_paused_majority_commits_no_time_record_while_a_member_is_silent`.
