# After a restore or a recovery, an action whose attempt was lost ended as certain

**Found by** an independent model tester of the core. The survivor of `recover --lost` held a scheduled charge, but not its claim. The origin had the request, and answered the repeated one with 409. That was not retried, and the guide's handler
recorded a charged card as unpaid. Release 0.4.0 did the same.

**Cause.** A recovery pauses actions because the lost records may have sent them, but each occurrence still started as certain. So did one that waited for a retry after a certain attempt.

**Fix.** The end of an attempt sets `isUncertain` if the occurrence is due before the last restore or lossy recovery. A restore already stores its time. The entry of a recovery has none, so it stores a mark, to which the next record gives its time.

| Option | Verdict |
|---|---|
| Rewrite each pending occurrence when the epoch starts | It reads every task in one step, and does not know the time either. |
| Use the time of `curlew resume` | Each occurrence that is scheduled during the pause would be uncertain, although no lost record knew it. |

**Cost.** One entry in tree 61, at cluster version 2, and one lookup for each applied batch. An occurrence that is scheduled later with an `atMs` before that time is uncertain too, because a task does not store when it was scheduled.
A recovery before the upgrade from 0.4.0 is finalized stores nothing, since a member of that release would not. `an_occurrence_is_uncertain_after_a_recovery_at_the_first_cluster_version` shows that, and is expected to fail.
No complete fix exists there: a leader of 0.4.0 computes `isUncertain` with that release's code. An upgraded leader at version 1 could store the time in a record of its own only in a form that 0.4.0 applies alike. That was not tried.

**Tests.** `only_an_occurrence_that_was_due_before_a_restore_or_a_recovery_is_uncertain` and `an_occurrence_that_waited_for_a_retry_is_uncertain_after_a_restore_or_a_recovery`.
