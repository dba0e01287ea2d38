# Idle HTTP connections without a token aborted a node

An independent model tester of the gateway under load found it.

**Symptom.** 7,000 connections with 127 KB of an unfinished head each, or 6,000 that had each uploaded 300 KB, aborted a node of 1 GiB.

**Cause.** hyper's read buffer doubles after each read that fills it, and stays for the connection's life. It counted against no pool, and only the
descriptors limited the connections.

**Fix.** A read takes under 16 KiB, so a body does not grow the buffer. A head of over 16 KiB reserves three times its size in the HTTP input pool
before each further read, for as long as its connection lasts, or gets 429. HTTP connections are limited by memory, at 64 KiB each. The last quarter
of them serve one request each, so that idle ones do not keep new clients and WebSocket handshakes out. A body is now reserved before it is copied,
and stays reserved while its arguments wait for the shard. With 8,000 unfinished heads the node peaked at 142 MiB.

**Cost.** A body of 4 MiB takes 256 reads. A node of up to 3 GiB holds 4,096 HTTP connections, and one of 16 GiB about 21,800. One caller can still
hold all of them with slow bodies, as it could hold all descriptors: connections have no share for each caller.

**Tests.** `limits::large_heads_count_against_the_input_pool_while_their_connections_last` and
`limits::idle_http_connections_are_limited_and_leave_room_for_requests_and_websockets`.
