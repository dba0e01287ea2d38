# At the data limit, a slow mutation with a rate limit could not delete

**Found by** an independent model tester of the executor. Five of five callers got a stored `storage_full` for a delete that commits when it is fast.

**Cause.** A run on the executor's thread checks the size limit, and then adds the caller's window of the rate limit, which has a reserve of its own. A worker's result was checked with the window.
If the call threw, the window also made each result count as a conflict, so the call escalated until it stopped all other writers.

**Fix.** A speculation keeps the size of its window, and its checks subtract that. The record still counts the window as growth. It costs nothing.

**Tests.** In `curlew-replica`, `a_slow_call_with_a_rate_limit_deletes_at_the_data_limit` and `a_slow_call_with_a_rate_limit_that_throws_at_the_data_limit_runs_once_on_a_worker`.
