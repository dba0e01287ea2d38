# A core for the executor, and `national` on its nodes

## Problem

`national --link-load` [was not carried](third-design-results.md) at 145,000 writes and 155,000 reads a second, and a tenth of its reads failed. The target is twice that rate. **That target is still missed.**

| Name | Machine | Arguments of `curlew-bench national --link-load` |
|---|---|---|
| Five nodes | A 32-core AMD EPYC virtual machine that ran nothing else. Its host had other tenants. | `--scale 0.5 --multiple 2 --rows 3000000 --tasks 600000 --duration-s 10` |
| Three nodes | A 32-core Xeon virtual machine with a load average of 25 to 45 from builds and tests. The benchmark had a raised priority, no LTO, and its data in memory. | `--scale 0.1 --multiple 11 --rows 500000 --tasks 100000 --duration-s 8 --nodes 3`, which is 159,500 writes a second |

No run had a violation.

## Why reads failed

The error was `overloaded`, from the gateways' [credits](credits.md): queries had waited over 20 ms for a worker, for over a second. The leader's death is not the cause. Reads were refused before it too, and only in runs whose threads lacked cores.

One design fault made that worse. Once a query had waited 10 ms, the queue changed to fair order and stopped giving out [batches](query-path.md). The backlog also woke all 16 workers, so each took the queue's lock for every query.
In such periods a query took 30 to 100 µs of elapsed time, against 10. Since 5fe0cf23 a batch takes jobs of any link in the fair order, as many as run in 0.25 ms on average, and they are charged when it is drained.

**The fix's own gain was not isolated.** In a comparison of five nodes, the host withheld 217 to 363 s of CPU time in five runs of six. Both commits then refused reads, and a query took up to 100 µs in both, so that time does not prove contention for the lock.

## The executor waited for its core

At these rates the executor's thread is always runnable, but it ran only about 77% of the time, also on [8-core nodes](national-fleet.md) with two idle cores. In a trace of one second, speculation workers preempted it 250 times and the driver 221 times. It wakes both itself.

| Option | Result |
|---|---|
| `nice` 10 or `SCHED_BATCH` for the workers | No gain on the 8-core nodes. |
| A higher priority for the executor | Not built. It needs a privilege, and the woken thread would still wait on the same core. |
| The other threads avoid the core on which the executor last ran, and the executor stays free | Not built. After each sleep it may wake on another core. |
| **While it is busy, the executor is bound to one core, and the other threads to the rest** (cfbf3c3d) | Chosen. |

A thread samples the executor's `schedstat` ten times a second. If another process uses the reserved core, the reservation ends for 0.5 s. A node with under six cores reserves none, and a thread whose affinity an operator has set is left alone.
On an oversubscribed machine the reservation starts and ends repeatedly. Its cost there was not measured.

| Three nodes, in alternating runs | Without | With |
|---|---|---|
| The executor's wait for a core | 23%, 9%, 19% | 10%, 4%, 2%, 1%, 2% |
| Its context switches a second | 559, 392, 504 | 116, 88, 109, 60, 86 |
| Write p50, ms | 16.7, 7.8, 10.5 | 14.4, 13.3, 9.3, 9.2, 8.8 |

All eight runs passed the short run's criteria. The last three with the reservation include the next change. The first without it ran between the first two with it, on a busier machine than the later runs.

## Searching sessions together

