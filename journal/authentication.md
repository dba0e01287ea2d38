# Authentication

The options below were compared by reasoning. Only the chosen ones were built, and none was timed.

## Where signatures are checked

A shard verified HS256 tokens inline. Public-key checks cost much more, and a key fetch blocks, so both would stall a shard
during a reconnect storm. They run on worker threads. A connection's later frames wait in a side table that is empty otherwise, so a
connection gains no field. A thread that finds a key fetch in progress answers `unavailable`: waiting would let tokens with invented
key ids occupy every worker.

## The gateway credential

HS256 lets whoever verifies also mint, so the gateway cannot have the token key.

| Option | Verdict |
|---|---|
| Sign tokens with Ed25519, and give gateways the public key | Existing tokens stop working, and nodes must still distrust the identity that a gateway reports. |
| Nodes seal an identity, and gateways return the seal | A second kind of token, with its own expiry and rotation. |
| Nodes verify the token, and each request carries it | Chosen. It reuses the worker threads and the cache, and only these gateways pay for it. |

Open: subscriptions are not tied to an authorization, because a gateway subscribes before it authorizes and again after each
switch of nodes. A credential therefore receives any room's events. A signed grant for each room would close that.

## Revocation

| Option | Verdict |
|---|---|
| An event in a reserved room | The history expires, and a gap would lose a revocation. |
| A copy of the table in each gateway | Memory and a transfer in proportion to all subjects ever revoked. |
| Nodes check requests, and streams carry revocations from a tree ordered by record | Chosen. Any cursor can be served, and gateways keep nothing. |

The leader checks again, because the accepting node may lag. That and the router's check each add one search of a tree that is usually empty.
A subject has one entry, so a second revocation hides the first from a gateway that is behind. The entry therefore names its
predecessor's record, and takes effect at once for a stream that had not passed it. Gateways have no index by subject, which would
cost memory for each connection. They search all connections once for each message, and nodes batch revocations into one.

At first only requests that reached a node were checked, so a revoked token still got `welcome`, `authenticated` while in no room,
the application's metrics and the console's session. A gateway now asks a node. An `Authorize` without rooms would have done for
`hello`, but it queues for a query worker, so a pipelined call's reply could precede `welcome`, and it fails without a majority, when
metrics matter most. The router therefore answers `CheckRevocation` itself. It adds one round trip to a `hello` with a token, and
nothing to a call or a delivery. A scrape's check has a link of its own, because the active one holds requests during an outage.

Calls no longer pass through the router, so a pipelined call's reply could overtake that check again. The gateway now holds the messages
that follow `hello` until it has sent `welcome`.

`iat` has whole seconds, so logging in again straight after a revocation would fail. Minted tokens also carry `iat_ms`.

A revocation's time is cluster time, which trailed the wall clocks by the delay of the members' latest reports. On a busy machine,
a token that was minted just before `ctx.revoke` therefore survived it. Each member's clock is now taken from the least delayed of
its last ten reports, and the median still outvotes one wrong clock. Side by side on a busy machine, `ctx.now` was before the call's
send time in 91 of 2,384 calls, by up to 5 ms, and then in 1 of 2,282, by 1 ms. Taking the leader's own clock would have let that one clock
lock subjects out. The least delay and the issuer's clock error remain, so a caller that revokes itself moves the revocation up to
its own token's issue time, by at most a minute. A later revocation never lowers that time.

## Rotation

The file is reloaded, since three rolling restarts of large nodes are slow. Further secrets have a prefix because an existing secret
may span lines. Removing a secret closes the links that it opened; otherwise its holder would stay connected.
