# The full workload on separate machines

## Problem

On one machine the nodes share a loopback interface, a clock and a page cache. These runs gave each process its own virtual
machine. [docs/reference/fleet.md](../docs/reference/fleet.md) has the topology and the commands. A prototype had shown that an 8-core machine there
collapses at 40,000 small requests a second. The workload has 25,000 calls, 24,500 deliveries and up to 20,000 pings a second, so
20 gateways keep the clients' packets away from the nodes. That first plan held, and a gateway used a third of its machine.

## Every run

All had 200,000 connections, 400,000 tasks and 25,000 calls a second. None had a violation, a failed call or a gap notice.
Runs 3 and 6 shared one set of machines with runs 1 and 2, and runs 4 and 5 shared another.

| Run | Commit | Rows, duration | Faults | Write p50, p99, p99.9 (ms) | Delivery p99 (ms) | Late share | Elections |
|--:|---|---|---|--:|--:|--:|--:|
| 1 | About `78b0250` | 3M, 45 s | | 26, 97, 217 | 98 | 0.93% | 0 |
| 2 | `5662022` | 1M, 30 s | | 11, 27, 41 | 24 | 0 | 0 |
| 3 | `590d309` and the change of `6d9d734` | 60M, 30 min | | 13, 35, 112 | 78 | 0.20% | **1** |
| 4 | The same | 60M, 660 s | Four | 11, 46, 136 | 50 | 0.19% | 3, **1 unplanned** |
| 5 | `865727a` and the changes of `e486795` and `9acd99d` | 60M, 30 min | A gateway's machine, unplanned | 9.9, 23, 40 | 21 | 0.033% | 0 |
| 6 | `1c71e60` | 60M, 630 s | Four | 13, 54, 127 | 52 | 0.16% | 4, **1 unplanned** |

The four faults are a killed leader, the leader and a follower cut off for 10 s, a follower paused past the log's retention,
and a wipe. Seeding 60 million rows took 262 to 321 s. The seeding of runs 3 and 6 also had elections, and in runs 3, 4
and 6 a follower was still behind when the load began. One node held 120 million rows in a separate run.

## All gateways used one node

In run 1 the leader's machine used 4.6 cores, and the followers' were nearly idle. The gateways had started before `curlew init`. Each
shard shuffles the nodes, but took the first that became ready and then stayed. A rolling restart or a full outage would
do the same. Run 2 started the gateways later, and changed nothing else that matters: the p99 fell from 97 to 27 ms.

Since `6d9d734` a standalone shard returns to its first choice, as an embedded one always did. Runs 3 to 6 started their gateways
together with the nodes.

## A checkpoint's end stalled the network

Run 3 had an election in its first second, and followers kept starting pre-votes. Each came 2 to 8 s after a checkpoint's end.

| Guess | Probe | Result |
|---|---|---|
| The host pauses the machine | A real-time sleeper on each core | No gap above 30 ms |
| The driver blocks, in the allocator or on a lock | Its context switches, every 20 ms | No gap above 35 ms |
| The network stalls | An echo between two unrelated processes | 50 to 106 ms, twice, 2 s apart, after a checkpoint at either end |

Two seconds is the period at which Linux reports free pages to a host, and the guests have a balloon device. We infer that the host
stops the network device while it takes the pages back. Removing a checkpoint's old files frees gigabytes of page cache. A script
without Curlew wrote and removed 1,500 files of 4 MiB:

| Removal | Stalls of the echo |
|---|---|
| At once | Up to 179 ms, every 2 s for 12 s |
| Over 20 s | Up to 238 ms, every 2 s for 30 s |
| At once, but each file was evicted from the cache after its sync | None |

The first fix paced the removal at 256 MiB/s. It was written before the second row was known, and dropped without a run. Evicting every
new file would make each restart and transfer read from the disk. So the writer evicts an *old* file just before it writes its
successor, which then reuses the pages (`e486795`). The cost is that a node that restarts in the middle of a checkpoint reads a part of the old one
from the disk. Restarts took 10 s in run 4, just after a checkpoint, and 19 s in run 6; one run each does not separate that cost from noise.

In run 3, one follower's echo to the leader took over 50 ms 67 times in 25 minutes. In run 5, the five nodes' echoes to a gateway
did so 3 times together in 29 minutes. Stalls of 30 to 60 ms remained when the trees unmapped the 250 to 550 MB that a checkpoint's version had pinned, so
`1c71e60` unmaps at 40 MiB/s. Its own gain is not measured: only run 6 had it, and a gateway's noise hid it there.

## The generator's clocks drifted

Workers took their offset from the coordinator once. The error bound was 31 ms after run 4 and 56 ms after run 3, which is about 30 ppm.
That explains a delivery p99 of 78 ms beside a write p99 of 35 ms, and a part of those runs' late shares. The coordinator now measures every 5 s and
interpolates (`9acd99d`). The bound was then 14 ms in runs 5 and 6, and the two percentiles agree. A broadcast's latencies are still
uncorrected, because its listeners compute them.

## What is still missed

| Catch-up (s) | Transfer | Load and replay | Total |
|---|--:|--:|--:|
| Run 4, paused for 190 s | 110 | 21 | 131 |
| Run 4, a follower wiped; the load ended before it served | 97 | 48 | 146 |
| Run 6, paused for 150 s | 115 | 36 | 151 |
| Run 6, the leader wiped | 38 | 32 | 71 |

Three of four miss 120 s. They moved 5.9 GB at 51 to 62 MB/s, and a bare TCP flow between two idle nodes moved 45 and 49 MB/s.
Several connections, or several sources, are the next thing to try. Several sources need range boundaries that all nodes share.

Run 6's unplanned election came while the paused node installed its checkpoint. The leader's echo showed no stall then and it had not just ended a
checkpoint, so the cause above does not explain it. The thread probes were not running. From 215 s to about 400 s of that run, the host
stole 0.6 to 1.9 of one gateway's 4 cores, and each second's write p99 was about twice as high. Other virtual machines ran simulator seeds during most of that time, and may have shared
hosts with it.
