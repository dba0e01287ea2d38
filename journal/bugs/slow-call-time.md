# A slow mutation commits with an earlier `ctx.now` than its predecessor's (K10, TE3, TE4, TE6)

**Found** in the documents' caveats, and reproduced by an independent model tester of recorded histories: `ctx.now` fell by 172 ms
between two records, and a task's retry followed its failure by less than `backoffMs`.

**Cause.** A worker's result keeps the time at which its run began, and commits behind records with later times.

## The fix that was undone

A speculation noted whether it depended on its time. If so, its record got exactly that time. If a later record had passed it, the call ran again with a time
one and a half runs in the future, and its result waited until then. The original case passed, and so did 9,000 seeds. An independent model tester of the executor then found three regressions.

| Id | How it showed | Cause |
|---|---|---|
| TE6 | At 8 calls a second of 200 ms each, none committed. The release committed 88 in 20 s. | Beside any write, each first run missed its time. The second queued behind all first runs, and expired. |
| TE3 | A task of 450 ms with `everyMs: 1000` ran 7 of 13 occurrences. | Its second run had a time 2.5 runs after the due time, so the next occurrence counted as missed. |
| TE4 | A token that was used while a slow `ctx.revoke` ran survived it. | On an idle leader the record got the time of the run's start. The fix had removed the test of this. |

| Option | Verdict |
|---|---|
| Keep the lead in the procedure's profile, and give reruns priority | Not built then, and the basis of the fix below. The lead must exceed a run time that is not yet known, so a task that reads the time and nearly fills its interval would still lose occurrences, and uneven calls would still run twice. |
| Count the time as a conflict | Under any load, every slow call that reads the time would run on the executor's thread, and delay all others. |
| Hold the other calls' time still meanwhile | They would see a stale time, and no task could fall due. |
| Undo it | Chosen at first. The earlier `ctx.now` is documented, and the records' own times never decrease. |

## The second fix

A slow call S has one `ctx.now`, fixed when it first reads it. A fast call F that starts and commits during S's run precedes S in the log. So either F waits (K22),
or F sees a stale time, or S's time is in the future and its commit waits for it. Only the last gives nobody a wrong answer or a delay that is not their own, and it
needs an estimate of the run time. The first fix had that idea, and its three faults had separate causes.

- **The estimate is in the procedure's profile,** so only the first slow call of a procedure on a leader runs twice. A run that missed its time goes ahead of first runs (TE6).
  A result that is far too early runs again with its own run time, so a quick call does not wait for a long one's estimate.
- **A recurring task's next occurrence follows the start of its run,** not its `ctx.now`, and does not count as a read of the time (TE3).
- **The record need not have exactly that time.** `ctx.now` lies between the previous record's time and its own. A result that is late on an idle leader
  commits at the present, and its revocations get that time (TE4).
- While a result waits, no record gets a later time than its own. A refusal by an access function that read the time waits too.

The simulator's model now checks that a slow mutation's time is not before the previous record's.

**Cost.** A slow call that reads the time, revokes or schedules a task takes 1.25 times its run time plus 5 ms, and is open to conflicts for that long. Its worker is free meanwhile.
It runs again if it was over a quarter slower than the procedure's last call while another record committed. A recurring task that reads the time keeps up only while it takes under 80% of its interval.
After four missed times a call runs on the executor's thread.

**Tests.** TE6: `replica::each_later_run_of_a_backlog_of_slow_calls_that_read_the_time_commits_beside_other_writes`.
TE3: `replica::a_slow_recurring_task_that_fits_its_interval_skips_no_occurrence_beside_other_writes`.
TE4: the restored `state::a_late_revocation_covers_the_tokens_issued_by_its_records_time`.
K10: `replica::a_slow_call_sees_no_earlier_time_than_the_call_before_it`, and `state::a_speculation_that_depends_on_its_time_commits_only_between_the_records_around_that_time`.