The thread that reads a link searches each mutation's session, which took 15% of it on the 8-core nodes. 8d6136f5 overlaps the cache misses of a batch's searches.
With three nodes, and so only 50,000 sessions, those threads went from 0.57 and 0.58 cores to 0.55, 0.56 and 0.55. That is within the noise, and more sessions were not compared.
The change was undone, because [a crash in it named no call](bugs/crash-repeated-on-next-node.md#the-search-for-a-calls-outcome).

## Results with five nodes

The commits ran alternately, and also differ by unrelated changes.

| | 4e73db8c | b5e2bcc2 |
|---|---|---|
| CPU time that the host withheld, s | 34, 3.5, 1.3 | 22, 0.8, 3.8 |
| Carried | No, yes, yes | No, yes, no |
| Late share | 53%, 0, 0 | 3.9%, 0, 0.11% |
| Late seconds of the kill | 1.6, 0, 0 | 0.0001, 0, 0 |
| Failed reads | 16,545, 0, 0 | 0, 0, 0 |
| Failed writes | 160,921, 17, 13 | 30, 13, 13 |
| Write p50, ms | 71, 12.5, 11.8 | 14.3, 11.1, 12.3 |
| Write p99, ms | Failed, 40, 37 | 67, 24, 37 |
| Wait for the executor before the kill, ms | 24.7, 2.6, 2.4 | 2.4, 1.5, 1.7 |

So on a quiet host the old commit carries this rate too, and the earlier failures were probably those of a busy one. The new commit refused no call under a similar disturbance, in one run. **Neither passed three times in a row.**

Both misses of b5e2bcc2 came before the kill, with late reads although no query waited on a node. Only those two runs had uneven queries afterwards, such as 69,000, 17,000 and 69,000 a second on three followers.
So a gateway thread had probably moved its stream, and with it the rooms of 28,000 clients. The moves were not logged.

## The few failed writes

A position has `retry: false`, so its session's next mutation does not wait for it. With a backlog of 10 ms, as after the kill, the executor takes procedures in fair order. A driver's `acceptJob` can then overtake its position, which
[gets `call_skipped`](../docs/reference/protocol.md). That was the only error of a connected caller in the five runs above without an overload: 5 to 15 in each. The other failed writes had callers that were disconnected, as vanishing phones are.

Making a call wait for its session's earlier ones in the queue would avoid that. It was not built, because an overloaded procedure would then delay the others.

## What limits the rate

With `--multiple 15` instead, three nodes got 217,500 writes a second. Two of five runs without the larger window below had at most 0.01% late before the kill, and none recovered from it. They completed 151,000 to 207,000 a second.

| Limit at 290,000 writes and 310,000 reads a second | Measured at half of that, with five nodes | Needed |
|---|--:|--:|
| The machine's 32 cores | 23: the generator 13, the followers 6.1, the leader 3.7 | 46 |
| The executor's thread | About 4.6 µs a write under a backlog, with three nodes | 3.4 µs |

So this machine cannot carry the target with this generator, whatever the nodes cost: the generator alone would take 26 cores. Its profile is flat, with 7% in copies, 8% in the allocator, and about 11% in decoding MessagePack. [A smaller client](link-load.md#what-remains) was not built.

Counters in the executor showed how each call ran, in a typical second of 190,000:

| Calls | Thousands | Executor's cost for each |
|---|--:|---|
| A worker's result was valid | 140 to 149 | About 3 µs, by subtraction |
| `acceptJob`, whose racers conflict, so that it is not offered | 24 | About 11 µs |
| The worker was late | 11 to 16 | The same |
| The window was too short to offer it | 5 to 13 | The same |
| A worker's result had a conflict | Under 1 | The same |

A quarter of the calls therefore take half of the thread. Its profile is flat: copies 11%, the fair queue 8%, the instruction loop 6%, and searches of the trees 4%. The applier did not limit these runs: it held the executor back at most 15 times a second.

## Tried and not kept

The machine's other load moved the rate by 30% between runs, so these show only that there was no large gain.

| Change | Result |
|---|---|
| A window of two or three times the length, so that fewer workers are late | Late results fell from 12% to 4% of the offered calls, but windows went stale, and both runs had half the rate. The machine was also busier in both. |
| Always offering `acceptJob`, whose one winner is the expensive call | 202,000 and 167,000 a second, against 191,000 and 207,000. |
| A backoff of speculation that starts at 1,024 calls and doubles | Once, a sample of conflicts made the executor run 32,768 positions itself. That did not recur in the comparison, which showed no gain. |
| Apply helpers from a backlog of 16 KiB, and holding the executor back only from 25 ms | One run, with no gain. |
