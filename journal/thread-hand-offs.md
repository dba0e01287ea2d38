# Hand-offs between a node's threads

## Problem

The baseline spends 14.7 cores on 25,000 calls a second (baseline.md), though a procedure takes 3 to 20 µs. The hot
room needs those cores. Counting the hand-offs gives about 13 wake-ups on each node for each batch of writes, and
four for each read: about 300,000 a second.

## Options and measurements

1. **Mailboxes that park at once.** `crossbeam-channel` spins and yields before it parks, and wakes the sleepers of the
   query pool in turn, so every query ran on a cold interpreter. The new mailbox parks at once and wakes the last sleeper.
2. **Inline steps.** A sender with nothing else to do runs the router's or the driver's step itself. A sender that has
   more work wakes the machine's thread as before, so a busy node keeps its parallelism. The applier, the executor and the
   log writer cannot be treated so, since their steps may be long.

`curlew-bench peak --rows 200000 --tasks 40000 --connections 15000 --duration-s 10` on an idle 32-core AMD EPYC virtual
machine, the three builds in turn, three times (the second is commit `1a32379` with `MAX_INLINE_STEPS = 0`):

| | Before | Mailboxes | Mailboxes and inline steps |
|---|---|---|---|
| Server cores | 14.8, 14.7, 14.0 | 12.9, 13.0, 13.1 | 11.8, 12.0, 12.1 |
| Query workers' cores | 3.2, 3.1, 3.4 | 2.3, 2.4, 2.5 | 2.4, 2.5, 2.5 |
| Write p50, ms | 2.9, 2.7, 4.4 | 2.7, 3.0, 3.1 | 2.6, 3.0, 3.0 |
| Write p99, ms | 15, 33, 11 | 41, 68, 54 | 156, 74, 40 |
| Read p99, ms | 3.2, 1.9, 3.5 | 1.8, 2.0, 2.2 | 1.9, 2.4, 2.4 |

The mailboxes save 1.7 cores, and inline steps another 1.0.

## First decision: reverted

The write p99 was worse in all six runs. I first put that down to the disk and kept the change. Three later runs at a million
rows gave 62, 74 and 48 ms against the baseline's 14 to 18, so I timed the same code with and without it, in turn
(`peak --rows 300000 --tasks 40000 --connections 15000 --duration-s 18`):

| | With mailboxes and inline steps | With channels |
|---|---|---|
| Server cores | 10.3, 10.5, 10.4 | 13.0, 13.3, 12.9 |
| Write p50, ms | 2.1, 2.2, 2.2 | 2.4, 2.5, 2.3 |
| Write p99, ms | 70, 20, 53 | 7.3, 13.3, 7.3 |
| Write maximum, ms | 448, 84, 210 | 23, 63, 25 |
| Longest time without any commit, ms | 14, 6, 4 | 6, 4, 4 |

The tail is the target, so the design of `1a32379` was removed in `4c5f2ff`.

The cause is not known. What narrows it down:

- With the data directories on tmpfs, the removed design had a write p99 of 3.2 to 3.6 ms in three runs, against 6, 28 and
  101 ms on the disk in the runs between them. The disk then took 12,000 to 19,000 writes and 4,000 to 6,500 flushes a second.
- Commits never stopped for long, reads were unaffected, and no sync took 50 ms. So some writes waited in a queue for many
  syncs, which suggests that one follower at a time fell behind.
- The mailboxes alone show it, without inline steps.

## Rounds

At 5,000 writes a second the cluster replicated about 2,400 *rounds* a second, of two records each. A round costs five syncs,
twelve peer messages and a published version on each node. The rate is self-clocked: whatever makes a round cheaper only
gives more rounds. So waiting for the previous sync or the previous commit saves little, and I tried a fixed interval. A batch
that arrives while an earlier one is uncommitted waits until 1 ms after that round's start. A lone caller never waits, and
neither does a round of 256 KiB.

`curlew-bench peak --rows 150000 --tasks 40000 --connections 12000 --duration-s 10` on an idle 32-core AMD EPYC virtual machine,
with switches in one build, the six in turn, three times. "Spin" yields for 30 µs before parking, as the channels did.

| Inline steps | Spin | Interval | Server cores | Write p50, ms | Write p99, ms | Read p99, ms |
|---|---|---|---|---|---|---|
| no | yes | none | 12.6, 12.4, 12.1 | 2.5, 2.5, 2.3 | 39, 229, 56 | 3.3, 1.5, 1.4 |
| yes | no | none | 10.4, 10.8, 10.2 | 2.2, 2.4, 2.2 | 12, 27, 5.1 | 1.4, 1.4, 1.3 |
| no | no | 1 ms | 9.3, 9.6, 9.3 | 2.9, 3.0, 2.9 | 5.1, 6.0, 4.9 | 1.3, 1.3, 1.3 |
| **yes** | **no** | **1 ms** | 8.6, 8.7, 8.3 | 2.7, 2.7, 2.6 | 4.4, 5.0, 4.5 | 1.2, 1.2, 1.2 |
| yes | yes | 1 ms | 9.4, 9.2, 9.4 | 2.7, 2.6, 2.7 | 4.7, 4.7, 4.8 | 1.2, 1.2, 1.2 |
| yes | no | 2 ms | 7.5, 7.3, 7.6 | 3.5, 3.4, 3.5 | 5.5, 5.5, 5.8 | 1.3, 1.3, 1.3 |

The interval alone saves 1.9 cores and removes the long tail, for 0.4 ms in the median. Inline steps save 0.8 cores and 0.3 ms
on top. Spinning gains nothing. So the mailboxes and inline steps are back, with a 1 ms interval.

That build also logged every step and every wait in a mailbox above 3 ms. The runs with a long tail had no long sync and no long
wait, but applier steps of up to 21 ms. So the queue was most likely the applier's own, when it published a version for every other
record while a checkpoint pinned one. It occurred with spinning too: the mailboxes were not the cause, and only made more rounds.

## Wrong guesses

- I expected the hand-offs to be most of the CPU and of the latency. They were a fifth of the CPU, and the median did not
  move. A query still costs its worker about 120 µs, against 3 to 20 µs in a tight loop, so the rest is work that runs on
  cold caches.
- A first comparison on an 8-core virtual machine with a busy host showed half the context switches and no change in CPU.
  The generator was saturated there, so it was discarded.
