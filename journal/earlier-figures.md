# Figures of earlier releases

This was the performance page until release 0.4.0 [was measured](final-results.md). "Current" means the commit that each section names, or else 0.2.0.

Every figure is from [`curlew-bench`](../docs/internals/benchmark.md) in a release build with default settings and fsync on. One otherwise idle 32-core AMD EPYC
virtual machine with one disk ran five nodes, 18 standalone gateways and the load generator. Unless a command says otherwise, there were
400,000 tasks and 200,000 connections. No run had a violation.

A range covers three runs, and a single figure is one run. The targets are for 60 million rows and longer runs, so "met" holds for the size
and duration in the command. [The journal](second-design-results.md) has the commits and the single runs, and
[Separate machines](../docs/reference/fleet.md) has the figures of a fleet.

Unless a section names another commit, the figures are those of 0.2.0. They predate the present engine, and were not measured again.

## The main job

`peak` makes 5,000 writes and 20,000 reads a second. The first release, 0.1.0, ran alternately with the current servers.

| `peak --restart` | 60 million rows, 30 s | 2 million rows, 15 s | First release, 2 million | Target | |
|---|--:|--:|--:|--:|---|
| Late share | 0.008% | 0 | 0 | 0.1% | met |
| Server cores | 10.7 | 10.5 to 10.8 | 13.2 to 13.5 | 6 | missed |
| Write p50, ms | 3.0 | 2.8 to 2.9 | 3.1 | 2 | missed |
| Write p99, ms | 11.3 | 5.2 to 6.0 | 5.5 to 7.6 | 5 | missed |
| Delivery p99, ms | 11.2 | 5.6 to 6.4 | 5.5 to 7.6 | 5 | missed |
| Read p99, ms | 2.5 | 2.0 to 2.3 | 2.0 to 2.5 | 1.5 | missed |
| Task lateness p99, ms | under 1 | under 1 | under 1 | 50 | met |
| Memory of a node, during a checkpoint too, GB | 11.4 | 1.3 | 1.1 to 1.2 | 13 | met |
| Restart, with the checkpoint in the page cache, s | 7.5 | 0.5 to 0.8 | 1.4 to 1.7 | 30 | met |

At [78cf568](third-design-results.md), `peak --rows 2000000 --duration-s 6` takes 3.5 to 3.6 cores of the nodes, which misses their target of 2.5. A write takes 4.3 to 4.4 ms at the median and 7.3 to 7.6 ms at p99,
and a read 3.5 to 3.6 ms at p99. `national --link-load` is not carried at half of its target's rate: 35 to 58% of the deliveries are late.

## Live queries

`live-queries --rows 2000000 --duration-s 30` adds 262,475 watches to `peak`, whose results change 17,400 times a second, and kills a follower midway. Each zone's
result has at most 50 jobs and 50 drivers. These figures are those of 98d9bf7.

| | Measured | Target | |
|---|--:|--:|---|
| Changes that took over 100 ms, apart from the 10 s after the kill | 0 | 0.1% | met |
| The same over all 30 s | 0.44 to 1.4% | 0.1% | missed |
| Cores of the nodes, beyond those of `peak` | 2.7 to 3.2 | 3 | met in two runs of three |
| Time from the kill until all watches are current, s | 1.3 to 8.2 | 2 | missed in two runs of three |
| A change's p50, ms | 12 | | |
| Write p50, which includes the wait for the caller's watches, ms | 12 | | |

Without watches, `peak --rows 2000000 --duration-s 15` used 10.9 to 11.6 cores of the servers, and 10.6 to 11.3 at 0.3.0, which ran alternately.

## Capacity

`capacity --multiple N --rows 2000000 --duration-s 30` kills the leader midway. A run passes with at most 0.3 late seconds for the kill, and a late
share of 0.05% otherwise. **The capacity on one machine is 6 times the peak, which misses the target of 8.** Above 6, the servers and the generator use
26 to 30 of the 32 cores, and the generator sends late.

| Multiple | Runs | Late seconds | Other late share | Failed calls of each run | |
|---|--:|--:|--:|--:|---|
| 6 | 2 | 0 and 0.002 | 0 and 0.013% | 0 | passed |
| 7 | 1 | 0.35 | 2.1% | 0 | failed |
| 8 | 3 | 1.1 to 10.6 | 16 to 69% | 0, 0 and 240,000 of 6 million | failed |
| 8, first release | 3 | 9.4 to 9.8 | over 99% | 3.8 to 4.4 million | failed |

At c7535137, three runs at ten times the peak were 92 to 99% late. `national --scale 0.3 --rows 3000000 --duration-s 12`, with 300,000 connections,
passed three of three runs on 24 cores, with no late delivery, 4 or 5 failed writes and a delivery p99 of 31 to 33 ms. [The journal](gateway-limits.md) has both.

## Throughput

The figures of `transfer` and `forum` are [those of 78cf568](third-design-results.md).

