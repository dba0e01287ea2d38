# Three faults in the second fixes of slow calls (UE1, UE2, UE3)

An independent model tester of the executor found them in the fixes of [K10](slow-call-time.md), [K22](slow-calls-delay-others.md) and [R9](tasks-wait-for-backlogs.md).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| UE1 | A recurring task of 100 and 350 ms in turn, which reads the time, ran 31 of 38 occurrences. | The estimate was the last run's time, so every occurrence ran twice. The next occurrence followed the start of the second run. | The estimate is the longest of the last four first runs, and the next occurrence follows the start of the first run. |
| UE2 | 18 of 60 jobs ended with the wrong state, because two overdue successors swapped. | A task left the ordered list of its millisecond when it was selected, and returned from a reservation only to its queue. | A returned task discards that list, which is then read again. So does a declaration that was passed over while it was paused. |
| UE3 | Large queries made every task 5 s late. | A run with a reservation waited for memory behind all queries. | It goes first, like the executor's thread. |

Making a task always wait for its time was rejected: after one long run, a quick recurring task would have lost occurrences. So was putting every worker ahead of the queries, which two busy workers would starve.

**Cost.** A quick slow call runs twice while one of its procedure's last four took over about 2.4 times as long. A reservation can still wait for one large query.

**Tests.** In `curlew-replica`, `a_recurring_task_that_reads_the_time_skips_no_occurrence_if_its_run_time_varies` and `an_overdue_successor_that_waits_for_a_reservation_keeps_its_order`.
In `curlew-script`, `a_run_with_priority_waits_ahead_of_earlier_calls` shows the order. Only the tester's script shows that a reserved run uses it.

The fix of UE2 caused [UD1](blocked-tasks-livelock.md).

## The rest of UE1

On a loaded machine, another independent model tester still saw UE1's task lose 1 to 4 of 39 occurrences, and a382b02 none. A run that far exceeds the estimate is repeated, and the two take 2.5 run times.
The next occurrence then starts after the one that follows it is due, and they coalesced.

**Fix.** That delay is the executor's own, so the task now catches up. A declaration's profile keeps the last period that its slow runs with a time have filled. An occurrence that came due in it skips none of its successors.
One that came due outside it, or starts over a second after it, coalesces as before, which covers outages and pauses. So does one with four later occurrences due, which bounds the lag.

A shorter lead for the second run was rejected, since each further miss costs another run. So was a fixed tolerance for every late task, which would run the occurrences of a short outage separately.

**Cost.** A task that reads the time and cannot keep up lags by up to four intervals before it skips, in place of two. The simulator's model accepts either next occurrence within that bound, in seeds with slow calls.

**Tests.** In `curlew-replica`, `a_recurring_task_that_reads_the_time_skips_no_occurrence_if_one_run_nearly_fills_its_interval` and `a_recurring_task_that_reads_the_time_coalesces_what_it_missed_between_its_runs`.
In `curlew-state`, `a_delayed_task_skips_no_occurrence_until_four_later_ones_are_due`.

**Measured** with a debug build at a load average of about 30 on 32 cores. With one run of 430 ms after six of 50 ms, every 500 ms, 39 of 39 occurrences ran, against 28 of 37 before and 39 of 39 with a382b02.
The tester's own case of 100 and 350 ms in turn still lost four or more in 5 of 12 runs, at load averages of 30 to 100, and a382b02 none in 3. Its runs were up to a quarter slower than calibrated, and it fell behind steadily:
the long one takes 1.25 times the longest of the last four, and the short one is too early, and so takes 2.5 times its own. Together they fill both intervals.

**Open.** That case is not fixed. Likewise, if every run takes over 80% of the interval, the quarter that each waits for its time leaves nothing to catch up with. The time must be chosen before the run and follow its end, so some margin is needed.
A smaller one repeats more runs of every slow call that reads the time. [A later fix](recurring-task-misses-its-time.md) chooses the margin by the interval.
