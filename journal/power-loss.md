# Power loss on separate machines

## Problem

The fault tests and the audit kill processes, which keeps the page cache, so a missing sync would pass them. The simulator
drops unsynced writes, but does not run the node's real files, threads and transport.

## Method

Five nodes ran on five 4-core virtual machines, with `--log-retention 16MiB`, and the load on a sixth. A power loss killed a
machine's processes without closing their connections, and dropped the data directory's unsynced writes. It did not tear
4 KiB blocks, and any fsync also made all earlier creates and renames durable. Only the simulator tests those cases.

```sh
curlew-bench peak --url URLS --secret-file secret --rows 300000 --tasks 40000 --connections 4000 \
    --calls-per-s 5000 --duration-s 280 --json
```

The faults of the second run, in order. The first run had the same kinds without the wipe.

| Fault | Duration |
|---|---|
| Power loss of a follower | 4 s |
| A follower's disk limited to 10 IOPS | 10 s |
| Power loss of the leader | 4 s |
| The leader and one follower cut off | 6 s |
| A partition of 2, 2 and 1, with no majority | 6 s |
| Power loss of all five | 3 s |
| A follower paused past the log's retention, during all the faults below | 123 s |
| The leader's outgoing packets dropped | 6 s |
| The leader's disk limited to 10 IOPS | 20 s |
| Power loss of the leader, and its directory deleted | 3 s |

The third run had 8-core machines and `--duration-s 200`. It had the same faults, with the leader's first power loss moved
to after that of all five, within the follower's pause, which lasted 92 s.

## Results

Each commit ran once.

| | About `155c23c` | `9c8ada0` | `136aee4` |
|---|--:|--:|--:|
| Writes checked | 298,195 | 298,346 | 214,539 |
| Reads checked | 1,194,946 | 1,195,852 | 860,924 |
| Violations | 0 | 0 | 0 |
| Failed calls | 0 | 0 | 0 |
| Gaps | 0 | 0 | 0 |
| Elections | 7 | 7 | 7 |
| Handover from the leader with the slow disk | after about 8 s | within about 7 s | within about 11 s |

In the second run the paused node and the wiped node each installed a checkpoint, and all five state hashes were equal at
the end. The longest write stall was 6.1 s, which matches the partition without a majority. The write p50 was 11 ms, the
p99 5.1 s and the maximum 8.9 s. These latencies include the outages, on a
tunnelled network with round trips of about 2 ms and processors of varying speed, so they are not speed figures.

In the third run, too, both nodes installed a checkpoint and the five hashes were equal. The longest write stall was 6.2 s,
the write p50 11 ms, the p99 5.5 s and the maximum 8.8 s. The time at which the disk limit took effect is known only to
within 10 s, so the handover's figure is an upper bound.

## After direct writes and deferred syncs

At `d8ddf58`, all five nodes lost power together three times, 20 s apart, during `peak --url` with 200,000 rows, 2,000 connections and 8,000 calls a second.
The checker found no violation in 141,625 writes and 568,184 reads. No call failed, no listener got a gap notice, and writes stalled for 2.0 to 2.7 s each time.
Followers probably deferred no sync at these machines' round trip, so that path has met power loss only in the simulator.
