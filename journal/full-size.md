# Measurements at full size

Every run at 60 million rows, 400,000 tasks and 200,000 connections through 18 standalone gateways, the bad ones too. The machine
was an otherwise idle 32-core AMD EPYC virtual machine with one disk, which ran the five nodes, the gateways and the load generator.
It shares its host, and "withheld" is the CPU time for which its cores waited for the host's during the whole command.

Each command is `scripts/profile_benchmark.py -- curlew-bench ARGUMENTS --seed-cache DIR` in a release build, run once. The first of
a series seeds through procedures, and the others restore its backup. Latencies are p50 / p99 / p99.9 / maximum in ms. The threads'
cores are summed over all processes, for 3 to 15 s of the load.

## First series, at `54214c9`

No run had a violation.

| Arguments | Result | Withheld |
|---|---|--:|
| `peak --restart` | Write 2.94 / 7.06 / 13.5 / 38.4, delivery 2.94 / 7.0 / 13.4 / 38.5, read 0.67 / 1.96 / 4.54 / 32.4, task lateness 0 / 0 / 1 / 6. Late share 0, no election. Three checkpoints, the longest 25.6 s. Largest node 10.6 GB, and 3.0 KB of gateway memory a connection. Restart 28.0 s. | 17 s |
| `max-writes --duration-s 40` | 27,806 writes/s at 5.33 / 14.3 / 19 / 22.9. Largest node 9.8 GB. | 140 s |
| `timer-burst` | Task lateness 4,649 / 9,765 / 9,863 / 9,871. Write 3.45 / 239 / 548 / 1,166, read 0.89 / 45.6 / 115 / 218. Stall 174 ms, and the killed node was back after 18.5 s. Late share 0.64, since a timeout's events count from its due time. Send lag p99 9.1 ms, so the generator was saturated. | 88 s |
| `gps --duration-s 30` | **Collapsed:** 18,144 writes/s and 46,706 reads/s. 957,489 writes and 4.55 million reads failed, and the late share was 1. Send lag p50 9.5 s. Largest node 11.4 GB. The follower was back 55 s after its start. | 5 s |
| `hot-room --duration-s 30` | 24.95 million deliveries/s. Hot room 85.8 / 381 / 524 / 836, with a late share of 0.395. Write p99 from 14.0 to 43.2 ms, and other rooms' from 14.0 to 40.2 ms. All 5,004 stalling listeners got every event. Read lag p99 296 ms. | 213 s |
| `transfer --peer valkey --duration-s 10` | Uniform 145,393/s (p99 77 ms) and Zipf 79,188/s (66 ms) on 10.1 cores. Valkey: 49,837/s (110 ms) and 48,357/s (119 ms) on 2.2 cores. | 0 s |
| `transfer --node-argument=--speculation-threads=0 --duration-s 10` | Uniform 76,060/s and Zipf 75,324/s on 8.3 cores. So speculation nearly doubles the uniform rate, and on an idle machine costs Zipf nothing. | 0 s |

Seeding took 222 s, the backup of the idle cluster 28 s (5.5 GiB), and its four restores into five nodes 47, 52, 53 and 69 s. The machine
never had less than 65 GB of memory or 45 GB of disk free.

| Cores | Idle | Generator | Gateway | Query | Net reader | Router | Executor | Speculator | Applier | Log | Checkpoint |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `peak` | 15.0 | 3.5 | 4.9 | 1.8 | 1.6 | 0.2 | 0.4 | | 1.4 | 0.7 | 0.9 |
| `max-writes`, near its best step | 9.6 | 4.7 | 5.4 | | 1.8 | 0.7 | 0.8 | 0.5 | 2.9 | 0.6 | 3.3 |
| `gps` | 1.1 | 12.2 | 11.5 | 1.3 | 0.4 | 1.3 | 0.07 | | 0.2 | 0.1 | 0.5 |
| `hot-room` | 7.0 | 7.5 | 9.4 | 1.7 | 1.4 | 0.3 | 0.4 | | 1.4 | 0.6 | 0.3 |
| `transfer`, with speculation | 17.3 | 1.8 | 2.6 | | 0.4 | 0.7 | 1.0 | 1.7 | 4.0 | 0.7 | |

The profile of `timer-burst` missed the burst, so it is left out.

### What explains the misses