| Command | A second | 0.3.0, alternately | Target | |
|---|--:|--:|--:|---|
| `transfer --duration-s 6`, uniform | 369,000 to 378,000 | 231,000 to 263,000 | 600,000 | missed |
| Zipf | 190,000 to 237,000 | 111,000 to 134,000 | 600,000 | missed |
| `forum --duration-s 4`, uniform | 136,000 to 142,000 | 77,000 to 94,000 | three times 0.3.0 | missed |
| Zipf | 83,000 to 91,000 | 46,000 to 59,000 | three times 0.3.0 | missed |
| `max-writes --rows 2000000 --duration-s 20` | 45,600 | | 100,000 | missed |
| `max-writes` with [15,000 connections](#against-the-first-version) | 39,400 | | 150,000 | missed |
| `gps --rows 2000000 --duration-s 45` | 42,700 writes and 130,500 reads | | 50,000 and 200,000 | missed |

In `gps`, the gateways and the generator saturate the machine, and 99% of the deliveries were late.

## Overload

`overload --rows 2000000` gives each node one core. Its search found a sustained rate of 35,862 calls a second. Each pair of figures is for
twice and four times that rate.

| | Default | `--retry-all` | Target | |
|---|--:|--:|--:|---|
| Reads within 100 ms, as a share of the sustained rate's | 200%, 396% | 200%, 393% | 90% | met |
| The same for writes | 195%, 211% | 186%, 298% | 90% | met |
| Late share of `acceptJob` | 0, 0.34% | 0, 0.10% | 1% | met |
| Time until the calls were normal | under 0.1 s | 0.4 s | 2 s | met |

The search underestimates the nodes, which carried nearly all of twice its rate. The second load is therefore about twice their
capacity for writes, and within their capacity for reads. When all nodes shared two cores, queries displaced writes and the targets were
missed. [The journal](credits.md#the-profile) has that run.

## Failover

Each row is one run of `failover --kills 5 --duration-s 55 --rows 2000000`, with no failed call, no gap, no client move, and no election but those of the faults.

| Fault of the leader | Write stall, median and worst, ms | Late seconds, median and worst | Target | |
|---|--:|--:|--:|---|
| Killed | 16, 20 | 0, 0.22 | 0.02 | met in the median |
| `--pause-s 3` | 108, 111 | 0.025, 0.26 | 0.06 | met in the median |

The worst is the fifth fault, whose 10 s include the disconnection of 40,000 clients. They resumed in 1.3 and 1.4 s, which meets the target of 5 s.

## Restarts, and clients on the nodes

| `rolling-restart --duration-s 360`, with 60 million rows | Measured | Target | |
|---|--:|--:|---|
| Failed calls | 0 | 0 | met |
| Late share | 0.051% | 0.1% | met |

The run ended too early to judge the gateways' balance, which [separate machines](../docs/reference/fleet.md) measured.

`failover --kills 5 --duration-s 55 --scale 0.4 --gateways 0 --rows 500000 --tasks 100000 --connections 70000 --workers 10` has its clients on the nodes. No call failed.

| Fault of the leader | Write stall, median and worst, ms | Late seconds, median and worst | Target | |
|---|--:|--:|--:|---|
| Killed | 15, 20 | 0.062, 0.084 | 0.2 | met |
| `--pause-s 5` | 107, 110 | 0.45, 0.72 | 0.5 | met in the median, but missed by two of five |

An earlier run with two pauses also missed, with 0.61 and 0.68. Each phone of a paused node finds out with its next call, which then takes 450 ms.
Standalone gateways switch nodes for their clients instead.

## Backup and restore

| With 60 million rows | Measured |
|---|---|
| `curlew backup` during `peak` | 48 s for 5.5 GiB. Write p99 rose from 17 to 22 ms, and 0.14% of the deliveries were late meanwhile. |
| `curlew restore` of that backup into five idle nodes | 97 s, with the same state hash |

## Bursts and heavy procedures

| Command, with `--rows 2000000` | Measured | Target | |
|---|---|--:|---|
| `timer-burst --duration-s 27` | Each task committed once, the last after 4.6 s | 5 s | met |
| | Write p99 90 ms meanwhile, with the generator saturated | 25 ms | missed |
| | Other tasks' lateness p99 5 ms | 50 ms | met |
| `interference --duration-s 35` | Late share 0 beside slow mutations, endless ones, 1 MB writes and 7 MB records, and no election | 0.1% | met |
| | Late share 22% and write p99 467 ms beside 400 ms mutations that read contended rows | | |

## The hot room

`hot-room` is `peak`, and 25 million deliveries a second to 50,000 listeners. The servers and the generator use 26 of the 32 cores, and
threads wait for one. The generator's own delay in reading counts in the hot room's latency.

| Three runs of `hot-room --rows 700000 --duration-s 6`, at c7535137 | Measured | Target | |
|---|--:|--:|---|
| Violations | 0 | 0 | met |
| Hot room p99 | 105 to 112 ms | 100 ms | missed |
| Write p99 | 12.5 to 13.4 ms | 20 ms | met |
| Other rooms' p99, in two runs of an earlier release | 13.8 and 16.4 ms | 20 ms | met |

[The journal](write-threads.md) has the profiles.

## Fan-out

`fan-out --duration-s 8 --peer bun`: one process, no rows, and 10,000 listeners. The seeded arrivals come to 4.8 million deliveries a
second. The target is 5 million at a p99 of 100 ms on 0.7 of Bun's cores, and the first row meets it at that rate. Bun has no ordering or resume.

| Option | Cores | Delivery p99, ms | Bun's cores | Bun's p99, ms |
|---|--:|--:|--:|--:|
| MessagePack over WebSocket, two runs | 1.36 and 1.42 | 90 and 91 | 2.07 | 87 and 86 |
| `--transport json` | 1.34 | 91 | 1.98 | 86 |
| `--tls` | 1.69 | 91 | 2.28 | 90 |
| `--event-bytes 1000` | 2.55 | 91 | 2.99 | 109 |
| `--transport sse`, without the peer | 1.43 | 91 | | |

| With `--events-per-s 20000`, and without the peer | Cores | Delivery p99, ms |
|---|--:|--:|
| `--listeners 200000 --rooms 200000` | 3.1 | 3.6 |
| `--listeners 1 --rooms-per-listener 1000` | 0.8 | 2.8 |

An idle connection of the first shape costs 1.3 KB, which meets the target of 2 KB. At `peak`, all of the gateways' memory comes to
3.4 KB a connection.

## Light loads and small nodes

Several of these are worse than in the first release, which ran alternately. The calls are cases of [`scripts/time_features.py`](../docs/reference/feature-timing.md).

| | Current | First release |
|---|--:|--:|
| Five idle nodes, cores | 0.15 to 0.18 | 0.10 |
| A lone write from Rust, ms | 1.0 to 1.2 | 1.0 to 1.1 |
| From TypeScript, with JSON | 1.3 to 1.5 | 1.2 to 1.3 |
| Over HTTP | 1.2 to 1.6 | 1.1 to 1.2 |
| A lone read from Rust, ms | 0.15 to 0.16 | 0.14 |
| From TypeScript, with JSON | 0.35 to 0.42 | 0.33 to 0.37 |
| Over HTTP | 0.62 to 0.79 | 0.56 to 0.65 |
| A scan of 1,000 rows, ms | 0.69 to 0.83 | 0.70 to 0.80 |
| 16 concurrent counts of 10,000 rows, ms for each | 0.25 to 0.27 | 0.14 to 0.16 |
| `peak --rows 200000 --tasks 50000 --connections 10000 --duration-s 6` with two cores a node: write p99, ms | 9.2 to 13.4 | 5.9 to 12.8 |
| Memory of a node in that run, GB | 0.45 to 0.49 | 0.31 to 0.33 |

## Access that reads tables

`peak --rows 2000000 --duration-s 25` at commit `c3f357c`, alternately without and with `--table-access --action deploy-rule --action-at-s 15`.
The deploy changes an access function, which makes the listeners' access run again.

| | Roles | `--table-access` | Target | |
|---|--:|--:|--:|---|
| Write p99, before any deploy | 4.5 to 12.0 ms | 4.5 to 4.6 ms | no slower | met |
| Delivery p99, before any deploy | 5.2 to 12.6 ms | 5.1 to 5.3 ms | no slower | met |
| Server cores, with the deploy | 11.5 to 13.2 | 11.9 to 12.4 | | |
| Late share, with the deploy | 0 | 0 | 0.1% | met |
| Slowest delivery, with the deploy | 14 to 32 ms | 68 to 79 ms | | |

## Against the first version

The tag `baseline` ran once before the current code, each with its own generator, with
`--rows 1000000 --tasks 400000 --connections 15000 --workers 8 --duration-s 15` and no standalone gateway.

| | Current | `baseline` |
|---|--:|--:|
| `peak`: write p99 | 4.2 ms | 14.9 ms |
| Read p99 | 1.3 ms | 2.8 ms |
| Server cores | 7.4 | 15.0 |
| `max-writes`, as a multiple of `baseline`'s 7,800 writes/s | 5.0 | 1 |

## Measured only for the first release

These runs were at or before release 0.1.0, with 60 million rows except in `transfer`. [The journal](full-size.md) has the details.

| Command | Measured | Target | |
|---|---|--:|---|
| `catch-up --duration-s 360`, [beside other work](operations-at-size.md) | Serving again after 37 s (paused) and 53 s (wiped), with no gap | 60 s | met |
| | Late share 0.070% | 0.1% | met |
| | Write p99 16.8 ms, and two elections | at most doubled, and none | missed |
| `peak --action deploy`: a new field and index | 316 s, 220 s of them under load. Write p99 from 5.5 to 6.4 ms. | at most doubled | met |
| Ten minutes of `hot-room` | All 5,004 stalling listeners got every event in the end | all, or a gap notice | met |
| | All servers' memory grew from 49.3 to 53.0 GB, while the nodes' history was still filling | flat | missed |
| Valkey in `transfer --peer valkey --duration-s 10` | 50,000 a second uniform, and 48,000 Zipf | | |
