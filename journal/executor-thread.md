# What limits the executor's thread

## Problem

`transfer`, `forum`, `timer-burst` and `national` [miss their targets](third-design-results.md), and hot keys more than halve the rate of transfers. **All four are still missed.**

The figures below are from a 32-core Xeon virtual machine at 2.1 GHz, with a load average of 14 to 68 from other work. Clusters had three nodes unless stated, and the benchmark ran at a raised priority.
One binary's rate varied up to twofold with that load, so only alternating runs compare. No run whose violations were read had one.

## Why hot keys are slower

| `transfer`, 211b4730 | Thousands a second | Executor busy | Speculators, cores | Executor, µs per call |
|---|--:|--:|--:|--:|
| Uniform | 362 | 98% | 2.6 | 2.7 |
| Zipf | 123 | 100% | 0.03 | 8.1 |

The guess was that failed speculations waste the executor's time. They do not: speculation backs off, and the Zipf rate *is* that of serial compiled execution. A serial run costs three times the mean turn with speculation.
Its profile is flat. The instruction loop has 8%, `memmove` 7%, reads of the trees 6%, and no other function over 3%. The target of 600,000 a second allows 1.7 µs.

More speculation cannot close that. By calculation, with 1,600 records between a speculation's version and its turn, both keys are unchanged for 20% of Zipf transfers. With 200 records it is 38%.

Neither can [direct execution](direct-execution.md), which was again not built. The overlay's own functions take 6% of a serial transfer, and under 3% of a write of `national`, without their calls of `memmove` and `memcmp`.

## `national` and `max-writes`

The 9 to 11 µs of a write are the cost of a serial run, which most calls get while under 1.5 ms of work is queued. Under a backlog the workers take over, so that figure is not the limit of the rate.

| `national --link-load --tasks 200000 --nodes 3` | Writes a second | Executor busy | Speculators, cores |
|---|--:|--:|--:|
| 211b4730, `--scale 0.2 --multiple 3 --rows 1000000 --duration-s 14` | 87,000 | 69 to 87% | 0.4 to 0.6 |
| b051396d, `--scale 0.1 --multiple 10 --rows 600000 --duration-s 10`, two runs | 120,000 and 122,000 of 145,000 | 58 to 71% | 1.0 to 1.3 |

The shares omit the leader's death. In the second row the machine was saturated, and over 200,000 writes failed in each run, so the executor's own limit remains unmeasured. An eighth of that lead gave 108,000 in one run.
One run of `max-writes --writes-per-s 150000 --rows 1000000 --tasks 200000 --connections 15000 --duration-s 6`, with five nodes, reached 75,000 a second with 321,675 failed writes, and missed its target.

## Changes

`curlew-bench transfer --duration-s 4 --nodes 3`, alternately, in thousands a second, built without LTO:

| | Uniform | Zipf |
|---|---|---|
| 8e6b35f7 | 350, 390, 367 | 128, 144, 140 |
| A borrowed origin, and no atomic count of the catalog (062b8958) | 405, 403, 365 | 137, 148, 151 |
| Also prefetching, results that workers allocate, and pending keys compared by words (b051396d) | 371, 362, 448 | 146, 141, 140 |

The builds also differ by the commits between them, and the ranges overlap.

- **The first change** removes two allocations and four atomic operations on the catalog from each call. The origin had 5% of the executor's profile, and the medians rose by 10% and 6%.
- **The second shows no gain in the rate.** In one profile each, queueing a call fell from 2.7% to 1.2%, `pop_item` from 3.8% to 2.6%, `pop_entry` from 2.0% to 1.3%, and `memcmp` from 2.5% to 1.4%. In `forum`, `memcmp` fell from 4.2% to 1.9%,
  and the map's own search took half of that back. Its parts were not measured by themselves. `slab::Slab` reads a slot's tag before it returns the address, so the earlier prefetch of an entry was itself the cache miss.

## Tried and not kept

**Fat LTO with one codegen unit** gained 13 to 19% on hot keys over no LTO. 211b4730, alternately, on a busier machine:

| Thousands of transfers a second | Uniform | Zipf |
|---|---|---|
| Incremental, without LTO | 215, 209, 232 | 106, 108, 115 |
| `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` | 223, 251, 236 | 121, 128, 131 |

That build took 21 minutes with six jobs, and 38 minutes of CPU time, which every `cargo install` would pay. It suits prebuilt binaries, but no test suite has run on it. Releases already use thin LTO, which was not compared and may give most of that gain.

**A deeper pipeline for tasks** only delays calls. `timer-burst --rows 1000000 --tasks 400000 --connections 10000 --calls-per-s 5000 --duration-s 21 --nodes 3`, with runs that started 8 s apart:

| Pending records before tasks wait | Last task, s late | Calls' p99, ms |
|---|---|---|
| 2,048, or 512 once the applier is 2 ms behind | 4.7, 5.1, 4.8 | 154, 217, 231 |
| Three times each of those | 4.7, 4.8, 4.0 | 444, 210, 614 |

The executor does not limit a burst: it is 20 to 58% busy. The leader's applier and its helpers together use up to 0.8 cores, and its embedded gateway up to 1.0. Which of those is the limit was not established.

## A lone call

`transfer --rows 1000 --connections 1 --in-flight 1 --duration-s 2`, five nodes, alternately. Medians in ms:

| Data directory | 46df65c | 211b4730 |
|---|---|---|
| A disk that builds also used | 2.24, 2.27, 1.90 | 2.88, 2.65, 2.55 |
| The same, later, for 4 s | 2.87 | 1.72 |
| Memory | 1.08, 0.59, 0.61 | 0.98, 0.65, 0.68 |

The later disk pair had fewer wake-ups for each call in 211b4730. The two quieter pairs in memory differ by 65 µs, or 11%. That suggested a regression, but [an idle machine shows none](last-tuning.md#regressions).

## Next steps

1. Profile-guided optimization for prebuilt binaries. The flat profile and the gain from LTO suggest that fetching instructions is the limit. No hardware counters were read.
2. Prefetch the rows of queued calls, by learning which arguments are keys. That addresses about 10% of a serial transfer.
3. Write events and results in their packed form at once. Encoding, checking and packing them takes about 12% of a write of `national`.
