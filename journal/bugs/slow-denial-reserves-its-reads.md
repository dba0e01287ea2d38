# A denied caller's slow access function delays writers

**Found by** an independent model tester of [the fix for refusals at a later time](refusals-at-a-time-after-their-state.md). A mutation's access function read the time
and a row that others wrote, took half a second, and refused. Writers of that row waited up to 595 ms.

**Cause.** Such a refusal holds only if its reads last until the time that it saw. After two conflicts, its next run reserves them, as any slow call's does.

**Still open.** The call may be permitted in that run, so the executor cannot treat it as denied beforehand. Each other ending is worse, and none was built:

| In place of the reservation | Effect |
|---|---|
| Return the refusal despite the conflict. | That was the wrong answer. |
| Run it again without one. | It never ends while the row is busy. |
| Answer `overloaded`. | The same, through the client's retries. |
| Run it on the executor's thread. | It delays every call. |

**Test.** `a_slow_denial_that_keeps_conflicting_delays_no_writer` in `curlew-replica` is expected to fail.

**Fixed later** by [the table of calls](../table-of-calls.md#the-delays).
