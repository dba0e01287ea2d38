# A slow task that the data limit blocks stalled all writes (US1)

**Found by** an independent model tester of the state machine. At `--max-data-size 1MiB`, tasks computed for 300 ms and then inserted a row that did not fit.
About every 1.2 s, a write to another table waited 200 to 330 ms. Below the limit, none of 2,869 did. a382b02 has stalls too, of up to 2 s.
Another caller's slow mutations got worse since then: 16 committed in 25 s, against 44 below the limit and 49 on a382b02, in one run each.

**Cause.** The check of a worker's result counted a lack of capacity as a conflict. The executor therefore reran the task with a reservation, and then on its own thread, and only that run blocked it.
Meanwhile the task counted as contended, which held back the first runs of other slow calls.

A slow call that the data limit or the budget for large results rejects had the same fault.

**Fix.** If a result's reads and time are valid, the executor makes the serial run's checks on it, with the revocations' reserve and an admin's share. It then blocks the task, or records the call's rejection.
The delay before the next retry follows the run's time on the worker, so that blocked tasks do not keep the workers busy.

**Cost.** None was found. A task's failure that fitted on the worker and no longer does is still run again, since its record is smaller at the limit.

**Tests.** In `curlew-replica`, `a_slow_task_at_the_data_limit_takes_only_a_trial_on_the_executors_thread`, `a_slow_call_at_the_data_limit_is_rejected_after_one_run_on_a_worker` and
`a_slow_call_that_a_conflict_takes_within_the_data_limit_commits`. In `curlew-state`, `a_speculation_gets_the_verdict_of_a_serial_run_at_the_limits`.

## The fix kept blocked tasks late (VE1)

An independent model tester of the executor blocked many slow tasks, and then freed space. They stayed due long afterwards. A pass selects its retries before any has returned from a worker,
and each then added ten times its run time to the declaration's delay: 40 tasks of 300 ms come to two minutes.

The sum is now capped at one second, or at ten times the last run if that is longer. **Cost.** Many blocked slow tasks take a larger share of the workers than a tenth.
**Test.** `the_delays_of_concurrent_slow_retries_do_not_add_up`, which fails without the cap.

A model tester of the cap (XF6) measured that cost with two workers: 0.86 cores against 0.04, and a median of 125 ms against 24 ms for other slow calls.
Selecting one retry at a time was considered, and not built. It keeps the workers free, but a task that would now fit then waits for all that still do not: two minutes again, where the cap gives 12 s.
Only a run tells whether a task fits, so the choice is between late tasks and busy workers. The fair queue bounds the second.
`blocked_slow_tasks_take_under_half_of_a_workers_time` is expected to fail.
