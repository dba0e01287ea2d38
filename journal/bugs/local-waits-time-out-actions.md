# An answered request timed out behind other large responses

**Found by** an independent model tester of access and integrations. Beside 16 slow downloads, an origin answered three charges with 200 and 20 KB at once. The handler got status 0 and `isUncertain`.

**Cause.** A body of over 16 KiB needed one of its origin's 16 permits, whatever its size, and the timeout ran during that wait. It also ran during the wait for a socket.

**Fix.** The timeout stops during both waits (`attempt_timer.rs`), and a change of leader still ends them. The permits count bytes, with the same totals. A body reserves its `Content-Length`, or else 1 MiB, of which it releases the rest when it ends. Reserving frame by frame was rejected: bodies that each hold a part could wait for one another for ever.

With only that and [the HTTP/2 pool](http2-goaway-and-stream-limit.md), 179 of 768 occurrences still had an uncertain attempt on a loaded machine: 256 TLS handshakes took part of the timeout, so requests were sent late and cancelled while the origin ran them. So the timeout now starts again when a request is sent. That left 20 to 172 at a load average of 70, with 1.2 s of slack: the burst of handshakes, which 0.4.0 has too, stalled the origin itself for 2 s. With 4.2 s of slack, which is still less than one wait for a stream, none was uncertain, against 256 before.

**Cost.** An attempt can outlast `timeoutMs` by its time to connect, which has the same limit, and by its waits. Those end, because each holder has a timeout or a handler that commits. An origin may still close a connection that is not read for long, and that attempt is uncertain. A large body of unknown length is copied once more.

**Tests.** `an_answered_request_does_not_time_out_behind_other_large_responses`, `a_response_keeps_only_the_memory_of_its_own_size`, `a_request_does_not_time_out_while_it_waits_for_a_socket`, `a_slow_handshake_leaves_the_origin_its_whole_timeout` and `the_timeout_covers_the_whole_of_a_slow_body`.
