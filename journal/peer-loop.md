# The peer loop

## Problem

One round of replication cost 39 thread wake-ups on five nodes ([replication-lanes.md](replication-lanes.md)). Six were in series: a follower's reader, its
log writer, two waits for the disk, the leader's reader and its applier. On the fleet's virtual machines one wake-up can take a millisecond.

## Options

| Option | Wake-ups in series | Outcome |
|---|--:|---|
| A reader for each connection, which wakes the log writer or the applier | 6 | The design until now |
| One thread for the sockets and consensus, which wakes the same two | 6 | Not built. The readers already ran the driver's step. |
| That thread submits `O_DIRECT` and `O_DSYNC` writes to io_uring | 6 | Not built. On a disk without FUA, a kernel worker wakes after the write and after the flush, and then wakes the loop. |
| Each connection's reader syncs and applies | 4 | Not built. A slow disk would keep a follower from reading commits, and so from serving. |
| **Several threads on one `epoll`, of which the one that has read goes on** | 4 | Chosen |

A connection is armed again before its reader runs any step, and the other threads already sleep in `epoll_wait`. So the role of the loop passes on without a
wake-up, and nothing that blocks on the disk holds up a socket or consensus. Only one thread at a time runs each of the log writer, the applier and the
router, so four threads always leave one for heartbeats. `epoll` wakes the thread that slept last, so one thread does nearly everything while steps do not overlap.

An append that also carries a commit index needs both slow machines. Its thread wakes the applier and syncs. Entries that arrive during a sync are synced by the
same thread, after its acknowledgement. An applier with a backlog moves to its own thread.

## The sync itself

A throwaway C program appended to zeroed files on ext4, on a virtual disk with a write-back cache and no FUA. The modes took turns, 1,500 times each, on a
32-core virtual machine that was busy with builds.

| | 2 KB: CPU, µs | p50, µs | 40 KB: CPU, µs | p50, µs | Sleeps |
|---|--:|--:|--:|--:|--:|
| Write and `fdatasync` | 171 | 351 | 222 | 514 | 2.6 to 2.7 |
| `O_DIRECT` write and `fdatasync` | 153 | 306 | 198 | 470 | 2.6 to 2.7 |
| `O_DIRECT` and `O_DSYNC` write | 151 | 304 | 194 | 470 | 2.6 to 2.7 |
| The marker's write, without a sync | 19 | 15 | 24 | 19 | 0 |

Direct writes save 12% of a sync's CPU and 45 µs, and no sleep: the cost is the device's two requests. By these figures I first kept buffered writes.
The fleet gave another reason for direct ones ([write-ahead-log.md](write-ahead-log.md#the-log-stays-out-of-the-page-cache)).

## Only a majority syncs each round

A sync costs 150 to 200 µs of CPU and nearly three sleeps, so the number of syncs matters more than their kind. In the prototype, two followers that received entries only
every 5 ms saved 0.1 to 0.5 cores, but trailed by 4 ms (prototype figures). Followers stream the events, so here they receive and apply every round at once, and
defer only the write. The leader marks the appends of the followers outside the majority with the longest acknowledged logs.

The cost is that a slow disk in that majority is no longer hidden at once. With two uncommitted rounds, every follower syncs again, and the order of
the followers changes. In the consensus tests two stalled disks delay commits by at most 4 ms. If no round follows, the delay is at most one heartbeat, 20 ms.
On a network as slow as the fleet's, more rounds are always in flight, so nothing is deferred. A lone caller whose calls are over 2 ms apart is unaffected too.

## Measurements

An idle 32-core AMD EPYC virtual machine with one disk ran `c3f357c`, and that commit with these three changes behind temporary switches, in turn, three times.
Wake-ups are voluntary context switches over 4 s, and cores are from `schedstat`. The *round's threads* are the peer loop, the network's readers, the log writers,
the drivers and the appliers of all five nodes. They include applying, which alone took 1.1 cores before. Each row adds one change to the row above.

`curlew-bench peak --rows 200000 --tasks 40000 --connections 15000 --duration-s 10`:

| | Round's threads: wake-ups a second | Their cores | Server cores | Write p50, ms | Write p99, ms |
|---|---|---|---|---|---|
| Before | 33,800, 33,200, 32,500 | 2.74, 2.75, 2.88 | 8.4, 8.5, 8.7 | 2.73, 2.77, 2.89 | 5.0, 4.6, 5.4 |
| Peer loop | 24,800, 24,300, 24,800 | 2.74, 2.67, 2.59 | 8.7, 8.5, 8.0 | 2.94, 2.92, 2.71 | 6.2, 4.9, 4.9 |
| Direct writes | 24,300, 24,600, 24,800 | 2.68, 2.67, 2.49 | 8.4, 8.4, 8.0 | 2.85, 2.81, 2.70 | 4.7, 4.7, 4.9 |
| Deferred syncs | 19,300, 19,400, 19,100 | 2.33, 2.36, 2.47 | 8.1, 8.0, 8.5 | 2.91, 2.85, 3.00 | 4.7, 4.7, 4.8 |

Each node confined to two cores, with `peak --rows 100000 --tasks 20000 --connections 5000 --calls-per-s 12500 --duration-s 8`:

| | Server cores | Write p50, ms | Write p99, ms |
|---|---|---|---|
| Before | 3.9, 3.8, 3.6 | 2.34, 2.28, 2.09 | 4.2, 3.8, 3.7 |
| Peer loop and direct writes | 3.8, 3.7, 4.0 | 2.33, 2.25, 2.44 | 4.0, 4.5, 4.6 |
| Deferred syncs | 3.5, 3.4, 3.7 | 2.20, 2.17, 2.43 | 3.8, 3.6, 4.1 |

Lone calls, with `max-writes --writes-per-s 100 --rows 3000 --tasks 300 --connections 100 --duration-s 8`:

| | All wake-ups a second | Server cores | Write p50, ms |
|---|---|---|---|
| Before | 8,430, 8,320, 8,330 | 0.53, 0.56, 0.54 | 2.19, 2.29, 2.17 |
| Peer loop and direct writes | 7,260, 7,290, 7,280 | 0.60, 0.53, 0.69 | 2.57, 2.28, 2.89 |

The round's threads wake 42% less often and use 0.4 cores less.
Subtracting the 1.1 cores of applying, replication and syncs went from 1.7 to about 1.3 cores, within their budget of 2, and the kernel's workers take 0.1.
**The median latency did not improve, and the targets of 2 ms and 4 cores at `peak` are missed.** The other 5.7 cores are mostly the gateways and the query workers.

A lone call was slower in two of three runs. In those runs the threads that did not change used more CPU too, so the host may be the cause. That is not established.

## Wrong guesses

- I expected two wake-ups fewer in series to show in the median. On this machine a wake-up is too cheap for that, and the CPU moved with the work. The loop stays for
  the fleet, where a wake-up is dearer. Its own gain there is not measured.
- I expected fewer flushes on the shared disk to shorten the others. The median did not move.

## Left as it was

Heartbeats stay beside the rounds, because they carry the proofs of a majority and the read barriers. The connections' keepalive timers, 550 wake-ups a second, stay too.
With one write a second, five nodes use 0.22 to 0.27 cores and 3,200 wake-ups a second, with and without the loop (two runs each, on a busy machine).
An append's entries were already shared by all followers, and only its head is encoded for each.
