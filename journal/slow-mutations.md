# Running slow mutations on workers

## Problem

A mutation may run for a second, and every other mutation waited for it. Four calls a second of 400 ms nearly stopped all writes.

## Design

The executor abandons a call that passes a short limit. A speculation worker runs it on a committed version, and the call then takes a
second turn with every check of the first: admission, revocation, and the validation of its reads. `docs/architecture.md` has the rules.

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

## Costs and what is left

- A slow call runs twice at first, and up to four times if it conflicts.
- Slow tasks still hold the executor. Their order is that of the time index, which cannot yet skip one that is running elsewhere.
- A slow call that takes a serial key, or schedules a task without a key, conflicts with any other that does so, or with any record. Under load it
  therefore ends up on the executor's thread, in at most a quarter of its time.
- The worker's threshold and shares were chosen by reasoning. No load test has slow calls yet.
