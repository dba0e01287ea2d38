# The second design on one idle machine

The machine was an otherwise idle 32-core AMD EPYC virtual machine with one disk, which ran five nodes, the gateways and the load generator. The builds
were release builds with default settings. No run had a violation or a gap. Each cell lists its runs in order.

## Against the first release

The servers of `4f74857` and `28b94c3` ran alternately, three times each. The generator and the clients were those of `28b94c3` for both, through `--curlew-binary`.
The host withheld 28, 67 and 19 s of CPU time in the old code's three rounds of about 190 s, and 21, 14 and 30 s in the new code's of about 245 s.

### Capacity

`capacity --multiple N --rows 2000000 --duration-s 30`, with 200,000 connections and 18 gateways.

| Commit | Multiple | Late seconds | Other late share | Failed calls | Writes/s, reads/s | Write p50, p99, ms | Server, generator cores | Send lag p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `4f74857` | 8 | 9.5 | 99.99% | 4.4 million | 21,700, 31,000 | 28,500, 30,500 | 19.7, 9.4 | 5,280 |
| | 8 | 9.4 | 99.86% | 3.8 million | 20,900, 50,200 | 26,700, 30,000 | 18.5, 10.0 | 1,672 |
| | 8 | 9.8 | 99.82% | 4.3 million | 20,900, 35,400 | 23,600, 30,000 | 18.8, 10.7 | 903 |
| `28b94c3` | 8 | 1.07 | 24% | 0 | 40,000, 160,500 | 62, 583 | 19.4, 8.1 | 169 |
| | 8 | 10.6 | 69% | 240,000 | 37,400, 154,900 | 343, 30,000 | 19.8, 9.8 | 1,240 |
| | 8 | 1.57 | 16% | 0 | 39,900, 160,500 | 56, 434 | 19.2, 8.0 | 83 |
| | 7 | 0.35 | 2.1% | 0 | 35,000, 140,400 | 20, 206 | 18.7, 7.6 | 42 |
| | 6, passed | 0 | 0 | 0 | 30,000, 120,300 | 12, 32 | 17.8, 7.4 | 4.9 |
| | 6, passed | 0.0017 | 0.013% | 0 | 30,000, 120,300 | 14, 64 | 17.9, 7.3 | 7.4 |

From seven times on, the servers and the generator use 26 to 30 of the 32 cores, and the generator itself sends late. The second run at eight times
also had 29,120 client moves, where the other two had none. A client moves when its heartbeat goes unanswered, so the handshakes probably added to the load
of a machine that was already behind. That was not confirmed with a profile. The highest multiple that `4f74857` passes here was not searched for.

### Everything else

| | `4f74857` | `28b94c3` |
|---|--:|--:|
| `peak --rows 2000000 --duration-s 15 --restart`: server cores | 13.5, 13.3, 13.2 | 10.5, 10.8, 10.6 |
| Write p50, ms | 3.14, 3.15, 3.10 | 2.81, 2.88, 2.82 |
| Write p99, ms | 7.6, 6.4, 5.5 | 5.2, 6.0, 5.3 |
| Delivery p99, ms | 7.6, 6.4, 5.5 | 5.6, 6.4, 5.8 |
| Read p99, ms | 2.4, 2.5, 2.0 | 2.0, 2.3, 2.1 |
| Largest process, GB | 1.13, 1.18, 1.15 | 1.30, 1.34, 1.31 |
| Restart, s | 1.68, 1.68, 1.42 | 0.64, 0.54, 0.78 |
| `transfer --duration-s 8`: uniform, thousands a second | 132, 137, 144 | 259, 265, 259 |
| Zipf | 75, 77, 83 | 113, 122, 123 |
| Largest process, GB | 0.33, 0.30, 0.32 | 0.72, 0.75, 0.74 |
| `forum --duration-s 6`: uniform, thousands a second | 33.2, 30.6, 32.1 | 74.1, 81.6, 87.7 |
| Zipf | 28.8, 28.9, 33.0 | 46.1, 52.5, 52.9 |
| Largest process, GB | 0.62, 0.61, 0.68 | 1.45, 1.50, 1.54 |
| Two cores a node: write p50, ms | 2.38, 2.45, 2.36 | 2.87, 2.39, 2.44 |
| Write p99, ms | 12.8, 5.9, 6.2 | 13.4, 11.5, 9.2 |
| Read p99, ms | 2.2, 2.0, 1.6 | 3.2, 1.5, 1.4 |
| Server cores | 5.1, 5.2, 5.1 | 5.0, 4.6, 4.7 |
| Five idle nodes, cores over 4 s | 0.10, 0.095, 0.097 | 0.16, 0.15, 0.18 |

