# An access function that throws adds a record (open)

**Found by** an independent model tester of access and integrations, as a lead. Another reproduced it.

**How it shows.** A mutation's access function reads a field of a row that does not exist, or throws an `AppError`. Each call of a subject that may call nothing is `rejected`, and adds a record with its stored outcome.
A function that returns `false` adds none. No row changes, and a caller without a token is refused before the function runs.

**Cause.** The access function and the handler are one run, whose errors are all rejections.

**No fix was built.** It would give those errors the outcome `not_executed`, in the interpreter, the compiled runner and their comparison. Applications of 0.4.0 that refuse by an `AppError` get a stored `rejected`, and
no client has been tested with an application's error that is not stored.

**Test.** `an_access_function_that_throws_refuses_its_call_without_a_record` is expected to fail.
