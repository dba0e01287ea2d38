# Blocked overdue tasks ran in a loop, and starved all other tasks (UD1)

**Found** by an independent model tester of deploys and tasks. It is a regression of the fix of [UE2](slow-call-regressions.md).

**How it showed.** A task scheduled 3,000 tasks for past times, most of which the data limit blocked. Of 900 later tasks that only delete a row, none ran in 20 s.

**Cause.** Such tasks share a millisecond, and run from a sorted list, ahead of the window's first item. After 25 ms the window was stale, and returning that item discarded the list.
The new list was read from the state, which still has every blocked task, so the same ones ran again, and the item never had its turn.

**Fix.** The list passes over the tasks that await a retry. Keeping the list's position was rejected, since a list is also read again when a declaration becomes eligible, and after an eviction.

The first version of the test passed without the fix, because its later task was recent enough to overtake the backlog.

**Cost.** Past 1,024 blocked tasks, a declaration knows only the range of the others. An overdue task of that declaration within the range runs in the order of its key, as retries do.

**Test.** `blocked_tasks_that_a_task_has_scheduled_for_past_times_do_not_starve_later_tasks` in `curlew-replica`.