For two cores a node, `--curlew-binary` was a script that starts each node under `taskset` on its own pair, and the command was
`peak --rows 200000 --tasks 50000 --connections 10000 --duration-s 6`. The generator was not kept off those cores. Every `peak` run had a late share of 0.

The calls below are cases of `scripts/time_features.py calls`, each timed for 200 ms through one node. The TypeScript client uses JSON.

| Median, ms | Client | `4f74857`, alone | `28b94c3`, alone | `4f74857`, among 16 | `28b94c3`, among 16 |
|---|---|--:|--:|--:|--:|
| Get a row | Rust | 0.136, 0.136, 0.143 | 0.161, 0.153, 0.158 | 0.024, 0.023, 0.026 | 0.020, 0.020, 0.023 |
| | HTTP | 0.65, 0.56, 0.61 | 0.67, 0.62, 0.79 | 0.096, 0.089, 0.091 | 0.104, 0.095, 0.111 |
| | TypeScript | 0.33, 0.33, 0.37 | 0.42, 0.35, 0.38 | 0.14, 0.096, 0.10 | 0.12, 0.12, 0.14 |
| Scan 1,000 rows | Rust | 0.78, 0.70, 0.80 | 0.77, 0.69, 0.83 | 0.39, 0.29, 0.34 | 0.36, 0.29, 0.33 |
| | HTTP | 2.3, 2.2, 2.6 | 2.1, 1.8, 2.1 | 0.78, 0.63, 0.81 | 1.07, 0.64, 0.94 |
| | TypeScript | 1.6, 1.8, 2.0 | 2.0, 1.8, 1.9 | 1.15, 1.00, 1.28 | 1.36, 1.14, 1.11 |
| Count 10,000 rows | Rust | 0.38, 0.36, 0.50 | 0.47, 0.41, 0.62 | 0.15, 0.14, 0.16 | 0.27, 0.25, 0.25 |
| | HTTP | 0.95, 0.85, 0.91 | 1.16, 0.98, 1.16 | 0.20, 0.20, 0.20 | 0.27, 0.25, 0.32 |
| | TypeScript | 0.71, 0.62, 0.59 | 0.62, 0.75, 0.80 | 0.24, 0.20, 0.19 | 0.26, 0.32, 0.28 |
| Update a row | Rust | 1.10, 1.01, 1.07 | 1.02, 1.06, 1.15 | 0.093, 0.093, 0.089 | 0.110, 0.087, 0.111 |
| | HTTP | 1.20, 1.07, 1.17 | 1.57, 1.18, 1.40 | 0.18, 0.18, 0.18 | 0.20, 0.19, 0.19 |
| | TypeScript | 1.27, 1.21, 1.20 | 1.34, 1.35, 1.45 | 0.24, 0.22, 0.22 | 0.25, 0.21, 0.29 |

A lone write was suspected of having slowed from 2.2 ms to as much as 2.9. Through the Rust client it has not. It is about 0.15 ms slower with JSON and 0.2 ms over HTTP.
The other losses are idle CPU, 20 µs on a lone read, sixteen concurrent counts, the write p99 on two cores, and the memory of a small node. None was profiled.

## Single runs at `98fc7c9`

The host withheld 49, 25 and 44 s of CPU time in three rounds of 400, 316 and 404 s. No call failed. [Performance](../docs/reference/performance.md) has the
arguments, and the figures of `fan-out`.

| `failover` | Late seconds of each fault | Write stalls, ms | Client moves | Mass resume, s |
|---|--:|--:|--:|--:|
| Gateways, kills | 0, 0, 0, 0, 0.219 | 17, 12, 20, 16, 14 | 0 | 1.29 |
| Gateways, pauses of 3 s | 0.022, 0.019, 0.025, 0.026, 0.263 | 110, 107, 108, 107, 111 | 0 | 1.37 |
| Clients on the nodes, kills | 0.009, 0.052, 0.077, 0.062, 0.084 | 15, 20, 13, 15, 14 | 13,300 | 1.21 |
| Clients on the nodes, pauses of 5 s | 0.59, 0.72, 0.43, 0.45, 0.37 | 108, 104, 110, 107, 104 | 36,600 | 1.05 |

