# A recurring task whose runs fit its interval fell behind

**Found by** an independent model tester of the executor, as the [remainder of an earlier fix](slow-call-regressions.md#the-rest-of-ue1). With runs of 720 and 920 ms in turn, a task that reads the time and is due each second fell over a second behind.

**Cause.** The predicted time was at most a quarter beyond the longest recent run. A longer run missed it and ran again, which took 2.5 run times, and the task had almost no slack to catch up with.

**Fix.** If two runs do not fit before the next occurrence, the predicted time is at least 95% of the way there. A run that is much shorter still runs again at once, which fits.

A first version took seven eighths of the slack. It committed so late that three tests counted one occurrence too few. A shorter lead for the second run was not enough either, since the first run alone nearly fills the interval.

**Cost.** A task that reads the time and takes over half of its interval commits near the end of that interval, and is open to conflicts until then.
A run that is longer than the previous four, and than 95% of the time that is left, still runs twice. A time that is chosen before the run cannot avoid that.

**Tests.** In `curlew-replica`, `a_recurring_task_that_reads_the_time_keeps_up_if_every_second_run_nearly_fills_its_interval` and `a_recurring_task_that_reads_the_time_keeps_up_if_a_run_is_longer_than_the_previous_four`.
