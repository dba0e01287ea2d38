# The baseline

Later versions are measured against the tag `baseline`, commit `b2359929d219`. It is the first version that runs
the main job on five nodes: state in `imbl` maps, one thread for each state machine, and no tuning.

All runs used one otherwise idle 32-core AMD EPYC virtual machine, five node processes with fsync, a release build,
and these arguments, with three runs of each profile:

```sh
curlew-bench PROFILE --rows 1000000 --tasks 400000 --connections 15000 --json
```

That is 25,000 calls a second, a fifth of them writes. No run had a violation, a failed call, a gap or a saturated
generator.

| `failover --kills 5 --duration-s 60` | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Writes/s | 5,098 | 5,097 | 5,096 |
| Reads/s | 20,424 | 20,426 | 20,427 |
| Write stall after `kill -9`, median of five, ms | 75 | 76 | 68 |
| The same, worst, ms | 115 | 88 | 81 |
| Late share | 0.205% | 0.119% | 0.085% |
| Late share on surviving connections | 0.087% | 0.045% | 0.023% |
| Write p99, ms | 42.3 | 30.8 | 35.9 |
| Restart until caught up, worst, s | 8.4 | 5.0 | 7.9 |
| Largest node, GB | 1.42 | 1.41 | 1.39 |

| `peak --duration-s 20` | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Late share | 0 | 0 | 0 |
| Write p50, ms | 2.74 | 2.58 | 2.74 |
| Write p99, ms | 16.6 | 14.5 | 18.1 |
| Delivery p99, ms | 16.4 | 14.2 | 17.5 |
| Read p50, ms | 0.58 | 0.56 | 0.58 |
| Read p99, ms | 1.85 | 1.61 | 1.82 |
| Task lateness p99, ms | 1 | 1 | 1 |
| Server cores | 14.9 | 14.5 | 14.7 |

| `max-writes --duration-s 40` | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Best step with write p99 within 25 ms, writes/s | 6,212 | 7,607 | 7,609 |
| Highest rate that was answered at all, at a p99 above 3 s | 23,406 | 23,367 | 23,422 |

## What the figures say

- The write and read p99 miss their targets of 5 ms and 1 ms, at a sixtieth of the full rows.
- 14.7 cores for 25,000 calls a second is 590 µs of CPU for each call, while a procedure takes 3 to 20 µs. The cost
  is in the hand-offs between threads, not in the work.
- Applying a record to `imbl` takes 56 to 79 µs, which caps the write rate.

## A wrong turn

The first four attempts ran while the machine had 100 to 200 runnable threads. They had no violation, but late
shares above 90%, and one did not hold the rate. The generator flagged itself as saturated each time, and those
figures were discarded.
