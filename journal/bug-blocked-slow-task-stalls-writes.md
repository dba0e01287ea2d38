# A slow task that the data limit blocks stalls all writes (US1, open)

**Found by** an independent model tester of the state machine. At `--max-data-size 1MiB`, tasks computed for 300 ms and then inserted a row that did not fit.
About every 1.2 s, a write to another table waited 200 to 330 ms. Below the limit, none of 2,869 did. a382b02 has stalls too, of up to 2 s.
Another caller's slow mutations got worse since then: 16 committed in 25 s, against 44 below the limit and 49 on a382b02, in one run each.

**Cause.** `Overlay::has_conflict` counts a lack of capacity as a conflict. The executor therefore reruns the task with a reservation, and then on its own thread, and only that run blocks it.
Meanwhile the task counts as contended, which holds back the first runs of other slow calls.

**No fix was tried,** for lack of time. The executor could block the task from the worker's result, if its reads are unchanged and only capacity is lacking.

**Test.** `slow_calls::a_slow_task_at_the_data_limit_takes_only_a_trial_on_the_executors_thread` is expected to fail. It shows the run on the executor's thread. The delay of other slow mutations has no test of its own.
