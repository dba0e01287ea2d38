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
