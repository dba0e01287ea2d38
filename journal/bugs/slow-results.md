# A worker's timeout, a worker's refusal and one caller's slow calls (NO4, S5, E10)

**Found by** independent model testers of the operator's tools (NO4), of stress (S5) and of the executor (E10).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| NO4 | After a deploy had fixed a looping task, the old code's timeout committed and failed the task for good. So did a mutation's. | A timeout has no footprint, and nothing checked it. | A result names the hash of the code that it ran, and runs again if that is not the current one. |
| S5 | A slow access function that denies held all writes, and caused an election every 5 s. | A worker's refusal counted as a conflict, so the call ended on the executor's thread. A refusal adds no record, so the driver saw a stall. | A refusal stands: it has no effects, and held on a version after the call's arrival and its session's earlier calls, like a query's result. With nothing pending, the executor reports any finished call or task as progress. Postponed work is no progress, so stuck workers still cause a handover. |
| E10 | A fast call waited for another caller's slow call of the same procedure. | Three slow calls of anyone made the procedure skip its trial. | They count for each caller. After 64 slow calls in a row, every caller skips it, which bounds the trials. |

**Cost.** Up to 64 trials of 5 ms in place of 3, when many callers make slow calls of one procedure.

**Tests.** In `curlew-replica`: `a_timeout_of_code_that_a_deploy_has_replaced_does_not_commit`, `a_slow_denial_runs_once_on_a_worker`,
`one_callers_slow_calls_do_not_send_another_callers_call_to_a_worker` and `blocked_attempts_count_as_progress_and_a_later_task_frees_them`.
