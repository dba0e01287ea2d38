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

The kills, pauses and restarts of [docs/reference/fleet.md](../docs/reference/fleet.md#faults-at-peak) ran at `a73bf96`, and the wipe at `c8988a2`. `gps` and `hot-room` ran at `a73bf96`.

- The late seconds were 0, 0.031, 0.011, 0.008 and 0 for the kills, and 0.082, 0.060, 0.054, 0.110 and 0.057 for the pauses.
- The restarts' own 170 s had a late share of about 0.17%. Most deliveries of 0.3 s were late, 3 s after one node's restart, for a reason that was not found.
- An earlier rolling restart of 26 gateways, at `e73a872`, had no failed call and no second with over 0.05% late.
- The wiped node fetched at 85 MB/s, with its checkpointer and the tunnel in the kernel for 1 to 2 cores. Loading took 29 s, nearly all in first touches of memory.
  Loading during the fetch, or fetching from several nodes, was not tried.
- A follower that was paused for 170 s was still within the log, and served after 6 s. A pause past the log was not run.
- In that run of 460 s at `peak` there was no election and no client moved.
