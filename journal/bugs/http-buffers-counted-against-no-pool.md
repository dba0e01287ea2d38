# Idle HTTP connections without a token aborted a node

An independent model tester of the gateway under load found it.

**Symptom.** 7,000 connections with 127 KB of an unfinished head each, or 6,000 that had each uploaded 300 KB, aborted a node of 1 GiB.

**Cause.** hyper's read buffer doubles after each read that fills it, and stays for the connection's life. It counted against no pool, and only the
descriptors limited the connections.

**Fix.** A read takes under 16 KiB, so a body does not grow the buffer. A head of over 16 KiB reserves three times its size in the HTTP input pool
before each further read, for as long as its connection lasts, or gets 429. HTTP connections are limited by memory, at 64 KiB each. The last quarter
of them serve one request each, so that idle ones do not keep new clients and WebSocket handshakes out. A body is now reserved before it is copied,
and stays reserved while its arguments wait for the shard. With 8,000 unfinished heads the node peaked at 142 MiB.

**Cost.** A body of 4 MiB takes 256 reads. A node of up to 3 GiB holds 4,096 HTTP connections, and one of 16 GiB about 21,800.

**A regression of that fix.** An independent model tester of the fix opened 4,200 connections from one address, without a token. With unsent bodies
they kept every new connection, `/readyz` included, waiting for 29 s, and with no bytes at all on a TLS port for 8 s. 0.4.0 answered in 8 ms. At its
limit the gateway only stopped accepting. It now closes connections of the last quarter that are over 1 s old and wait for their clients, from the
addresses that have the most. That quarter is counted by itself, so that a burst of connections does not make all of them short-lived, and three
quarters of a burst of TLS handshakes are never evicted. A full listen queue still delays a new client, by about 1 s for each quarter of the limit.
`limits::slow_bodies_at_the_connection_limit_are_evicted_from_the_address_that_holds_the_most` shows it.

**Tests.** `limits::large_heads_count_against_the_input_pool_while_their_connections_last` and
`limits::idle_http_connections_are_limited_and_leave_room_for_requests_and_websockets`.

## Prompt TLS clients were evicted

A second independent model tester connected 6,000 clients at once to a node with one core and an RSA-4096 certificate. Over 1,000 were closed, because
a whole handshake counted as waiting for the client. It now counts only until the task is woken (`track_handshake`), which
`a_handshake_is_blocked_only_while_it_waits_for_its_client` tests. In one run afterwards no handshake was closed, but 32 connections were, just as they sent
their request. 0.4.0 answered all of them. A connection's age counts from its accept, because a client that sends single bytes would otherwise never be evicted.
It now starts again when the handshake leaves [the gateway's own queue](zone-loss-does-not-settle.md#fixes).
