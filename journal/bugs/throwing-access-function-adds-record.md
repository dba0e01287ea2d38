# An access function that throws added a record

**Found by** an independent model tester of access and integrations, as a lead. Another reproduced it.

**How it shows.** A mutation's access function reads a field of a row that does not exist, or throws an `AppError`. Each call of a subject that may call nothing is `rejected`, and adds a record with its stored outcome.
A function that returns `false` adds none. No row changes, and a caller without a token is refused before the function runs.

**Cause.** The access function and the handler are one run, whose errors are all rejections.

**Fix.** Both engines give an exception of a mutation's access function the outcome `not_executed`, and keep its code, message and data. The executor then treats it like `access_denied`: it waits for the call's other attempts,
and the session's next call skips it, so a late attempt gets `call_skipped`. The node still logs a `procedure_failed` or an `invalid_value`. With a rate limit, the call is recorded and counted as before.

A function that passes a limit, such as its time, is still `rejected` with a record. That is no verdict on the caller, and has the outcome that every exceeded limit has.

**Cost.** An application of 0.4.0 that refuses by an `AppError` gets `not_executed` in place of `rejected`, or `unknown` for an idempotency key without `Curlew-Only-Attempt`. A retry with that key runs the function again.

**What the fix broke.** An independent model tester of the fix ran such mutations through all four clients and HTTP, with kills, pauses and leader changes. On a new cluster, none of 58,000 calls was reported wrongly. With
processes of 0.4.0 beside new ones, 2 of 48,000 committed after `not_executed`. A gateway of 0.4.0 gives that outcome to a refused retry with an idempotency key, while the first attempt may still wait in another gateway. The stored
rejection had stopped that attempt. So the exception keeps its record until the cluster has version 2, which admits no such gateway.
Test: `an_access_function_that_throws_rejects_its_call_until_the_upgrade_is_finalized`.

**Tests.** `an_access_function_that_throws_refuses_its_call_without_a_record`, which was expected to fail before. On real processes, `a_caller_that_may_call_nothing_adds_nothing_to_the_log` and
`a_call_whose_access_function_threw_does_not_run_once_the_function_allows_it`.
