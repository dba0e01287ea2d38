# A gateway with a gateway credential waited 3 s for a paused node (NL4)

**Found by** an independent model tester of the clients.

**How it showed.** Clients that refreshed their tokens just after one node was paused got no answer for 3 s, and some left their connections.

**Cause.** Token checks have their own connections to random nodes, and tried one node at a time, each until its idle or handshake timeout.

**Fix.** After 150 ms, or four times the connection's last check and at most 1 s, the next node is asked too, and the first result counts. The idle
connections to the slow node are closed, and it is dialed last. A shorter timeout alone would have failed every check on a slow network. Following the
shards' choice of node would not cover a pause that they have yet to notice.

**Cost.** A slow check starts a thread and a connection for each further node.

**Tests.** `token_checks::tests::*`. Their timeouts are an hour, so they end only if the second node is asked.
