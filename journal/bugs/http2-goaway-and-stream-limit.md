# An HTTP/2 origin's GOAWAY or stream limit failed requests that it never processed

**Found by** an independent model tester of outside systems, with nginx's defaults. A GOAWAY after 1,000 requests left 50 to 161 of 3,000 occurrences with status 0 and `isUncertain`. Behind a limit of 128 streams, 184 to 496 of 768 occurrences used up five attempts against a healthy, slow origin.

**Cause.** `hyper-util` keeps one HTTP/2 connection for each origin, and queues requests behind its stream limit while their timeouts run. The client took every failure after a request had been given that connection for an unanswered request.

**Fix.** `http2.rs` is a small pool on `h2`. A request reserves a stream within the origin's limit, or opens another connection, as over HTTP/1.1. A request that a GOAWAY excludes is sent again with a new timeout, from the third time on a new connection. After four refusals the attempt counts as not sent. HTTP/1.1 stays with `hyper-util`, whose connector hands over a socket that negotiates HTTP/2.

**Rejected,** after reading the sources of hyper 1.13 and h2 0.4:

- Classifying hyper's errors. It parks the request that takes the last stream, and on a GOAWAY reports "connection closed" whether or not that was sent. `h2` gives a remote GOAWAY exactly to the streams above its last id.
- Starting the timer when the request's body is first polled. An empty body is never polled, and a burst can queue inside `h2` after that poll.
- A fixed number of streams for each connection. `hyper-util` does not expose the origin's limit.

**Cost.** More connections to an origin at its limit. A new connection carries one stream until the origin's SETTINGS arrive, so a burst keeps more of its handshakes, which expire after 4 s of idleness. Each resend has its own timeout, so an origin that refuses late lengthens the attempt.

**Tests.** `http2::tests` in `curlew-egress`, above all `a_request_that_goaway_excludes_is_sent_again`, `a_request_does_not_time_out_behind_the_stream_limit` and `a_request_that_the_origin_may_have_processed_is_not_sent_again`. They use TLS and the node's own client.

## What the fix broke

The first version also sent a request again after `REFUSED_STREAM`, which RFC 9113 reserves for unprocessed streams. An independent model tester of the fix put HAProxy 2.6, with default settings, before a backend that ran a request and closed its connection without a response. HAProxy answered with that code. So 27 of 2,500 actions with `maxAttempts: 1` ran twice, and none was uncertain. 0.4.0 ran each once.

`REFUSED_STREAM` is now an unanswered attempt again, as in 0.4.0. The pool keeps within the origin's stream limit, so a true refusal is rare. It costs an attempt, and sets `isUncertain`. The case moved to `a_request_that_the_origin_may_have_processed_is_not_sent_again`.

The tester found no other repeated request, and none that ran but counted as unsent, in 2,500 actions each against nginx and HAProxy during reloads, over both protocols, and against a Node.js server that ended its sessions at random. Names and notations of private addresses reached no mock on those addresses.
