# One conformance suite for three clients

## Problem

The Rust and TypeScript clients each had their own cluster tests, with different scenarios. A third copy for Python would
have left nothing that says the three behave alike.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Python bindings to the Rust core | One state machine fewer, but a native wheel for each platform, and no check that the protocol can be implemented in a library of its own. |
| Scenarios as data, with an interpreter in each language | Waiting, races and faults need control flow, so each interpreter would be larger than a driver. |
| Scripted frames instead of nodes | It tests a model of the server. The unit tests already do that. |
| Scenarios in TypeScript, and a driver for each client that speaks JSON Lines | Chosen. A driver has no assertion and no timing. |

Each client reaches each node through its own TCP proxy. Most faults (lost replies, dead sockets, a new epoch) are then faults
of one client, and those scenarios share a cluster and run concurrently. A new epoch is a second cluster with the same secret,
to which the proxies are pointed. Kills and the loss of the majority hit all four drivers at once.

## Numbers

On a busy 32-core machine, with a debug build: the 44 connection scenarios take 31 s and the two failover scenarios 8 s. The idle
dead socket sets the floor of 20 s, which is two heartbeat intervals. A first run was sequential by mistake, and had not finished
after 100 s. The suite found no difference between the clients.

Three bugs were planted in the Python client, and one scenario was run against each. A new session on each connection, and a
timeout after a send that is reported as `not_executed`, were caught. A cursor that events do not advance was not, because that
scenario's last join followed its last event. It now has an event between the join and the reconnection, and catches it.

## The Python client

It is a port of the TypeScript client, so it shares that design's possible mistakes. Three things differ:

- It calls no application code synchronously. Subscriptions are bounded queues, so no method is re-entered.
- Sends are deferred to the end of the event loop's turn, so a burst of calls or replies costs one pass over the pending
  requests instead of one each.
- Jitter comes from the system's generator, because applications seed the global one.

Writing it showed what the protocol's page left to the source: the window of unanswered requests, the resend after an abandoned
predecessor, `token_expired` as a reply, rooms that subscriptions share, and that a resume's `joined` must not move the cursor.
