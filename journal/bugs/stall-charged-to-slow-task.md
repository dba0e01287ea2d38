# A stall is charged to the task that was on a worker

**Found by** the simulator: seed 62606 at `c5b35f0`, one of 100,000. A task was 2.3 s late, 1.1 s after a fault had stopped slowing the leader's executor.

**Cause.** Slow calls and tasks share the workers by their run times. The executor measures a run from when it creates the job until it takes the result, which includes its own stalls.
The fault made one run of `expireJob` count as 1,326 ms, while another task of that declaration waited for a worker. That task went behind a flood's backlog of over 100 calls.
The seed treats every call as slow, and those were mostly charged under 5 ms each, so they kept their lead.

The lease for internal records has no part in this. In a temporary build that charged 1 ms for that one run, the seed passed.

**Still open.** The check is right, and is unchanged. Neither candidate was built:

| Candidate | Risk |
|---|---|
| Charge at most a call's time limit. | That is 1 s, which still exceeds the backlog's charges. |
| Charge the time that the worker measures. | A stalled worker or a paused process is still charged. It changes the shares under overload, and there was no time to test that. |

**Test.** `a_stalled_executor_does_not_put_a_waiting_slow_task_behind_more_calls` in `curlew-replica` is expected to fail.

**Fixed later** by [the table of calls](../table-of-calls.md#the-delays).
