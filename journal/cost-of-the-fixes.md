# What the correctness fixes cost

a382b02 and d4a16f2 ran alternately, three times each, in release builds on one otherwise idle 32-core AMD EPYC virtual machine. Each run was

```sh
curlew-bench peak --rows 2000000 --duration-s 15
curlew-bench failover --rows 1000000 --tasks 400000 --connections 15000 --kills 3 --duration-s 24
```

No run had a violation or a failed call. The host took CPU from the third pair (310 s and 1,011 s of waiting for a core, against 2 to 5 s), so its figures are in parentheses.

| | a382b02 | d4a16f2 |
|---|--:|--:|
| `peak`, write p50, ms | 2.96, 2.94, (2.84) | 2.95, 2.79, (32.7) |
| `peak`, write p99, ms | 6.3, 5.5, (5.2) | 5.5, 5.3, (94) |
| `peak`, read p99, ms | 2.3, 2.1, (2.0) | 2.1, 2.0, (74) |
| `peak`, server cores | 11.1, 11.0, (10.7) | 11.2, 10.5, (11.2) |
| `failover`, write p99, ms | 14.1, 15.1, (105) | 12.1, 11.4, (94) |
| `failover`, longest write stall, ms | 19, 15, (44) | 15, 15, (54) |
| `failover`, late share | 0.063%, 0.098%, (0.88%) | 0.053%, 0.050%, (0.92%) |

The two undisturbed pairs show no cost on the main job. Not measured: 60 million rows, where each checkpoint now reads the files that it shares; hot rooms, whose write
threads lost their low priority; and bursts of tasks.

## The later fixes

The same commands ran on the same kind of machine, again alternately and three times each. No run had a violation.

| `failover` | a382b02 | 044acf9 |
|---|--:|--:|
| Write p99, ms | 14.1, 11.9, 12.2 | 11.3, 11.6, 12.9 |
| Read p99, ms | 11.2, 7.9, 7.1 | 7.2, 5.5, 8.0 |
| Late share | 0.19%, 0.053%, 0.064% | 0.069%, 0.030%, 0.058% |

| `peak` | a382b02 | 9f16164 |
|---|--:|--:|
| Write p99, ms | 17.5, 30.3, 13.8 | 22.1, 22.7, 20.8 |
| Read p99, ms | 10.3, 21.4, 7.1 | 14.0, 14.6, 12.7 |
| Server cores | 12.3, 12.2, 12.1 | 12.7, 12.5, 12.6 |

The host took CPU from all six runs of `peak` (190 to 310 s of waiting for a core), so their latencies are several times those above, and neither show nor rule out a cost.
The servers used about 3% more CPU in each pair.

## The last fixes

The same commands ran once more in the same way. No run had a violation or a failed call, and the host took under 5 s from each.

| | a382b02 | 105d613 |
|---|--:|--:|
| `peak`, write p50, ms | 2.88, 2.74, 2.70 | 2.85, 2.84, 2.72 |
| `peak`, write p99, ms | 8.9, 5.1, 5.0 | 5.3, 5.4, 5.1 |
| `peak`, read p99, ms | 2.3, 2.0, 2.0 | 2.1, 2.0, 2.0 |
| `peak`, server cores | 10.7, 10.3, 10.1 | 10.7, 10.6, 10.2 |
| `failover`, write p99, ms | 12.7, 11.2, 12.3 | 12.3, 12.7, 11.7 |
| `failover`, longest write stall, ms | 16, 16, 15 | 14, 15, 13 |
| `failover`, late share | 0.076%, 0.063%, 0.061% | 0.063%, 0.073%, 0.047% |

The pairs show no cost in latency, and 0 to 3% more CPU in `peak`. Three earlier pairs with d73d10a also had no violation, but a wrong filter discarded their figures.

## Availability and formats

Other costs, from single runs on a busy machine or from the design:

