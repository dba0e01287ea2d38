# A host's silent first address failed every short attempt, and every fetch of a key set

**Found by** a model developer, and listed as a known issue.

**Cause.** `hyper-util` tries the addresses of one family in turn. An action gave the first of two 10 s, and a fetch of a key set gave it all of its 3 s.

**Fix.** `connect_to_any_address` starts the next address after 250 ms or a failure, alternates the families, and keeps up to four pending (RFC 8305). Actions pass it only what the guard allows, which now also checks literal addresses a second time. Key sets keep `reqwest`, for its proxies. It accepts no connected socket, so its resolver runs the race and puts the winner first.
Dividing the 3 s among the addresses was rejected: with eight of them, a healthy service at a round trip of 400 ms would fail.

**Cost.** A fetch from a host with several addresses opens one more connection, and takes one more round trip. An attempt may hold four sockets while it connects. An address that accepts a connection and then stays silent still fails the attempt, and a proxy's addresses are still tried in turn.

**Tests.** `a_silent_address_leaves_a_short_attempt_time_for_the_next` and `the_address_that_accepts_a_connection_comes_first`. A real node with a private hosts file, whose first address dropped packets, sent no request and fetched no keys before the fix, and did both after it.
