# Calls that timed out exceeded a rate limit

An independent model tester of access and integrations found it. With `count: 1`, two concurrent calls of one subject both got a record with `time_limit_exceeded`.

## Cause and fix

The executor commits a worker's timeout without validating the run's reads, because a second run would take the whole limit again. Those reads include the rate limit's window. The one function that records such failures, which also
covers a passed size limit and a call that is blamed for a crash, now checks the limit first, and refuses the call with `rate_limited`.

## Cost and test

None. `concurrent_calls_that_reach_the_time_limit_stay_within_a_rate_limit`.
