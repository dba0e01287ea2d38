# An origin that answered early got only a part of a large body

**Found by** an independent model tester of [the fix for late requests](handover-loses-actions.md). An origin answered 202 after a request's head, and then read the body. It got 128 kB of 900 kB with `Connection: close`, and 373 kB without. The handler got a certain 202. With 0.4.0 the origin got the whole body.

**Cause.** Every socket had a linger time of zero, so that the kernel discards the request of an attempt that has ended. It also discarded the rest of an answered one. The HTTP/2 pool dropped a connection 8 to 10 s after its last response, although a body still waited for the origin's window.

**Fix.** An HTTP/1.1 socket has a linger time of zero only from a request's first byte to its response's first byte. The socket itself changes the option, because the library can close the connection before the attempt sees the response. [A later fix](partial-response-lets-request-outlast-handler.md) moved that to the attempt. An expired HTTP/2 connection sends for up to 60 s more, and then leaves the kernel up to 4 s.

**Cost.** Two more system calls for each HTTP/1.1 request. In return, origins see no reset after an ordinary close.

**Tests.** `an_origin_gets_the_rest_of_a_body_only_if_it_has_answered`, and for HTTP/2 `an_origin_that_answers_early_gets_the_whole_body`.