- **`peak`** leaves 15 cores idle, and no thread but a checkpointer is busy for more than 38% of the time. The tail is that of the
  [hand-offs](thread-hand-offs.md), to which a standalone gateway adds two. The busiest threads waited for a core for 5 to 9% of the time.
- **`max-writes`** is far below [the roofline](roofline.md)'s 65,000. Near the best step the executor ran for 82% of the time and the
  busiest applier for 63%, about 29 and 22 µs a write. Four or more nodes were writing checkpoints at once, each for up to 39 s and at up to
  93% of a core, probably because a log of four times the threshold ends their turns. The steps were not repeatable: 20,000 a second had
  a p99 of 16.4, 29.6, 32.1 and 9.5 ms, and 28,284 had failed calls, then 78.7 and 14.3 ms. The host withheld CPU in this run.
- **`gps`** never reaches the nodes: the executor ran for 7% of the time. The generator and the gateways took 24 cores, and the busiest
  gateway thread waited for a core for half of the time. Its profile is flat, and includes `refund_shed_call`, so part of that work is
  refusals and retries. At the best measured [40 µs a call](hot-room.md), 250,000 calls a second need 10 cores in the gateways and as many in the
  generator, before 200,000 queries at 90 µs. One machine cannot run this profile, but goodput should not fall to a quarter.
- **`transfer`** saturates the executor's thread, with a flat profile (`memmove` 12%, the interpreter 4%, the fair queue 3%), and the applier runs
  for 84% of the time.
- **`hot-room`**: the busiest gateway thread ran for 23% of the time and waited for a core for 45%, although 7 cores were idle on average.

The steps of `max-writes`, in order, as writes a second: p50 / p99. A p99 of 30,015 means that over 1% of the calls failed.

```text
5000: 3.29/7.86   10000: 4.13/8.67  20000: 7.44/16.4  40000: 852/30015  28284: 60.7/30015  20000: 8.72/29.6  10000: 10.2/22.6
14142: 10.5/24.8  20000: 5.62/32.1  16818: 3.74/8.49  18340: 4.04/9.2   20000: 4.26/9.5    23784: 5.47/16.7  33636: 18.5/30015
28284: 7.96/78.7  23784: 5.41/14    25937: 5.33/13.3  28284: 5.33/14.3  33636: 8.26/46.5
```

## Second series, at `63e8a93`

No run that ended had a violation. `rolling-restart`, and `max-writes` beside Valkey, were not run at this size.

| Arguments | Result | Withheld |
|---|---|--:|
| `catch-up --duration-s 190` | **No result:** after its pause of 47 s the follower caught up without a checkpoint transfer. The log is probably kept until the leader's next checkpoint, whatever the retention, so this size needs a longer run. It was not repeated. | 14 s |
| `hot-room` | 25.07 million deliveries/s for 600 s. Hot room 73.8 / 244 / 441 / 1,597, with a late share of 0.266 (zones 0.00012). Write p99 from 9.8 to 44 ms, and other rooms' from 9.7 to 41.5 ms. After 96,880 stalls, all 5,004 stalling listeners had every event. No gap or election, and 31 checkpoints. Largest node 10.4 GB. All servers held 49.3 GB in the first minute and 53.0 GB in the last, with a slope of 362 MB a minute; TCP memory fell from 1.05 to 0.96 GB. Gateways held 6.6 KB a connection. Read lag p99 113 ms. | 117 s |
| `failover --kills 10 --duration-s 230` | Nine kills fitted. Stalls 84, 93, 81, 65, 111, 81, 76, 80 and 79 ms, and 136 ms at most in the whole run. Late share 0.48%, on surviving connections too. Write 6.28 / 65.1 / 463 / 1,177. The killed nodes were back after 13.8, 14.6, 15.8, 25.6, 27.1, 29.0, 30.3, 33.3 and 25.7 s. 40,000 clients resumed in 2.06 s, with no gap and no election but the kills'. Send lag p99 11.4 ms. | 1,101 s |
| `peak --action deploy --action-at-s 20 --duration-s 240` | The deploy took 316 s, the last 96 s without load. Write 2.95 / 5.45 / 7.35 / 14.5 before it, and 3.5 / 6.43 / 10.8 / 61.7 during it. Late share 0. Largest node 10.4 GB. | 13 s |
| `peak --action '"$CURLEW_BIN" backup DIR' --action-at-s 15 --duration-s 65` | The backup took 60 s, the last 10 s without load, and has 5.5 GiB. Write p99 from 7.3 to 23.1 ms, and a late share of 0.22% during it. `curlew restore` into five new nodes took 52 s and printed the backup's hash, `bed6552b61e5a00cc42f08c7adb0f6d6`. | 128 s |