The mass disconnection falls within the fifth fault's 10 s. That fault's stall was like the others', so its extra 0.22 to 0.24 late seconds with gateways are
probably what the 40,000 reconnections cost the other clients. No run separated the two. The moves of clients on the nodes were not attributed to single faults.
An earlier pair of runs with clients on the nodes cost 0.007, 0.035 and 0.053 late seconds for three kills, and 0.61 and 0.68 for two pauses.

| Command | Result |
|---|---|
| `peak --restart --duration-s 30`, 60 million rows | Write p50 2.98 ms and p99 11.3 ms, two checkpoints, 11.36 GB, and a restart in 7.5 s. The first release's one run of 60 s had a p99 of 7.1 ms, 10.6 GB and 28 s. The worse p99 is unexplained. |
| `max-writes`, 200,000 connections | 45,640 writes/s at a p50 of 12.3 ms and a p99 of 20.1 ms, on 13.7 server cores. |
| `max-writes`, 15,000 connections | 39,430 writes/s at 10.7 and 16.4 ms, on 8.4 server cores. The first release had [39,500 to 47,300](full-size.md#against-the-baseline) with the same arguments, but its own generator and search. |
| `timer-burst` | The last task ran after 4.65 s. The burst's write p99 was 90 ms, and the send lag's 7.7 ms. |
| `interference`, 7 s for each kind | Write p99 of 11.5 ms (`slow`), 24 (`endless`), 16 (`large_writes`), 41 (`large_records`) and 467 (`slow_contended`, of which 3 calls committed). |
| `fan-out` | The late share was 0.11% with TLS, 0.009% over Server-Sent Events, and at most 0.0001% otherwise. |

`max-writes` shows no gain with 15,000 connections, and most cores were idle. Its median latency is already half of the limit for the p99. The 6 ms batches
that start under a backlog may be the cause, but no run tested that.

| With 15,000 connections | `baseline` (`b2359929d219`) | `98fc7c9` |
|---|--:|--:|
| `peak`: write p50, p99, ms | 2.85, 14.9 | 2.56, 4.17 |
| Server cores | 15.0 | 7.4 |
| Largest node, GB | 1.21 | 1.14 |
| `max-writes`, writes/s | 7,825 | 39,430 |

## Earlier runs

`4f74857` and `fef6c28` ran alternately, each with its own generator. `transfer --duration-s 10` rose from 139,000 to 147,000 a second to 179,000 to 194,000 (uniform), and from
72,000 to 76,000 to 91,000 to 93,000 (Zipf). With 15,000 connections and 500,000 rows, `peak` took 7.4 to 8.0 cores before and 7.6 to 8.2 after, and the write stall of a kill grew from
53 to 61 ms to 75 to 79 ms. That was before the [fast notice of a kill](failover-timeline.md).

One run of `capacity --multiple 8 --rows 2000000 --duration-s 40`, shortly before `28b94c3`, had no failed call and a late share of 10%. In the run of `rolling-restart`, the slowest
delivery took 94 ms, the write p99 was 5.8 ms, a gateway's drain and start took 9 to 11 s, and the last two gateways ended 22% and 36% below the mean connections.

## Not run

`max-writes` did not run alternately against `4f74857`, or beside Valkey. `catch-up`, `locations`, a silent cut of the network, ten minutes of `capacity`, and 30 minutes
without a fault did not run either. Only `peak` ran with 60 million rows.

The plots of [`max-writes`](../docs/images/latency-against-load.svg) and of [a failover](../docs/images/latency-through-failover.svg) show the first release.

## Restarts at 60 million rows

`rolling-restart --duration-s 360` at `d8ddf58` restarted five nodes and 18 gateways. No call failed, the late share was 0.051%, and write p99 was 19 ms. The audit still ran
beside its first seconds. The last gateway had 45% of the mean connections 35 s after its restart. With 2 million rows, an earlier run of 260 s had no late delivery.

## Backup at 60 million rows

At `d8ddf58`, a backup during `peak` took 48 s and its restore 97 s, with the same hash. The first release took 60 and 52 s. Why the restore is slower was not examined.

Write p99 was 17 ms before that backup began, and 19 ms in the rolling restart. Both ran on an ordinary virtual machine, where the 11.3 ms above had steady CPU. The first
release had 7.1 ms. The cause of that rise at full size is not known. The log's direct writes share one disk with five nodes' checkpoints, which is the first thing to test.
