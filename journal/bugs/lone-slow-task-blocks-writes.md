# A frequent slow task delayed all writes, and skipped occurrences

**Found by** an independent model tester of [the fix that gave each lone task a trial](prediction-reorders-tasks.md). It was a regression from 0.4.0. One node, with one client that wrote every few milliseconds:

| Task | Measure | 0.4.0 | With a trial each time | Now |
|---|---|---|---|---|
| 12 ms, every 16 ms | Occurrences of 187 | 188 | 161 | 188 |
| | The writes' p90 | 2.7 ms | 7.0 ms | 3.1 ms |
| A chain of 10 ms pages | Pages in 3 s | 146 | 120 | 150 |

The first column is a release build and the others are optimized debug builds, on a busy machine. Without a task, their latencies were within 0.5 ms.

**Cause.** Each occurrence first ran for 5 ms on the executor's thread, which is a third of that thread at 60 Hz. The time also counted against the task's interval.

**Fix.** A declaration has a budget for trials that only confirm that its task is slow or large: eight at once, and one each second. Without budget, the prediction defers the task, as in 0.4.0.

| Option | Verdict |
|---|---|
| A shorter trial | A preempted fast task would fail it, and a frequent task would still pay each time. |
| A trial only if another task is due soon | An application with two frequent tasks would pay the whole cost. |
| Hold later tasks for the first 5 ms of the worker's run | The task may first wait for a worker and a commit, and a fast run that reads the time misses its predicted time. |

**Cost.** A declaration's failed trials take at most 0.5% of the executor's thread.

**Test.** `a_series_of_slow_tasks_has_few_trials_and_a_later_fast_task_keeps_its_order` in `curlew-replica`.

**Open.** While a declaration has more than one slow task a second, a fast one among them can be overtaken, as in 0.4.0. `a_fast_task_keeps_its_order_during_a_series_of_slow_tasks_of_its_declaration` is expected to fail.
