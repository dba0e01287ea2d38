# Running slow mutations on workers

## Problem

A mutation may run for a second, and every other mutation waited for it. Four calls a second of 400 ms nearly stopped all writes.

## Design

The executor abandons a call that passes a short limit. A speculation worker runs it on a committed version, and the call then takes a
second turn with every check of the first: admission, revocation, and the validation of its reads. `docs/internals/architecture.md` has the rules.

| Choice | Why |
|---|---|
| The limit is 5 ms, but 50 ms while one procedure has the executor to itself | A bulk load's calls take 5 to 10 ms and depend on each other. On a worker each would first wait for the previous one's commit. |
| The executor has its own precise clock | The engine's clock has steps of 25 ms, and would abandon calls that merely span a step. |
| Any failure after the limit counts as abandoned | An access function's timeout, or a stack overflow, has its own error code. |
| The overlay keeps its writes while the worker runs, up to 65,536 applied records | Validation is then the same as for any speculation. Comparing values with a newer version would take the executor up to 32,000 searches. |
| A worker's refusal counts as a conflict | It has no footprint, so nothing shows that it still holds. |
| A revocation in a late record is written again with the record's time | The applier uses the record's time, and the overlay must agree with it. |
| A refusal of another attempt has the outcome `unknown` | The attempt on the worker may still commit. |

No simulated call takes time, so a fifth of the simulator's seeds treat every call as slow. In those, its model takes a call's time from the task
that the call scheduled, and requires that it is not after the record's.

## Slow tasks

A task takes the same path, and each declaration has its own profile. The overlay already stepped over paused and blocked tasks, and now steps over one
that is on a worker in the same way. A write of an earlier task undoes that, so the executor may meet the task again, and then steps over it again.

| Choice | Why |
|---|---|
| A result commits only if the position is still runnable and holds the same attempt | A failure at the time limit has no footprint, so validation alone would commit it for a cancelled or replaced task. |
| With 32 tasks of a declaration waiting, the search stops at the next one | Skipping them all would need a rescan of the backlog for every few tasks. [The other cursors](task-bursts.md) serve the rest meanwhile. |
| A waiting task never expires | The overlay has skipped it, and no client would send it again. |

The simulator's model takes a slow task's time from the retry or the next occurrence that its record schedules.

## Large records

A 1 MB write runs in under 5 ms, so it is not slow, but sixteen of them put 16 MB ahead of every small call. Work whose arguments or whose procedure's last
record have 64 KiB now waits in a fair queue, charged by bytes, while 512 KiB of large records are pending. It then runs on the executor's thread as usual.
Sending it to a worker instead would add conflicts on a shared document, and would bound nothing. A worker's large result waits at the same limit.

With only that limit, sixteen writers kept one such record in the pipeline at all times, 90 MB a second, and small writes had a p99 of 85 ms on a very busy
machine. The next large record therefore also waits for as long as the previous one took.

## Measurement

`interference --rows 200000 --tasks 50000 --connections 6000 --calls-per-s 25000 --duration-s 20 --nodes 3`, once, at commit `829a86e`, on 16 cores of a **busy** machine
with the data in memory. There was no election and no violation. The target is a late share of 0.1%.

| Beside | Late share | Write p99, ms | |
|---|--:|--:|---|
| Slow mutations | 0 | 11 | met |
| An endless one | 0 | 14 | met |
| Sixteen 1 MB writes | 0.27% | 91 | missed |
| A 7 MB record each second | 3.0% | 121 | missed |
| Slow mutations on contended rows | 26% | 540 | They end on the executor's thread, in a quarter of its time. |

The pause halved the large writes, from 370 to 193, and did not lower the p99. A 7 MB record took 90 ms to commit, and no record may overtake it.

## Costs and what is left

- A slow call runs twice at first, and up to four times if it conflicts.
- A deploy still evaluates its bundle on the executor's thread, about 200 ms for 300 procedures. That thread needs the evaluated runtime for its next
  call, and a runtime is bound to its thread by the timer, the signal stack and the host. Moving one needs an `unsafe` hand-over, which was not built.
- A slow call that takes a serial key, or schedules a task without a key, conflicts with any other that does so, or with any record. Under load it
  therefore ends up on the executor's thread, in at most a quarter of its time.
- The worker's threshold and shares were chosen by reasoning.
