# Tasks that a task scheduled for past times ran out of order

**Found by** an independent model tester of the executor. Of 500 such tasks, the last ran before 362 earlier ones.

**Cause.** They share one millisecond of the time index, and a list [orders them by their given times](tasks-wait-for-backlogs.md). Only a task that was selected as the earliest consulted that list.
After 10 ms they counted as a backlog, and every second turn took one by its key. A task that was put ahead of a later one in the window skipped the list too.

**Fix.** Both now consult it. A task that overtakes a backlog does so only if it is itself past-dated, so other tasks of that millisecond still overtake. The order holds across declarations, as the guide says.
Ordering them only within each declaration, as the find proposed, would have kept the fault for a task that schedules several kinds.

The new test then showed another declaration's task waiting for all 1,500. The window's first item stays there while earlier tasks run, the window goes stale, and the items behind it lose their turns of the rotation.
After it has gone stale, the window now takes no second item while its first is delayed. Giving the first item's turn to the earlier task was rejected, because a later task of the same declaration could then pass the displaced one.

**Cost.** One more read for each task that overtakes a backlog.

**Test.** `task_order::many_tasks_that_a_task_schedules_for_past_times_run_in_the_order_of_those_times` in `curlew-replica`.
