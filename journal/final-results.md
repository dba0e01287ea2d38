# The measurements of release 0.4.0

[The performance page](../docs/reference/performance.md) has the ranges and the commands. This entry has the commits and the single runs, in order.
A 32-core AMD EPYC virtual machine ran 46df65c and the new commit alternately, each with its own generator and a copy of `scripts/measure_targets.py`. No run had a violation.
*Withheld* is how long the virtual CPUs waited for the host during a whole round of cases. The host was often busy, and no round was repeated or left out.

## Throughput and peak

| | 46df65c | 89ef910d |
|---|---|---|
| Withheld, s | 6, 42, 69 | 434, 97, 21 |
| `transfer`, uniform, thousands a second | 241, 246, 237 | 356, 374, 368 |
| Zipf | 128, 103, 121 | 208, 189, 202 |
| `forum`, uniform | 72, 77, 78 | 118, 136, 131 |
| Zipf | 48, 50, 50 | 69, 72, 84 |
| `forum-no-compile`, uniform | | 89, 95, 119 |
| Zipf | | 56, 46, 63 |
| `max-writes` | 45.6, 55.8, 37.6 | 0, 78.6, 78.5 |
| `peak`, cores of the servers | 10.8, 11.3, 11.4 | 8.9, 8.5, 8.4 |
| Write p99, ms | 5.1, 5.4, 6.3 | 8.6, 7.6, 7.6 |
| Restart, s | 0.79, 0.93, 0.62 | 0.86, 1.57, 1.59 |
| `national`, late share | | 9.9%, 0.001%, 0 |
| Delivery p99, ms | | 276, 42, 34 |
| Failed writes | | 35, 6, 6 |

`capacity-8` ran in the first round, `capacity-10` in the second and `link-load-2` in the third. `link-load-1` followed `capacity-8`, and reached the round's time limit without a result.
At twice its rate, `national --link-load` answered fewer writes than [it carries at the plain rate](executor-core.md), and 2.8 million reads failed. So a machine on which the generator takes the nodes' cores still collapses.

The slower restart after `peak` was found only here, and was not profiled. Idle nodes restart as fast as before.

## Light loads

| | 46df65c | 35d63414 |
|---|---|---|
| Withheld, s | 215, 19, 10 | 302, 192, 26 |
| A lone write over WebSocket, the median node, ms | 1.91, 1.35, 1.21 | 1.69, 0.98, 1.85 |
| A lone read over WebSocket | 0.168, 0.168, 0.159 | 0.211, 0.174, 0.210 |
| A lone write over HTTP | 1.90, 1.84, 1.54 | 2.07, 1.77, 2.09 |
| A lone read over HTTP | 0.99, 0.89, 0.68 | 1.03, 0.99, 1.16 |
| Idle cores | 0.243, 0.224, 0.226 | 0.339, 0.228, 0.363 |
| `fan-out`, cores | 1.73, 1.74, 1.60 | 1.87, 1.83, 1.97 |
| `failover`, late share | 0.83%, 0.19%, 0.18% | 0.25%, 0.24%, 0.009% |
| `two-cores`, write p99, ms | 7.3, 36.4, 18.8 | 9.0, 7.3, 4.0 |
| Read p99, ms | 2.6, 5.2, 4.3 | 3.9, 2.8, 1.2 |

`interference` and `hot-room` ran in the first round, `bulk-data` and `live-queries` in the second, and `timer-burst` in the third. The host withheld more from the new commit in every round.
[An earlier, quieter comparison](last-tuning.md#regressions) had equal lone calls, and a faster backup and fan-out. So those differences here may be the host's, which was not established.

## Runs of earlier commits

These are single runs at c97b9724, on the same kind of machine. Those marked with an asterisk had one codegen unit for the executor's crates.

| Case | Result | Withheld, s |
|---|---|--:|
| `hot-room`* | Hot room p99 216 ms, write p99 22.5 ms | 60 |
| `timer-burst`*, with 2 million rows and 21 s | The last task after 3.6 s, write p99 82 ms | 4 |
| `national` | Carried, with no late delivery | 7 |
| `capacity-10`* | 86% late | 5 |
| `forum-no-compile` | 127,000 uniform and 75,000 Zipf | 2 |

At c7535137, [three runs of `hot-room`](gateway-limits.md) had a p99 of 105 to 112 ms. Whether the later runs show a regression or only the host is unknown.
One run of `valkey` on a busy Xeon held 10,780 writes a second. It did not run beside Curlew, so it is no comparison.

The tables of [feature timing](../docs/reference/feature-timing.md) are those of 89ef910d, and the slow machines' is that of cfa5971c.
