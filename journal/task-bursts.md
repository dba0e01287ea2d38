# Keeping a burst of tasks from delaying other work

## Problem

Tasks ran strictly in the order of the time index. When 400,000 fell due at one instant, every later task waited for all of them. Tasks could also
have only 512 records pending, so a burst ran at 512 tasks per commit: on a busy machine the executor was idle for two thirds of it, and it took 21 s.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| An index by declaration and time | It changes the stored format, and the later timeouts in `timer-burst` have the burst's own declaration. |
| Reading all due tasks into a fair queue | Memory grows with the backlog, and a later task waits until 400,000 entries have been read. |
| Newest first | It reverses the order of every small backlog, and can starve the oldest. |
| **Three cursors over the time index that take turns** | A task can overtake an earlier one during a backlog. |

## Design

| Cursor | Starts at | Takes |
|---|---|---|
| Earliest | The earliest task | Every task, so nothing that the others pass over is lost |
| Recent | The millisecond after the earliest task's | Every task. If it is 20 ms late itself, it leaves a millisecond after 32 tasks. |
| Other | The earliest task | Tasks of other declarations than the burst's, stepping over 32 entries in a turn |

- The last two exist only once tasks have been late for 5 ms, and start at most a second back. Small backlogs and those of an outage keep their order.
- They stop before the time of the window's first item. That item could still schedule a task at its own time, behind the cursor.
- Two cursors may choose one task. Its second turn finds it gone, as it would a cancelled one.
- Tasks may have 2,048 records pending while committed entries wait under 2 ms for the applier, and 512 otherwise. Records that are only being
  replicated delay no later call.

## Measurement

`timer-burst --rows 500000 --tasks 400000 --connections 6000 --calls-per-s 25000 --duration-s 12 --nodes 3`, once, at commit `829a86e`, on 16 cores of a **busy**
machine with the data in memory. The generator's own send lag had a p99 of 76 ms. There was no violation, and no profile of this run explains the misses.

| | Measured | Target | |
|---|--:|--:|---|
| The last task | 7.8 s | 5 s | missed |
| Write p99 meanwhile, with the leader's death | 266 ms | 25 ms | missed |
| Other tasks' lateness p99 | 11 ms | 50 ms | met |

## What is left

A task of another declaration that is due in the burst's own millisecond waits for the search. It passes 32 entries for each task that runs, so such a task
waits for up to a thirtieth of the burst. With two bursts at one instant, a third declaration's task at that instant can wait for the second burst.