| Cores | Idle | Generator | Gateway | Query | Net reader | Router | Executor | Applier | Log | Checkpoint |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `hot-room` | 5.4 | 8.4 | 9.8 | 1.9 | 1.3 | 0.3 | 0.4 | 1.3 | 0.6 | 0.8 |
| `failover` | 11.3 | 4.1 | 5.8 | 2.1 | 1.6 | 0.4 | 0.5 | 2.2 | 0.7 | 0.3 |
| During the deploy | 11.3 | 3.8 | 5.2 | 1.9 | 1.7 | 0.5 | 0.4 | 3.0 | 0.7 | 1.7 |
| During the backup | 11.5 | 4.1 | 5.8 | 2.1 | 1.9 | 0.4 | 0.5 | 1.7 | 0.7 | 1.2 |

- **`hot-room`** is short of cores in bursts: the busiest gateway thread waited for one for 55% of the time, and the executor for 37%.
- **Its memory** grew by 3.7 GB. The gateways held 1.6 GB in all at the end, so most of the growth is the nodes'. They started from a restore, and
  ended at 10.4 GB, below the 10.6 GB of a node that was seeded through procedures. The run does not show whether the growth ends.
- **`failover`** lost a tenth of the machine to its host, so its late share is an upper bound. It also had nine deaths in four minutes, where the
  target has one in ten. The restart time doubled as the run went on, probably because the kills interrupt checkpoints, which leaves more log to replay.
- The failover plot shows the second kill.

### Fan-out

`curlew-bench fan-out --duration-s 8`, in the same series. Each delivered 4.80 million events a second.

| Option | Cores | p99, ms | Bun's cores | Bun's p99, ms |
|---|--:|--:|--:|--:|
| `--peer bun`, three times | 1.32, 1.47, 1.50 | 90.4, 90.8, 90.8 | 1.89, 2.23, 2.06 | 87.3, 87.8, 86.3 |
| `--peer bun --tls` | 1.95 | 91.2 | 2.76 | 99.7 |
| `--peer bun --transport json` | 1.56 | 90.9 | 2.08 | 86.7 |
| `--peer bun --event-bytes 1000` | 2.69 | 91.5 | 3.09 | 128.2 |
| `--transport sse` | 1.31 | 90.7 | | |

The generator was saturated in Bun's first run. With `--events-per-s 20000`, `--listeners 200000 --rooms 200000` took 3.49 cores at a p99 of
3.9 ms and 1,305 bytes a connection, and `--listeners 1 --rooms-per-listener 1000` 1.05 cores at 2.8 ms.

### Against the baseline

The tag `baseline` and `63e8a93` ran alternately, each with its own generator, and with
`--rows 1000000 --tasks 400000 --connections 15000 --workers 8 --duration-s 15`. The steps of `max-writes` then last 0.75 s, which favours both.

| | `baseline` | `63e8a93` |
|---|--:|--:|
| `peak`: write p50, ms | 2.95, 2.59, 3.16 | 2.59, 2.66, 2.56 |
| Write p99, ms | 15.6, 7.5, 12.2 | 4.31, 4.28, 4.17 |
| Delivery p99, ms | 15.7, 7.5, 12.0 | 4.31, 4.25, 4.13 |
| Read p99, ms | 2.79, 1.67, 2.14 | 1.13, 1.18, 1.12 |
| Server cores | 14.97, 14.58, 14.64 | 8.00, 8.12, 7.86 |
| Largest node, GB | 1.21, 1.21, 1.20 | 0.86, 0.84, 0.81 |
| `max-writes`, writes/s | 9,732, 12,205, 7,771 | 39,456, 47,264, 46,288 |
| Withheld, s | 12, 7, 20 | 2, 9, 1 |

The last run had `--peer valkey`: Valkey sustained 9,675 writes a second, at a p99 of 22.8 ms on 2.25 cores.
