# After `100 Continue`, a request that timed out arrived after its handler

**Found by** an independent model tester of the core. The origin sent an interim response, and read a large body slowly. The handler got status 0, and the origin had the whole request 8.6 s later.

**Cause.** An HTTP/1.1 socket [gets its linger time back](early-response-truncates-upload.md) at the first received byte, so its close no longer discarded the unsent bytes. A part of a head or of a body had the same effect.

**Fix.** The attempt holds its socket open until it has its outcome, and sets the linger time to zero if that is unanswered. The library's callback for interim responses was rejected, because it covers neither partial response.

**Cost.** An uncontended lock for each read and write. A request whose response exceeds a size limit is still sent to its end: the origin has answered it, and the connection may already carry another request.

**Test.** `an_origin_gets_the_rest_of_a_body_only_if_it_has_answered`, with five new cases.
