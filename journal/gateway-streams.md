# One ordered stream per connection, across joins and node switches

## The problem

A client stores one cursor for all of its rooms and resumes it on any node. A client at 100 in room A that joins B at
150 shows the difficulty: if `joined` overtakes A's events, resuming from 150 loses them, and resuming from 100 repeats
B's. The gateway must also change nodes under its clients without their noticing.

## Joins

| Option | Verdict |
|---|---|
| A cursor per room | The cursor grows with the rooms, and `Last-Event-ID` holds only one |
| Run the join's query at the connection's position | Nodes would have to keep old versions for slow clients |
| Hold the stream, then let it run up to the authorized version | Built. It delays a connection's events by one authorization. |

The hold is at the frontier of the moment, not at the connection's position, so events that are already owed still
flow. Operations run one at a time per connection. Running them in parallel would return versions out of order and make
`leave` ambiguous. The price is a round trip per `join` frame, which a client avoids by listing rooms in one frame.

## Gap notices

- For a cursor of another epoch or one that was never issued, `gap` precedes `joined`. In the other order, a connection
  that broke between the two would leave the client with a valid new cursor and no notice.
- A gap in the live stream is announced to its rooms' members at once, which may be earlier than necessary. Sending
  them all to the history instead would have made every listener of a hot room request a page at the same moment.

## Switching nodes

This was the first design. [Standby links and probes](stream-moves.md) have replaced its rules for silence and lag.

While its node is unhealthy, a shard opens a link to every candidate and reads their own statuses. Trusting the failing
node's member list for readiness would save links, but that list is stale exactly when the node is cut off.

| Threshold | Value | Reason |
|---|---|---|
| Silence | 250 ms | Two missed statuses, with time left to switch within 500 ms |
| Lag | 150 ms behind a ready member's report | Measured in time, so that it does not depend on the write rate |
| Return to the embedding node, or a standalone shard's random first choice | Ready for 500 ms | Each switch resends every pending call |
| Refuse clients | 600 ms if a node states why, 1,500 ms if none answers | A node notices a lost majority after 1 s, and listeners must know within 2 s |

These come from the deadlines, and have been checked in simulated time only. A period in which the gateway's own
process was paused does not count as an outage. Each admin request has its own link, so a switch cannot interrupt it.

## Evidence

A seeded test runs the core against a model cluster with delays, lag, silent and dead nodes, expired history, refusals
and clients that accept a few bytes at a time. Each client checks every frame against the log.

Nine bugs were planted in the core, such as not holding the stream, sending `joined` early, dropping a gap notice and
passing on the refusal of a resend. The tests caught eight. The ninth removed a step that proved to be redundant.

The first version of that test pinged during its final phase. A ping causes a flush, which would have hidden any lost
wake-up, so most seeds now run with no heartbeats and end without pings. Its counters also showed that no seed reached
an `unknown` outcome, until the model's nodes could refuse a resent mutation without looking it up.
