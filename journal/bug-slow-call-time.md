# A slow mutation committed with an earlier `ctx.now` than its predecessor's (K10)

**Found** in the documents' caveats, and reproduced by an independent model tester of recorded histories: `ctx.now` fell by 172 ms
between two records, and a task's retry followed its failure by less than `backoffMs`.

**Cause.** A worker's result kept the time at which its run began, and committed behind records with later times.

| Option | Verdict |
|---|---|
| Count the time as a conflict | Under any load, every slow call that reads the time would end on the executor's thread, which is K22. |
| Hold the other calls' time still meanwhile | They would see a stale time, and no task could fall due. |
| **Run it with a time in the future, and commit it when that time comes** | Only the slow call waits. |

**Fix.** A speculation notes whether it depends on its time: `ctx.now`, `Date`, scheduling, a next occurrence, a retry or a revocation. If so, its record gets
exactly that time, or it does not commit. The first run on a worker has the present time, which is enough on an idle leader. If a record has passed it,
the next run gets the present plus one and a half times the last run's duration. Its result waits, and takes its turn just before the first work with a later time.
The code that rewrote a late revocation's time is gone.

The simulator's model took a slow call's time from the record under test (K31). It now requires the record's own time in every seed.

**Cost.** Under load, a slow call that depends on the time runs twice on a worker, and takes about 2.5 times its run time. One that misses its time four times
runs on the executor's thread.

**Tests.** `replica::a_slow_call_sees_the_time_of_its_record_and_delays_no_other_call` and `a_slow_call_that_missed_its_time_commits_on_an_idle_leader`,
which failed before, `state::a_late_speculation_that_depends_on_its_time_gets_that_time_or_is_refused`, and the simulator's seeds.
