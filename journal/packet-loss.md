# Packet loss, and the whole matrix of slow machines

## Problem

[The first results](slow-gateways.md#results) missed the target at 1% loss, and [an audit](rewritten-engine-audit.md#findings) saw gateways withdraw
in turn on a busy machine. Commits e79887fa and e168cbc2 answered both, but nobody measured them. They require a second of excess before a withdrawal,
lower the retransmission timeout of cluster connections to 20 ms, and sample the loss to clients.

The target for each fault is at most 2 late seconds, at most 0.1% late from 5 s on (the *settled* share), and no failed call.

All runs here used one 32-core virtual machine with Linux 7.3, which other work held at a load average of 40 to 220. Unless stated, the command is
`curlew-bench slow-machine --rows 30000 --tasks 8000 --connections 2000 --calls-per-s 2500 --duration-s 25`, a tenth of the peak's calls, with five nodes
and three gateways. The runs had a higher CPU priority than that other work. Without it, they were 100% late before any fault. Faults that `slow-machine`
lacks came from a throwaway script with the same load and its own packet router. Cells are single runs unless they list several, and old and new
were not alternated.

## What the unmeasured commits gained, and what they hid

| Fault | Settled share before them | With them (4e73db8c) |
|---|--:|--:|
| Leader, 1% loss | 0.45% | 0% |
| Gateway, 1% loss | 0.71% | 0.01% |
| Gateway, 5% loss | 0.13% | 0.02% |
| Leader, 5% loss | 0%, by a handover | 0%, without one |
| Leader, 7% loss | Not run | **0.28%** |
| Leader, 10% loss | Not run | **2.12%, 0.83%** |
| Leader, 15% loss | Not run | **0.81%**: the handover came after 9 s |
| Follower, 10% loss | Not run | **0.33%** |

The short timeout repairs a single loss before a ping shows it. Three or four timeouts in a row still take over 100 ms, and at 7 to 15% they are frequent. So the
fix for 1% had opened a wider gap. A matrix of only 1, 5 and 20% would have passed.

## Loss as a delay

| Option | Verdict |
|---|---|
| Count a late ping several times | Not built. A busy machine delays pings as much as a retransmission does. |
| A longer window of pings | Not built. It slows the reaction to every other fault. |
| The kernel's counters: retransmissions, less those that the receiver reports as duplicates | Built. Scheduling does not affect them. |

The lost share is multiplied by 20 of the connection's own retransmission timeouts. With the short timeout, about 2% then passes the margin. On a kernel before
6.15, about 0.3% should (calculated, not run), and there that much does make deliveries late. The counters are read by a thread that has just read the socket, so nothing wakes for them.

| Fault, 45 s runs | 4e73db8c | 3ac3d2c9 |
|---|--:|--:|
| Leader, 7% loss | 0.28% | 0% |
| Leader, 10% loss | 0.83% | 0% |
| Follower, 10% loss | 0.33% | 0% |

With 3% loss on every link between nodes for 20 s, nothing moved and nothing was late.

## Gateways

| Finding | Cause | Change | Result |
|---|---|---|---|
| With 2% loss, about 170 clients moved back within 20 s. | The emptied gateway measured as healthy, and was the emptiest. | A probation in which balancing ignores it. New clients of a slow gateway are advised at once. | 845 moves and 0.06% settled became 669 and 0%. |
| With an MTU black hole towards clients only, nothing withdrew, and 1 to 3% stayed late. | A stalled connection retransmits too rarely for a 400 ms sample. | It counts as lossy. | 0% |
| A delay towards clients only was not measured. | | A connection counts as delayed at 50 ms over its own shortest round trip. | With 120 ms: 0.92 late seconds, 0.09% |
| `hot-room` moved 3,000 to 8,000 clients without a fault, in two runs of four. | A stalled reader drops segments itself. The signal was also binary, so the leader could not see that the others were near the threshold. | Slow readers do not count, and the excess is reported in proportion. | No move in two runs |
| **An embedded gateway kept its clients whatever its node's network did.** | A healthy one probes only the leader, and the worst path is dropped. So it reported nothing, and a slow one was compared with itself. | It reports its timers' and clients' delay. | See below. |
| With 10% loss at an embedded leader, it still kept them. | The baseline of a young process took the loss for normal within seconds. | Samples of a degraded period have a weight of 2%. | 4.7% became 0.05%. |

`slow-machine` has standalone gateways by default, so it never showed the fifth, although small clusters use embedded ones.

| Fault, no standalone gateway | Late seconds and settled share before | After (89ef910d) |
|---|---|---|
| Follower, 100 ms of delay | 3.47, 33.5% | 0.87, 0% |
| Leader, 100 ms of delay | 3.67, 37.7% | 0.94, 0.05% |
| Follower, 5% loss | 0.14, 1.48% | 0.03, 0% |
| Leader, 10% loss | 0.62, 3.0% | 0.31, 0.05% |

## Streams that return to a slow follower

[The earlier attempt](path-selection.md#open-the-other-shards) inferred a fault from a lost stream. Now the shard that left says so in its probes.

At first, one such shard kept balancing away from the node for 70 s (3ac3d2c9). Two of three runs of `national --link-load` at 145,000 writes a second then ended with uneven followers, such as
69,000, 17,000 and 69,000 queries a second, and those two missed their target. That this rule caused it was inferred, and not logged. Since 46a424a2, a node must have been slow twice, and a node whose
queries wait balances regardless. That benchmark was not repeated for this entry, and the rule's own gain was not isolated.

## A wrong guess: the collapse at the full peak

With 200,000 connections, a gateway with 200 ms of delay made 99.5% of all deliveries late, and 3,344 calls failed. It looked like a reconnect storm, but the servers were nearly idle. The benchmark
routed all clients' packets on one thread, which was 62% busy before any fault. With eight threads, the same fault cost 0.29 late seconds.

## Results

At cfa5971c, four runs at a time. Each cell has the worst late seconds and the worst settled share of three runs. No call failed in the 87 runs, and none had a violation.

| Fault | Leader | Follower | Gateway |
|---|---|---|---|
| 50 ms of delay | 0.61, 0% | 0.04, 0.03% | 0.19, 0% |
| 200 ms of delay | 0.01, 0% | 0.00, 0% | 0.91, 0% |
| 1% loss | 0.00, 0% | 0.00, 0% | 0.00, 0% |
| 5% loss | 0.00, 0% | 0.00, 0% | 0.09, 0.01% |
| 10% loss | 0.01, 0% | 0.00, 0% | 0.13, 0.02% |
| 20% loss | 0.06, 0% | 0.03, 0% | 0.23, 0% |
| Half the bandwidth | 0.61, **0.11%** | 0.09, 0% | 0.68, 0% |
| MTU black hole | 0.51, 0% | 0.00, 0% | 0.17, 0% |
| A tenth of the CPU | 0.06, 0% | 0.00, 0% | 0.01, 0% |
| 200 ms syncs | 0.03, 0% | 0.00, 0% |  |

One run misses the target. In it, the new leader's process paused for 224 ms, 17 s after the fault, which caused a second election.

The rows below have the full peak's calls and 200,000 connections on 18 gateways, with `--rows 1000000` for 25 or 30 s. Each is one run, and no call failed in the first four.

| Fault | Commit | Late seconds | Settled share |
|---|---|--:|--:|
| Leader, 10% loss | 3ac3d2c9 | 0.15 | 0% |
| Follower, half the bandwidth | 3ac3d2c9 | 0.24 | 0% |
| The same | 46a424a2 | 0.02 | **0.15%**, all in one second without a move. The generator lagged by up to 241 ms in that run. |
| Gateway, 200 ms of delay | 99d4a303 | 0.29 | 0% |
| The leader's zone is lost, under TLS | 89ef910d | **Missed** | 137,000 calls were unanswered 24 s later, and the run was stopped at its time limit. |

The likely cause of the last is one that the fleet showed: after a failed attempt a client tried the next URL of its list, so it waited for the timeout of each lost gateway in turn. Here six adjacent
gateways were lost. The run was not repeated.

| Case, at a tenth of the peak | Result |
|---|---|
| The leader's zone is lost silently, with one gateway of three, under TLS. Three runs. | No gap and no failed call. The slowest delivery took 3.2 to 4.0 s. All clients lost 0.60 to 0.67 late seconds, and those of the other zones at most 0.01. |
| Three regions become 20, 30 and 70 ms apart, with the leader in an outer one. Two runs. | The central region led after 9.2 and 9.4 s. Median reads with a cursor took 1.9 to 2.2 ms in every region, and writes 23 to 53 ms. |
| Five voters are cut off and killed, with three replicas 70 ms away. Five runs. | The replicas had every record that the leader had last reported as applied, since packets in flight still arrived. In the three runs that measured it, they trailed by at most 126 ms. The first write succeeded 2.3 to 2.4 s after `recover` started. |
| No fault for ten minutes, six gateways, at normal priority on the busy machine (4e73db8c, 9% late) | No handover and no withdrawal. Pauses caused 3 elections and 4 client moves. |
| The same at cfa5971c, starved by a load average near 190 (79% late, generator pauses of 14 s), with six gateways and with embedded ones | No handover and no withdrawal. There were 32 and 37 elections, 483 and 2,092 client moves, and 236 and 2 failed writes. |

`late_share_surviving` changed in 3ac3d2c9. It now leaves out a delivery if either end reconnected before it arrived, because a client notices a silent loss only seconds later.

## Open

- A sudden round trip of 600 ms between all nodes caused no election and no failed call in 20 s, but followers lost their proof of a majority about 30 times, and streams moved about 200 times. With
  200 ms, two streams moved. That run preceded the change to how a follower dates its proof. The audit's repeated elections did not recur, and nothing was changed for them.
- On the fleet, a leader's machine lost 1.2 to 1.7 of its 8 cores to its host near full load, and 15 to 25% of the writes were refused. Pings were prompt, so it kept the leadership. The executor's
  wait for a core, plus steal time, would separate this from overload. That was not built. At a tenth of the peak, a leader that shared one core with nine busy loops had no late delivery.
- A gateway that could receive only half of what it needed cost 1.10 late seconds, and 0.47% stayed late. The cause was not found.
- Clients that have a withdrawn gateway in their list still connect to it, and are late until they move. A connection that opens during a delay has no shorter round trip to compare with.
- The simulator has no kernel counters, so only unit tests and these runs cover the loss delay. No test covers a gateway's probation or the advice to new clients.
