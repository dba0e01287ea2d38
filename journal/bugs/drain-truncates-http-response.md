# A drain reset an HTTP client that was reading its response

**Found by** an independent model tester who followed up a lead about [slow readers in a drain](drain-leaves-calls-unanswered.md). Release 0.4.0 has it too.

**How it showed.** Three clients read the 250 KB results of committed mutations at 30 to 100 KB/s. SIGTERM reset all three within 0.1 s, in the middle of their bodies. Without the signal, each got its result.

**Cause.** hyper counts a response as written once it is in hyper's own buffer, and `graceful_shutdown` then ends the connection. Only hyper's shutdown of the socket flushes that buffer. The gateway polled
without that shutdown, because it closes the socket itself, and then took the blocked write for a stalled client.

**Fix.** The gateway lets hyper shut down, and `HttpStream` does not pass the shutdown on to the socket.

**Cost.** An HTTP client that does not read its response delays a drain until the stall timeout or the drain's deadline.

**Test.** `a_drain_completes_a_response_that_its_client_is_reading`.
