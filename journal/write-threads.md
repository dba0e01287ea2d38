# Few shards, threads for their writes, and a hot room's share of the network

This entry continues hot-room.md. "Idle" figures are from an otherwise idle 32-core AMD EPYC virtual machine with 18 gateways and
200,000 connections. "Busy" ones are single runs on such a machine at a load average of 35 to 90, and show direction only. No run
had a violation.

## Problem

`hot-room` had a p99 of 244 ms, and its write p99 rose 4.5 times. On separate machines, ordinary rooms' p99 rose from 19 ms to 3 s when
each gateway sent 150 MB/s. At `peak` the gateways used 4.9 cores, or 196 µs a call, against a budget of 25.

Prototype figures: a call costs a busy thread 20 µs and a nearly idle one 50, 95% of it in the kernel. io_uring and epoll cost the same.
Gathering input for 100 µs costs more than not gathering, and 1 ms saves up to a fifth.

## One shard for 20,000 descriptors

Each shard has its own links, so a second one halves every batch. With 11,000 connections on each gateway (busy):

| Calls a second | Gateway cores, two shards | One shard |
|--:|--:|--:|
| 1,400 | 0.21 | 0.16 |
| 12,000 | 0.97 | 0.69 |

Idle, the gain is much smaller than that. The gateways use 4.5 to 4.6 cores at `peak` with one shard, and used 4.9 with two at
`4f74857`. The two were not timed alternately: the runs meant for that set `CURLEW_GATEWAY_THREADS`, which the launcher removes. **The budget is missed**, at 184 µs a call. A call at `peak` is not the budget's one read and one
write: it comes with one delivery and 0.8 pings, so with 2.8 writes to clients, 1.8 reads, and nearly its own link message each way.

| Share of a shard's samples (busy) | 1,400 calls/s | 12,000 calls/s |
|---|--:|--:|
| The kernel | 76% | 75% |
| Sending, which on loopback includes the next row | 52% | 60% |
| Receive processing for the other side, and waking it | 36% | 41% |
| Switching to the shard | 12% | 3% |
| The gateway's own code | 21% | 22% |
| Its largest symbols: the allocator, and the rate limit | 2.8%, 0.7% | 3.7%, 1.4% |

So removing every allocation would save 4%, and it was not done. A reply and the events that are ready in the same turn already share one
write. They seldom are, because the reply comes from the leader and the events from a follower.

Filling one shard before the next was rejected, and not built: connections usually open before their load arrives, and `transfer` needs
several shards for few connections.

## Threads for a hot room

Moving a hot room's connections to shards of their own would need each connection's calls, joins and access checks to move too. Instead
the shard keeps all state, assembles each write, and lends the socket with the bytes to another thread.

The first version lent every write to a hot room's listener. `hot-room --rows 400000 --tasks 100000 --duration-s 8`, idle, one run each,
with a write p99 of 4.5 to 5.2 ms before the hot room started:

| Who writes | Window | Hot p99, ms | Write p50, p99, ms | Gateway cores: shards + threads |
|---|---|--:|--:|--:|
| The shard | no | **122** | 5.8, **16.0** | 10.0 |
| Threads at nice 0 | no | 176 | 7.4, 30.6 | 5.5 + 5.1 |
| Nice 10, yielding after 16 writes | no | 315 | 7.0, 26.8 | 5.7 + 5.1 |
| The same | yes | 784 | 8.1, 32.4 | 5.8 + 4.6 |
| Nice 19, `SCHED_BATCH` | no | 356 | 6.9, 26.1 | 5.8 + 5.0 |
| `SCHED_IDLE` | no | 384 | 4.9, 19.3 | 6.5 + 3.5 |
| The same | yes | 279 | 5.6, 19.8 | 6.5 + 3.5 |

That was my main wrong guess: **every kind of thread lost to no thread**, on both tails. The servers and the generator use 26 of the 32
cores, and more runnable threads with more wake-ups only add to the waiting. A nice value did little for the writes. `SCHED_IDLE` did most.