| Fix | Cost |
|---|---|
| Times in order (K10) | A slow call that reads the time takes about a quarter longer, and sometimes runs twice. |
| Reservations (K22) | At a round trip of 50 ms, contended slow calls committed 95 times, against 224. |
| Last permitted events (K12) | Up to 8 MiB and one old bundle on each node. |
| Deploys that change tasks (K23) | Tasks take twice their memory until the deploy ends. |
| Default data limit (K25) | 5.9 GiB in place of 8.8 on 16 GiB, and 15.3 in place of 19.5 on 32. |
| Internal records wait for a lease | After an outage with a silent member, expiry waits for the first write, and `curlew verify` fails until then. |
| No handover while appends are in transit | A new leader with bad links waits out its append deadline: 90 s for a record of 5 MB. |
| Access checks are shared by caller | Under saturation, a subject with many memberships gets its events 6 to 7 times later. |
| Waiting for a full Rust subscription | The client's replies can wait 200 ms in each second. |
| Formats | Batch version 5, hard state versions 2 and 3, checkpoint metadata version 2, cursors that name a branch, and new peer and link protocols. |

Each `bug-*.md` names its own costs in availability and format.

## Release 0.5.0

5aa3838 and 7f83aa03 ran alternately, three times each, in release builds on one otherwise idle 32-core AMD EPYC virtual machine. No run had a violation or
a failed call. Each run was

```sh
curlew-bench peak --rows 2000000 --duration-s 12
curlew-bench failover --rows 1000000 --tasks 400000 --connections 15000 --kills 3 --duration-s 24
curlew-bench transfer --duration-s 6
curlew-bench hot-room --rows 700000 --duration-s 6
```

| | 5aa3838 | 7f83aa03 |
|---|--:|--:|
| `peak`, write p50, ms | 4.67, 4.39, 4.40 | 4.12, 4.26, 4.35 |
| `peak`, write p99, ms | 10.3, 7.6, 7.7 | 7.3, 7.5, 7.7 |
| `peak`, server cores | 9.1, 8.6, 8.6 | 7.9, 8.4, 8.6 |
| `failover`, write p99, ms | 15.0, 13.9, 14.0 | 12.4, 18.6, 12.6 |
| `failover`, longest write stall, ms | 14, 16, 14 | 18, 72, 14 |
| `transfer`, uniform, thousand writes a second | 410, 387, 388 | 386, 375, 385 |
| `transfer`, Zipf, thousand writes a second | 248, 231, 258 | 221, 221, 219 |
| `hot-room`, delivery p99, ms | 116, 113, 113 | 109, 110, 114 |
| `hot-room`, write p99, ms | 12.2, 10.4, 11.2 | 11.3, 10.1, 8.6 |

`peak` and `hot-room` show no cost. `transfer` on hot keys is 11% slower by the medians, and the ranges do not overlap. The uniform case is 1 to 6% slower. The
cause was not profiled. One failover of the nine stalled writes for 72 ms, which was not examined.

Not measured: large TLS output, which takes four times the system calls; keyed HTTP calls, whose fingerprints take about seven tree writes in place of two; and
the archive, which now reads every file back. The changelog lists each cost in availability, and each file in [bugs/](bugs) has its own.

### The later fixes of 0.5.0

The same four commands ran with 5aa3838 and c6e60389. No run had a violation or a failed call. The host was busy: the three runs of 5aa3838 waited 201, 127 and
31 s for a core, and those of c6e60389 82, 388 and 234 s.

| | 5aa3838 | c6e60389 |
|---|--:|--:|
| `peak`, write p50, ms | 4.15, 4.60, 4.48 | 4.55, 11.5, 7.04 |
| `peak`, write p99, ms | 7.5, 9.2, 8.1 | 14.7, 43.2, 18.0 |
| `peak`, server cores | 8.1, 8.9, 8.8 | 9.0, 11.5, 10.6 |
| `failover`, write p99, ms | 11.4, 14.9, 11.7 | 20.7, 27.5, 17.5 |
| `failover`, longest write stall, ms | 14, 13, 17 | 26, 34, 16 |
| `transfer`, uniform, thousand writes a second | 362, 404, 391 | 371, 371, 343 |
| `transfer`, Zipf, thousand writes a second | 190, 229, 208 | 221, 203, 184 |
| `hot-room`, delivery p99, ms | 541, 501, 177 | 176, 245, 343 |
| `hot-room`, write p99, ms | 144, 85, 22 | 19, 21, 38 |

`peak` and `failover` looked slower, so they ran again with d41d2ac2, on a host that took at most 16 s from a run. `peak` lasted 10 s, and `failover` 8 s with one kill.

