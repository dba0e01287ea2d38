# Capacity on separate machines

## Problem

The second design carried eight times `peak` on separate machines, but no run passed the rule: 0.3 late seconds for the kill, and 0.05% late otherwise.
No thread was out of CPU. So every machine got three probes that do not use Curlew: an echo to a neighbour, a sleeper that reports gaps, and the
time that its host withholds. The nodes' stage times were sampled four times a second.

## What limited it

| Limit | How we knew | Change |
|---|---|---|
| Messages. Each costs a virtual machine a wake-up of about 150 µs. | The leader had too little time left to work off a failover's backlog. | One shard in a gateway, and [longer batches](leader-links.md#longer-batches) |
| A cold new leader | It ran 13,000 calls a second in its first 270 ms, and still served 40,000 queries a second. | [Warm workers, and queries leave it at once](failover-timeline.md); [a heap reserve](heap-reserve.md) |
| Memory that is freed at a checkpoint's end | An election 2 s later, with a link delay of 108 ms | [The heap is kept](heap-reserve.md#keeping-freed-memory) |
| One slow follower | Deliveries were late while writes were not. | [A handicap](stream-balancing.md#slow-followers) |
| The leader's CPU | See below. | None that sufficed |

At 50,000 writes a second a slow leader spends 80 µs on each: 26 in speculation, 15 in the executor, 16 applying, 10 reading links and 13 on the
rest. The tunnel takes another 1.1 of its eight virtual cores. Its ceiling is then 55,000 to 60,000 a second, and that of a fast machine 65,000 to 78,000.
So ten times passes or fails by which machine leads. The profile is flat: no function has more than 4% of the leader's time.

## Every run

None had a violation. The leader was killed in each. The rows are 2 million, except in the runs of 600 s. Runs with the same letter shared their machines.
[leader-links.md](leader-links.md) has the runs before `c6fd257`, and those with 60 gateways.

| Machines | Commit | Multiple | Seconds | Late seconds | Other late share | Notes |
|---|---|--:|--:|--:|--:|---|
| A | `c6fd257` | 10 | 36 | 9.8 | 53% | The new leader's ceiling was 30,000 a second. It refused the rest. |
| A | `c6fd257` | 10 | 36 | 0.97 | 19% | Both leaders were slow machines. |
| B | `e73a872` | 8 | 36 | 0.61 | 0.18% | |
| B | `e73a872` | 10 | 36 | 0.54 | 0.76% | |
| B | `db66edd` | 8 | 30 | 0.040 | 0 | **Passed.** Warm workers, and stream moves. |
| B | `db66edd` | 10 | 30 | 0.38 | 1.3% | One follower refused 218,811 reads. |
| B | `db66edd` | 10 | 26 | 2.0 | 1.1% | With a purge delay of 60 s, and a profiler. |
| B | `db66edd` | 10 | 26 | 1.1 | 0 | The same, with answers held for longer. |
| C | `c8988a2` | 8 | 600 | 0.010 | 0.27% in all | An unplanned election cost 0.44 late seconds, and a slow follower most of the rest. |
| C | `a73bf96` | 8 | 120 | 0.15 | 0.35% | A worker's machine stalled for up to 390 ms. Twelve other machines were compiling. |
| C | `a73bf96` | 8 | 120 | 0.79 | 0.99% | A worker's machine stalled, and its generator fell 16 s behind. |
| C | `a73bf96` | 8 | 120 | 0.015 | 0.051% | It missed the rule by 0.001 points. |
| C | `a73bf96` | 10 | 120 | 0.13 | 6.5% | The first leader was out of time. The second was not. |
| D | `27abcde` | 8 | 600 | 0.0001 | 0.034% | **Passed.** |
| D | `27abcde` | 8 | 120 | 0.008 | 0.27% | A gateway's machine stalled in the first 30 s, and echoes to it took up to 695 ms. |
| D | `27abcde` | 10 | 120 | 0.43 | 0.29% | |

The two runs of 600 s differ by the heap reserve, the kept heap and the handicap, but also by their machines. So they do not show those changes' own gains.
From set B on, the machines that had lost most time to their hosts in a test of 8 or 16 s were left out: 2 of 7 for the nodes, or 7 of 12 in set D, and
4 to 6 of the gateways' and of the workers' machines. Speed played no part in that choice.

`locations` reached 57,000 writes a second on set A and 100,000 on set C.

## Overload

| Cores of a node | Retries | Sustained calls/s | Read share at 2×, 4× | Write share | `acceptJob` late | Recovery |
|--:|---|--:|--:|--:|--:|--:|
| 1, at `27abcde` | Default | 35,862 | 200%, 386% | 191%, 264% | 0.35%, 1.35% | 0.1 s |
| 2, at `a73bf96` | Default | 170,589 | 155%, 8% | 68%, 3% | 14%, 99% | 9.6 s |
| 2, at `a73bf96` | All | 179,471 | 50%, 4% | 17%, 2% | 80%, 100% | 13.9 s |

Neither setting is the test that was meant. With one core, the search stops far below what the nodes carry with longer batches, so four times its rate is only
1.5 times their capacity for writes. With two, four times is 700,000 calls a second. The generator then fell 8 to 11 s behind, gateways retransmitted thousands of
segments a second, and tens of thousands of clients moved, which added load. The nodes held no election.

The default run at twice 170,589 did keep its schedule, and is a real miss: writes took about 115 ms at the median, just past the limit. Its cause was not
profiled. A test of four times the true capacity needs more gateways and workers, or a search that finds that capacity.

## Faults at peak

The kills, pauses and restarts in the figures below ran at `a73bf96`, and the wipe at `c8988a2`. `gps` and `hot-room` ran at `a73bf96`.

- The late seconds were 0, 0.031, 0.011, 0.008 and 0 for the kills, and 0.082, 0.060, 0.054, 0.110 and 0.057 for the pauses.
- The restarts' own 170 s had a late share of about 0.17%. Most deliveries of 0.3 s were late, 3 s after one node's restart, for a reason that was not found.
- An earlier rolling restart of 26 gateways, at `e73a872`, had no failed call and no second with over 0.05% late.
- The wiped node fetched at 85 MB/s, with its checkpointer and the tunnel in the kernel for 1 to 2 cores. Loading took 29 s, nearly all in first touches of memory.
  Loading during the fetch, or fetching from several nodes, was not tried.
- A follower that was paused for 170 s was still within the log, and served after 6 s. A pause past the log was not run.
- In that run of 460 s at `peak` there was no election and no client moved.

## The figures of release 0.3.0

These were on the manual's page until [`national`](national-fleet.md) replaced them. They are of `dispatch`, with 200,000 connections and 400,000 tasks, one run each.

| Machines | Cores, memory | Each runs |
|--:|---|---|
| 5 | 8, 32 GiB | A node |
| 26, or 14 for [faults at peak](#faults-at-peak) | 3, 12 GiB | A standalone gateway |
| As many | 3, 12 GiB | A load worker |
| 1 | 8, 32 GiB | The coordinator and its checker |

The processors are shared AMD EPYCs, whose speeds differ by up to a factor of 2, and whose hosts withhold up to a third of their time. The runs
with 26 gateways left out the spare machines that had lost most time in a test without Curlew. The network is tunnelled. Without Curlew, a
100-byte round trip takes 1.1 to 2.6 ms at the median and 1.8 to 6.5 ms at p99, and one TCP flow between two nodes carried 45
to 49 MB/s. A write makes three round trips: to the gateway, to the leader and to the followers.

### Capacity

**The cluster carries eight times `peak`, which is 200,000 calls a second, through a leader's death. The target of ten times is missed.** This run
had 60 million rows and lasted ten minutes. The leader was killed while it wrote a checkpoint, and stayed down.

| Figure | Measured | Target | |
|---|--:|--:|---|
| Late share | 0.034% | 0.1% | met |
| Late seconds of the kill, and its write stall | 0.0001, 38 ms | 0.3 | met |
| Failed calls in 24 million writes and 97 million reads | 0 | | |
| Other elections | 0 | 0 | met |
| Write p50, p99 | 27, 57 ms | | |
| Delivery p99, read p99 | 56, 35 ms | | |
| A node's memory at most | 13.1 GB | 17 GB in a checkpoint | met |

That result needs machines that get their processor time. On another set, and with an earlier server, the same run had a late share of 0.27%.
All four runs of two minutes at eight times failed too, three of them while a gateway's or a worker's machine stalled.

At ten times, with 2 million rows and for two minutes, no call failed. The kill cost 0.43 late seconds against the 0.3 allowed, and the rest had a
late share of 0.29% against 0.05%. The leader's CPU is the limit.

### Other loads

These have 2 million rows.

| Command | Measured | Target | |
|---|---|--:|---|
| `gps --duration-s 90`, with a follower down for the first 40 s | 49,800 writes and 200,200 reads a second, and no failed call. The follower served again 16 s after its start. | 50,000 and 200,000 | met |
| | Late share 0.26% | 0.1% | missed |
| `locations --duration-s 20` | 100,000 writes a second, and the rest refused. The executor's thread was busy for 86 to 94% of the time. | 200,000 | missed |
| `hot-room --duration-s 30` | Hot room p50 81 ms and p99 12 s, with the generator saturated. No listener missed an event. | p99 250 ms | missed |
| | Write p99 from 22 to 50 ms, and other rooms' p99 from 23 to 48 ms, with 0.02% late | at most doubled | missed |
| `overload`, with one core for each node, at twice and four times 35,862 calls a second | Reads within 100 ms: 200 and 386% of the sustained rate's. Writes: 191 and 264%. Recovery took 0.1 s. | 90%, and 2 s | met |
| | Late share of `acceptJob`: 0.35 and 1.35% | 1% | missed at four times |
| `overload`, with two cores for each node, at twice 171,000 calls a second | Reads 155%, writes 68%, and `acceptJob` 14% late | 90% | missed |

At four times that last rate the gateways' and the workers' machines were saturated, and under a tenth of the sustained rate succeeded in time.

### Thirty minutes of peak

At about commit `9acd99d`, which is before the present call path, with 60 million rows and 20 gateways of 4 cores. Each node wrote 18 to 21 checkpoints of about 6 GB. One gateway's machine failed by itself during the run,
and the figures include that.

| Figure | Measured | Target | |
|---|--:|--:|---|
| Violations in 9.0 million writes and 36.1 million reads | 0 | 0 | met |
| Elections | 0 | 0 | met |
| Failed calls, gap notices | 0, 0 | | |
| Late share | 0.033% | 0.1% | met |
| Write p50, p99, p99.9, maximum | 9.9, 23, 40, 881 ms | p99 50 ms | met |
| Delivery p50, p99, p99.9, maximum | 9.9, 21, 40 ms, 16.9 s | p99 50 ms | met |
| Read p50, p99, p99.9, maximum | 4.2, 15, 28, 877 ms | p99 1 ms, on one machine | below one round trip here |
| Task lateness p99 | under 1 ms | 50 ms | met |
| A node's memory at the start, at the end, and at most | 10.0 to 10.2, 10.9 to 11.2, 11.2 GB | 13 GB, or 17 GB in a checkpoint | met |

The load generator was not saturated. Its machines' clocks were within 14 ms of the coordinator's.

### Faults at peak

No call failed, and no listener got a gap notice. The first three runs have 2 million rows, and the last has 60 million.

| Fault | Measured | Target | |
|---|---|--:|---|
| The leader is killed, five times | Late seconds: median 0.008, worst 0.031. Write stall: 28 and 37 ms. | 0.05 | met |
| The leader is paused for 3 s, five times | Late seconds: median 0.060, worst 0.11. Write stall: 130 and 153 ms. | 0.1 | met by the median |
| Each node and then each gateway restarts | Late share 0.063% over 470 s. The restarts took the first 170 s, and caused nearly all of it. | 0.1% | met over the run |
| | Five minutes later, each gateway was within 7% of the mean connections. | 20% | met |
| A follower is killed, and starts from its disk | It served after 14 s. | 30 s | met |
| A follower is wiped | It served after 101 s: 68 s to fetch 5.8 GB from one node, and 32 s to load it and catch up. There was no election. | 60 s | missed |

### 120 million rows on one node

At commit `5662022`, on one 8-core machine with 32 GiB, which also ran the load. There were no violations. These rows pass the
[default data limit](../docs/reference/limits.md#the-size-of-the-data) of 32 GiB, so add `--node-argument=--max-data-size=19GiB`.

```sh
curlew-bench peak --nodes 1 --rows 120000000 --tasks 400000 --connections 2000 --calls-per-s 5000 --duration-s 120 --restart
```

| Figure | Measured | Target | |
|---|--:|--:|---|
| Most memory, checkpoints included | 18.9 GB | fits 32 GiB | met |
| Restart from disk, with a warm page cache | 11.4 s | 30 s | met |
| Most disk space, sampled every 5 s | 12.4 GB | | |
| Write p50, p99 | 1.8, 5.8 ms | | |
