# After `100 Continue`, a request that timed out arrived after its handler

**Found by** an independent model tester of the core. The origin sent an interim response, and read a large body slowly. The handler got status 0, and the origin had the whole request 8.6 s later.

**Cause.** An HTTP/1.1 socket [gets its linger time back](early-response-truncates-upload.md) at the first received byte, so its close no longer discarded the unsent bytes. A part of a head or of a body had the same effect.

**Fix.** The attempt holds its socket open until it has its outcome, and sets the linger time to zero if that is unanswered. The library's callback for interim responses was rejected, because it covers neither partial response.

**Cost.** An uncontended lock for each read and write. A request whose response exceeds a size limit is still sent to its end: the origin has answered it, and the connection may already carry another request.

**Test.** `an_origin_gets_the_rest_of_a_body_only_if_it_has_answered`, with five new cases.

## What the fix missed

An independent model tester of the fix found two more ways for a request to end after its handler.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| The leader was killed after `100 Continue`, and the origin had the request 8.5 s after the handler. | The first received byte still gave the socket its linger time, and a killed process takes nothing back. | The attempt sets the option when it gets the connection, and clears it only once it is answered. Reads and writes no longer change it. | `a_crash_resets_a_connection_with_a_partial_response` |
| With a body larger than the send buffer, the origin resumed reading 3 s after the handler, and got nearly all of it. In some runs it got all, as it did from release 0.4.0. | The library writes the rest of a request before it closes the socket, and waits for the origin without a limit. | An unanswered attempt shuts the socket down, which fails that write. | `a_timeout_resets_a_connection_whose_request_exceeds_the_send_buffer` |

An attempt changes its socket only while no later attempt has it. The tester also tried TLS, with interim and partial responses.

## The shutdown failed another attempt

**Found by** an independent model tester of that fix. One action's responses arrived at about its timeout, and another action used the same origin. Of about 110,000 attempts, 8 ended with `Broken pipe`
and `isUncertain` although they had sent nothing, 4 of them in the other action. Release 0.4.0 had none.

**Cause.** The library had read the response and pooled the connection when the attempt timed out and shut it down. The next attempt took it, until the origin's close arrived a round trip later.

**Fix.** A read of such a socket fails at once, so the library drops it and takes another connection for a request that it has not started. That costs nothing.
A shutdown can still fall between the library's read and its write, if the next attempt's thread is preempted just after it has passed its request on.

**Test.** `a_read_fails_at_once_only_after_an_unanswered_attempt`.
