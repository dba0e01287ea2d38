# An export fails after its reader has paused

**Found by** an independent model tester of the operator's tools.

**How it showed.** `curlew export TABLE | READER` sometimes ended with `Connection reset by peer` if the reader paused for longer than `--timeout`,
although an export may be idle for 5 minutes. It needed a page in transfer when the pipe filled. a382b02 did not have it.

**Cause.** The blocking write ran on the task that polled the request for the next page. Gateways now reset a response that is unread for 30 s, and the
request's deadline passed during the write, so it was not retried. An import from a pipe has the same structure: it blocks on its input with checks in flight.

**Fix.** `AdminSession::send` runs each request in its own task, which covers export, import, backup and restore. Dropping the caller still cancels the request.

**Test.** `an_export_waits_for_a_reader_that_pauses_for_its_timeout` in `end_to_end` fails without the fix. Its first version only delayed the page, and passed
without the fix: a response that has arrived is accepted after the deadline. Its proxy now closes the connection, as a gateway does.

**A regression.** Another independent model tester found that a failing restore then printed a panic before its error. The runtime's shutdown cancelled the other
uploads' requests, and `JoinSet::join_all` panics at that. A cancelled request now waits for its caller's cancellation.
`a_session_request_does_not_panic_when_its_runtime_shuts_down` fails without that.

**Cost.** One task for each request.
