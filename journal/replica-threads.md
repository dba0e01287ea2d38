# The replica as state machines

## Problem

The same code has to run on real threads and in a deterministic simulator. A procedure may run for a second, a sync
may stall, and hashing the state takes seconds, while a heartbeat must go out every 20 ms.

## Options

| Option | Why not |
|---|---|
| One state machine with one loop | Any procedure would delay heartbeats and cause an election. |
| Async tasks, with a simulated runtime | The simulator would test a different scheduler from production's, and blocking syncs and interpreter calls need threads anyway. |
| Threads that share state under locks | The simulator could not explore their interleavings. |
| **Machines that share only immutable versions, and exchange messages** | Each hand-off costs a wake-up. |

Each machine has `handle_input` and `run_step`. The node has one generic loop for all of them, and the simulator
one generic scheduler. A mutation through a follower crosses about 18 hand-offs, counting the socket readers.

## What needed care

- **Replacing the state.** A node must not hold two states, and whichever thread drops the last reference pays for
  freeing it. The applier therefore asks the router to release its version first, and frees the state itself before
  it loads the next.
- **Stale reports.** A checkpoint write, an install and a discard can overtake one another across three threads. The
  driver alone starts them, and queues keep their order, so a superseded report always arrives before its
  successor ends. A discard waits for a running install, because it deletes the files that the install reads.
- **A transfer must not commit by itself.** The first receiver committed the manifest as soon as the last file
  arrived. Consensus has to accept the checkpoint and freeze its log first, so the commit became a separate step.
- **The time limit and pauses.** With a real clock, a process that is stopped for two seconds would fail whatever was
  running. The interpreter's clock is instead the count of the watchdog's 25 ms ticks, which also makes reading it
  one atomic load.
- **Verify markers.** Hashing the state whenever a marker is applied would hash it again for each old marker in the log at
  every restart. A node only pins the marker's version, and hashes it when a member asks.

## Cluster time

The median of an even number of clocks is ambiguous, and with two of three voters reachable either sample may be
the wrong clock. Taking the lower one would freeze every task behind a slow clock, and the higher one would fire them
early. The previous estimate counts as a third sample. Choosing the sample nearer to it was tried first, and failed in
the simulator (`simulator.md`).
