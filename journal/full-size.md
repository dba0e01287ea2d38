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