So a shard now writes by itself until it uses 70% of a core, and lends only what exceeds that, to `SCHED_IDLE` threads. A share of 0
(`max_shard_cpu_share`) is the first version. In `hot-room` and `fan-out` the threads hardly run, and they are what lets one shard serve
more than a core's worth of listeners. Ordinary writes overflow the same way, to threads of normal priority. The only runs of that, at
30,000 calls a second on the busy machine, were overloaded with and without it, so its gain is not measured.

With 12,000 listeners on one gateway (busy, three runs), the shard stayed at 0.70 cores and its hot room's threads used 0.4 to 0.8. The hot p99
was 218 to 370 ms, and the reads' p99 4 to 6 ms. A fourth run showed a weakness. Other work left the shard only 0.66 cores, so it seldom counted as
busy and lent little: the hot p99 was 529 ms, and the reads' 21. A shard that has not slept for some time should lend too. That was not built.

## Short time slices

Since Linux 6.12 a thread with a shorter slice preempts others when it wakes. Slices of 0.1 ms for nodes and 0.5 ms for gateways cut the
write p99 beside a hot room from 109 and 80 ms to 58 and 51 (busy). With 0.5 and 1 ms (4f82a89), idle, they gained nothing, so
ad05f81 removed them. `--rows 2000000 --duration-s 10`, in the order of the runs:

| Slices | Hot p99, ms | Hot late share | Write p99 before, during, ms | Generator's read lag p99, ms | `peak`: cores | `peak`: write p99, ms | `fan-out`: cores, Bun's |
|---|--:|--:|--:|--:|--:|--:|--:|
| Short (disturbed) | 2,324 | 73% | 31.6, 513 | 359 | 13.2 | 20.9 | 1.35, 1.96 |
| Default (disturbed) | 495 | 53% | 12.5, 80.5 | 180 | 11.6 | 19.0 | |
| Short | 177 | 18% | 5.1, 18.8 | 61 | 11.1 | 4.9 | 1.21, 1.90 |
| Default | 167 | 15% | 5.3, 17.4 | 51 | 10.7 | 5.0 | |
| Short | 128 | 7% | 4.7, 13.6 | 42 | 10.9 | 5.1 | 1.36, 1.83 |
| Default | 136 | 8% | 4.7, 14.6 | 38 | | | |

During the first two rows, the machine's cores waited 398 s for their host, against 25 and 6 s in the later pairs.

**Both targets of `hot-room` are missed.** The hot p99 is the pacing delay of 90 ms plus about the generator's own read lag. A shorter delay needs
more writes, and the machine has no cores for them: gateways use 9.6, the generator 9.1, and the rest 6.6. The reads' p99, which involves no
disk, rises as much as the writes', so what they wait for is a core.

## The share of the network

| Option | Verdict |
|---|---|
| A flag for the bandwidth | Not built. No default is right. |
| A low priority on the listeners' sockets | Not built. It acts only on a queue inside the machine. |
| The listeners' own round trips | Not built. They include delayed acknowledgements and each phone's own link. |
| Probes on the link to the node | Chosen. They wait in the same queue, and have a steady base. |

The unit tests' model of a queue corrected three mistakes. Two probes for each window left the network 6% idle, so there are four. A base round
trip that rose gradually stopped just short, and held the rate at 4% of the network's. A first window of 1 MiB measured its own queue as the base.

In a network namespace whose loopback had `tc qdisc add dev lo root tbf rate 400mbit burst 256k latency 1s`, one node and one gateway
served 1,000 calls a second and a hot room of about 1.5 times that rate (busy, one run without the window and two with it):

| | Read p50, p99, ms | Write p50, p99, ms | Hot p99, ms |
|---|--:|--:|--:|
| Without the window | 5,612, 10,810 | 3,467, 9,839 | 6,857 |
| With it | 9, 19; 10, 24 | 11, 22; 15, 32 | 5,992; 6,091 |

Before the hot room started, the writes' p99 was 7 and 11 ms. An earlier run, with a first window of 1 MiB, had a write p99 of 265 ms.
The window has not run on separate machines. A node's embedded gateway has no window, because its
stream crosses no network.

## Memory

The ten-minute run grew by 3.7 GB, and all gateways together held 1.6 GB at its end. A node keeps ten minutes of history, up to 1 GiB, and
those nodes started with none. So the run ended just as their history filled, and five of them can account for all of the growth. No longer
run has confirmed that.