| | 5aa3838 | d41d2ac2 |
|---|--:|--:|
| `peak`, write p50, ms | 4.46, 4.46, 4.24 | 4.58, 4.46, 4.04 |
| `peak`, write p99, ms | 8.2, 7.8, 7.6 | 8.1, 7.7, 7.2 |
| `peak`, server cores | 8.8, 8.9, 8.3 | 9.0, 8.8, 7.9 |
| `failover`, write p99, ms | 18.5, 17.6, 16.2 | 17.2, 16.9, 19.4 |
| `failover`, longest write stall, ms | 12, 13, 16 | 16, 16, 11 |
| `failover`, server cores | 8.9, 8.8, 8.3 | 9.1, 8.8, 8.6 |

These pairs show no cost in latency, and up to 3% more CPU in `failover`. The busy host's runs of `transfer` and `hot-room` neither show nor rule out one. Not measured:
gateways with a gateway credential, which now need a permit for each room, and actions.

### The last fixes of 0.5.0

Five nodes and two gateways went from 5aa3838 to 9f270011, back and forward again, and finalized, with no violation, failed call or gap. The longest write stall was 87 ms. It was one run:

```sh
curlew-bench rolling-restart --curlew-binary OLD --next-binary NEW --rows 50000 --tasks 5000 --connections 500 --calls-per-s 1000 --gateways 2 --duration-s 150
```

[The loss of a zone](bugs/zone-loss-does-not-settle.md#what-remains) still settles, but had more late deliveries.

5aa3838 and 8d225695 ran alternately, three times each, with no violation or failed call. `peak` lasted 10 s, and `failover` 14 s with two kills. A figure is in parentheses
if the host withheld over 30 s of CPU from its run.

| | 5aa3838 | 8d225695 |
|---|--:|--:|
| `peak`, write p50, ms | (4.30), (13.5), 4.10 | (5.03), 4.23, 4.34 |
| `peak`, write p99, ms | (8.7), (40.6), 7.1 | (11.7), 7.4, 7.7 |
| `peak`, server cores | (8.3), (12.0), 7.7 | (9.7), 8.3, 8.5 |
| `failover`, write p99, ms | (20.7), (17.4), 15.0 | (25.8), 14.9, 15.4 |
| `failover`, longest write stall, ms | (19), (17), 15 | (35), 14, 18 |
| `transfer`, uniform, thousand writes a second | (384), (394), 392 | (312), 395, 380 |
| `transfer`, Zipf, thousand writes a second | (238), (250), 248 | (172), 236, 221 |

`transfer` on hot keys is again 11% slower by the medians, and has not been profiled. Against the one undisturbed run of 5aa3838, `peak` has 3 to 8% more latency and 8 to 11% more CPU.

### The final comparison of 0.5.0

5aa3838 ran alternately with beb4f55b, and for `hot-room` with ccb1f7b7, three times each on 32 cores. The host withheld at most 27 s of CPU from a run. No run had a violation or a failed call.

```sh
curlew-bench peak --rows 2000000 --duration-s 10
curlew-bench failover --rows 1000000 --tasks 400000 --connections 15000 --kills 2 --duration-s 14
curlew-bench transfer --duration-s 6
curlew-bench hot-room --rows 700000 --duration-s 6
```

| | 5aa3838 | 0.5.0 |
|---|--:|--:|
| `peak`, write p50, ms | 4.28, 4.37, 4.38 | 4.58, 4.40, 4.29 |
| `peak`, write p99, ms | 8.1, 9.6, 7.8 | 8.8, 7.8, 7.7 |
| `peak`, server cores | 8.3, 8.6, 8.6 | 9.1, 8.8, 8.4 |
| `failover`, write p50, ms | 2.54, 2.58, 2.59 | 2.73, 2.77, 2.72 |
| `failover`, write p99, ms | 14.1, 15.1, 17.4 | 16.1, 17.9, 18.2 |
| `failover`, longest write stall, ms | 13, 16, 17 | 14, 16, 16 |
| `failover`, server cores | 7.8, 7.8, 8.0 | 8.3, 8.4, 8.5 |
| `transfer`, both halves, thousand writes a second | 302, 293, 303 | 282, 290, 299 |
| `hot-room`, delivery p99, ms | 114, 111, 123 | 111, 134, 107 |
| `hot-room`, write p99, ms | 14.3, 13.2, 14.4 | 13.4, 14.3, 12.6 |

Only the median latency and the CPU time of `failover` lie wholly outside the range of 5aa3838. No cost was profiled.

The upgrade above ran once more, from 5aa3838 to ccb1f7b7, with no violation, failed call or gap. Its longest write stall was 89 ms.
