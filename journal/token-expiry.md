# A token expires by the later of two clocks

**Problem.** A gateway checked `exp` against its own clock. On five real nodes, one of them an hour slow, a mutation committed under a token
that the other four refused.

| Option | For | Against |
|---|---|---|
| Cluster time alone | One time everywhere | It stands still while [the slower of two clocks](cluster-time.md) sets it, and `init` has none. |
| The leader checks each call | One place | It parses claims on the executor for each call, and covers no listener. |
| **The later of the gateway's clock and cluster time** | Either correct time is enough. It costs two atomic loads. | A gateway with a fast clock still refuses tokens early, as before. |

Only the last was built. `TokenVerifier` applies it inside every check, so no caller can pass the wrong time.

**Four paths needed more than the comparison.**

- A gateway accepts requests before its first status. Its held calls and its connections are checked again when cluster time turns out to be ahead.
- A listener's timer was set by the old time, so it is moved at the same moment.
- An admin request goes to a node that need not serve, so the process may never learn cluster time. The request now waits for the link's first status,
  whose time is at least that of the node's last record.
- The verifier stores the lead over the wall clock, which a step of that clock makes wrong until the next status. It therefore also stores the time itself.

**What is left.** If only two voters run and one is slow, that node's own gateway has two slow times. Checking by the faster of two clocks would instead let
one fast clock refuse every token on every gateway.

**Tests.** `crates/curlew-gateway/tests/gateway/slow_clock.rs`.
The extra round trip changed the random draws of one simulator scenario, whose setup then repeated its deploy against a cluster that the checker does not follow.
That scenario now waits for the setup's calls to end.
