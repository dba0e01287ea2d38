# An access function that threw ended a watch with a handler's code

**Found by** an independent model tester of the clients. A watched query's access function threw while a row was missing. The watch ended with `procedure_failed`, which the manual
describes as an error after which the query stays watched. No result followed.

**Cause.** The watch worker passed the function's own error on as the refusal. An `AppError` and a timeout took the same path.

**The fix.** The watch ends with `access_denied`, whose message has the thrown code and message, and which keeps an `AppError`'s data. After a timeout it ends with `overloaded`, so
the clients watch again: a paused machine must not end a watch for good. Keeping the watch was rejected, because a function that throws refuses access to a room too.

**What the fix broke.** Five of 3,899 simulator seeds, 137 the first, then told an allowed caller `access_denied`, because a node had crashed in the access
function. That is no verdict, so it keeps the code `procedure_failed`, as in 0.4.0. The 100 seeds that ran before the fix was committed did not reach the case.

**Cost.** A client that matched the code of an `AppError` from a watched query's access function now gets `access_denied`. A plain call still gets the thrown error.

**Test.** `an_access_function_that_fails_ends_its_watch_with_a_code_that_ends_watches`.

**A timeout's code.** It was `unavailable` at first. An independent model tester of the fix watched a query whose access function never returns. The TypeScript query was still `loading`
after 40 s, where 0.4.0 showed the error. By reading, the Rust core would also have changed nodes again and again. TypeScript shows `overloaded` while it retries. The tester saw no thrown
message reach a caller.

**The Rust core reported nothing.** It retried that `overloaded` silently, so a Rust, Python or Kotlin watch never yielded, where 0.4.0 ended it with the error. A model developer found it by reading,
and a Rust client on a real node had no snapshot after 90 s. The core now yields one snapshot with the error, which is not live, and goes on retrying.

Reporting every `overloaded`, as TypeScript does, was rejected: reading such a snapshot's result throws, so a loop that survives a short overload in 0.4.0 would end. The core recognizes the timeout by
the start of its message, since the error's data is documented as `{retryAfterMs}`. One timeout on a paused machine now gives such a snapshot too, as a handler's timeout does.

The tests are `an_access_timeout_is_reported_once_and_the_watch_is_sent_again` and the conformance case "a watch reports its access function's timeout, and recovers", which also ties the core to the node's message.
