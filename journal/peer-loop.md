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
