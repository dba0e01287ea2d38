# When a checkpoint is due

## Problem

A checkpoint was due after at most 256 MiB of log, and stopped waiting for its turn at four times that. With 60 million rows it takes 25 to 39 s.
At 28,000 writes a second all five nodes were therefore always writing one, on 3.3 cores, which was more than their appliers used
([full-size.md](full-size.md)). The cap existed because a restart replays the log, and because the driver held all of it in memory.

## Decision

**Replay time is measured.** The driver adds up the time for which the applier has work. That includes waking it and publishing small versions, so it
overestimates a restart at low rates, and is close at high ones. A cost per byte would have been wrong by the ratio between two schemas or two machines.

**There are three levels** (`driver/checkpoint_policy.rs`). A due checkpoint waits for a free turn and for a rest. An urgent one only keeps the writers to a
minority, so that a majority still has quiet disks. An overdue one waits for nothing.

**Old entries leave memory, and stay in the WAL.** The log keeps each entry's term and size, so nothing that Raft or rejoining relies on changes. A leader
reads one segment at a time for a follower that needs evicted entries. If a segment is unreadable, it writes a checkpoint and compacts past the damage.

The alternative was to compact the log in memory beyond the checkpoint, and to have a peer write a checkpoint on demand for a follower that lacks those entries.
It needs no reader. But a follower that was away for ten seconds at a high rate would then cost a checkpoint and a 7 GB transfer. It was not built.

## A model of the schedule

These are **modelled** figures from `nodes_take_turns_within_the_replay_and_disk_limits`, not measurements: five nodes for an hour, checkpoints of 7 GB that take 28 s,
and records of 560 bytes, 230 after compression, that take 5 µs. The replay and the log are those of a crash just before a checkpoint ends.

| Records/s | Checkpoints | Most at once | Longest replay | Largest log | Checkpoints if urgent at 60%, not 75% |
|--:|--:|--:|--:|--:|--:|
| 5,000 | 89 | 1 | 7 s | 0.3 GB | 89 |
| 50,000 | 118 | 2 | 56 s | 2.6 GB | 146 |
| 100,000 | 219 | 2 | 72 s | 3.3 GB | 252 |
| 150,000 | 276 | 3 | 79 s | 3.7 GB | |
| 200,000 | 308 | 5 | 86 s | 4.0 GB | 429 |

Five nodes that write all the time would write 643. I expected replay time to be the binding limit, and that two writers would do up to 150,000 a second.
Both guesses were wrong: the 4 GiB of disk that the operations guide promises for the log binds first, and above about 30 MB/s of compressed log
the checkpoints of a 7 GB state overlap. Letting the log grow with the free disk space would lift that.

## Priority

The checkpointer's thread had normal priority, and only its parallel steps had the lowest. Lowering the whole thread would be a priority inversion, because it also
runs steps of the driver while it holds the driver's lock. Each throttled step therefore runs on a thread of the lowest priority. Such a thread gets 1.5% of a
contended core, and a checkpoint that never ends pins ever more memory, so a starved step is followed by steps of normal priority. The gain was not measured by itself.

A checkpoint's writes raise the p99 of a sync on the same disk from 4.4 to about 6 ms ([checkpoints.md](checkpoints.md)). A commit needs only a majority, so
on separate disks the turns keep that out of the commit path.
