# Tasks waited for other tasks' backlogs (E12, E2, H2, P11, P2, K28, NO5, S3, R9)

**Found by** independent model testers of the executor (E), recorded histories (H2, K28), deploys (P), stress (S3), reports (R9) and the operator's tools (NO5).

| Id | How it showed | Cause |
|---|---|---|
| E2, H2, P11 | A task that slow work scheduled ran 5 to 20 s late. | It was written behind cursors that never move back. |
| E12 | A burst that was spread over seconds delayed other declarations by 4 s. | The cursor for other declarations could not pass the one for recent tasks, which fell behind. |
| K28 | A task waited for two bursts of its own millisecond. | That cursor stepped over only one declaration. |
| P2 | A blocked task was retried after 50 s. | A pass ended only when no task at all was due, and the delay was ten times the whole pass. |
| S3 | Blocked tasks caused an election every 5 s, and the task that would free space never ran. | A blocked attempt was no progress, and each leader began the pass again. |
| NO5 | Each `resume` stopped all tasks for 0.6 s. | It restarted the search over every paused task. |
| R9 | Overdue tasks of one mutation ran in the order of their keys. | Their times were raised to the present. |

## Fix

The three cursors of [task-bursts.md](../task-bursts.md), the overlay's skipped tasks and its passes over blocked ones are gone. One invariant replaces them: every due task is
ahead of the scanner, in a queue of its declaration, or with the scheduler, which returns it unless it has added its record.

- The scanner passes each entry of the time index once. The overlay reports every write to that index, so an entry behind the scanner goes straight to its queue.
- A queue holds 1,024 positions, and remembers only the range of the rest, which it reads again. Memory does not grow with the backlog.
- A paused declaration, or one with 32 tasks waiting for a worker, is passed over as a whole.
- During a backlog, every second turn goes to the declarations in rotation. A declaration with a long queue alternates between its first and its latest tasks.
- While the scanner is inside a large burst, a second one looks at the later milliseconds. It only finds tasks sooner, so it may skip any.
- Blocked tasks have their own queue for each declaration. A retry that is blocked again delays the next by ten times its run time, and one that succeeds delays nothing.
  A blocked attempt [counts as progress](slow-results.md).
- A mutation's task keeps a past time. A task's successor is still raised to the next millisecond, or a chain would starve the rest. The index orders such successors by key.
  When the first task of a millisecond takes its turn, the leader therefore reads up to 8,000 tasks of that millisecond, and runs those with earlier due times first, in the order of those times.
  Spreading them over the next milliseconds would have put them behind tasks that are due then, and the due time in the stored index would have changed the state's hash.
  It costs one more read of each such task. Test: `tasks_that_a_task_schedules_for_past_times_run_in_the_order_of_those_times`.

A stored index by declaration would be simpler still, but changes the format and the state's hash. Holding all due positions would take about as much memory as the tasks.

**Cost.** A task of a burst is read up to twice more. A task in the millisecond of a burst waits for the scan, which reads 256 to 2,048 entries between two tasks.
`curlew_task_overdue_seconds` counts from a past `atMs`.

**Tests.** `crates/curlew-replica/src/tests/task_order.rs`. Seven of its first nine tests failed before. The other two guard the order after an outage, and a write behind the scanner.
