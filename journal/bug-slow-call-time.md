# A slow mutation commits with an earlier `ctx.now` than its predecessor's (K10: open; TE3, TE4, TE6: fixed)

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
| Keep the lead in the procedure's profile, and give reruns priority | Not built. The lead must exceed a run time that is not yet known, so a task that reads the time and nearly fills its interval would still lose occurrences, and uneven calls would still run twice. |
| Count the time as a conflict | Under any load, every slow call that reads the time would run on the executor's thread, and delay all others. |
| Hold the other calls' time still meanwhile | They would see a stale time, and no task could fall due. |
| **Undo it** | Chosen. The earlier `ctx.now` is documented, and the records' own times never decrease. |

A slow result again commits at the present time after one run, and its revocations get that time.
The simulator's model again takes a slow call's time from its record's effects, and checks only that it is not after the record's (part of K31).

**Tests.** TE6: `replica::each_run_of_a_backlog_of_slow_calls_that_read_the_time_commits_beside_other_writes`.
TE3: `replica::a_slow_recurring_task_that_fits_its_interval_skips_no_occurrence_beside_other_writes`.
TE4: the restored `state::a_late_revocation_covers_the_tokens_issued_by_its_records_time`.
K10, expected to fail: `replica::a_slow_call_sees_no_earlier_time_than_the_call_before_it`.
