# Which voter leads

## Problem

At 46df65c, a leader with 50 ms of delay made 99.6% of deliveries late for as long as the fault lasted, one with 5% loss 17 to 21%, and an MTU black hole stalled writes for 5.2 s
(figures of an earlier model-written study, at a tenth of the peak). Nothing could move the leadership, and a central region did not attract it.

## Design

| Part | Choice | Rejected, by reasoning alone |
|---|---|---|
| Measurement | Every voter pings every other each 40 ms while the log grows, on the connection of the entries. One ping in four has 1,500 bytes. | Heartbeats bypass the entries, so they miss a narrow link and a black hole. |
| Statistic | The mean of 16 pings, with an unanswered one at its age. A path has the larger of its two ends' values. | A median misses loss: at 5%, about a quarter of the time is spent in retransmission timeouts. A node that runs 8 ms of every 80 measures itself as fast. |
| Confirmation | The excess over the best candidate, integrated over time (`Evidence`). | A fixed period is too long for a black hole, and an intermittent delay restarts it. |
| Gateways | A member that streams to a gateway with traffic stands for that gateway. The cost is the distance to the farthest such member. | The gateways' own round trips: embedded gateways probe only two nodes, so candidates would be compared on different sets. With a mean in place of the maximum, regions 20, 30 and 70 ms apart differ by less than the margin. |
| Handover | A slow leader waits 50 ms for its successor to get the log, and then tells it to campaign anyway. | Waiting for the log never ends in a black hole. |
| Backoff | 5 s, 80 s, 10 minutes. The successor inherits the count, and lowers it if its predecessor stays slow without load. | Doubling from 5 s gives seven handovers in ten minutes of overload, and the target is three. |

## What the tests found

| Failure | Cause | Change |
|---|---|---|
| A 4 MiB entry on narrow links deposed the leader. | The leader's pings bypassed a large entry, but its answers to the followers' pings did not. | Answers bypass it too. |
| In several simulator seeds a healthy leader handed over. | After an aborted handover, it compared its own penalty with its followers. | A leader's estimate has no penalty. |
| One seed handed over for 14 ms against 6. | Noise in the distances. | 5 ms more margin. |
| Links that all had 100 ms and 1% loss caused a handover. | Two retransmissions coincided. | The threshold grows with the best delay. |
| A lossy node with a high priority took the leadership back twice. | Probably an election, which gave no penalty. The test passed only after the other changes. | Any loss of the leadership but a handover starts the probation. |

A voter that has just fallen silent, or was just paused, has an estimate that looks better than it is. Neither is a candidate.

## Results

Five nodes and three gateways in network namespaces, 2,000 connections and 2,500 calls a second, one run each of a 20 s fault at 9b97074, on a 32-core machine at a load average of 35.

| Fault of the leader | Late seconds | Late in the last 10 s | Failed calls |
|---|--:|--:|--:|
| 50 ms of delay | 0.94 | 0.00% | 0 |
| 5% loss | 0.26 | 0.01% | 0 |
| Packets over 600 bytes dropped | 0.49, with a write stall of 550 ms | | 0 |

## Limits

- At 1% loss a busy connection has a timeout about every 20 s (calculated), which 16 pings cannot show. The kernel's retransmission counters would, and [now do](packet-loss.md).
- While an entry of 64 KiB or more is uncommitted, pings show delay and loss, but not a narrow link or a black hole. The 5 s timeout of appends covers the black hole.
- Two regions whose link has a long round trip confirm a slow leader later: 0.55 s at 20 ms for the largest excess.
