# How a mutation gets its answer

The forwarding between nodes that this entry describes was replaced by [links to the leader](leader-links.md).

## Problem

A call arrives at any node, runs on the leader, and must be answered exactly once across lost messages and leader
changes. Nothing that the leader computed from its overlay may be shown before it commits, and that includes
"already taken".

## Options

| Option | Cost |
|---|---|
| The leader holds each reply until commit, and sends it to the origin | A second path for results, a table of held replies on the leader, and an extra message for each call. The origin may then answer before it has applied the record, so the caller's next read has to wait. |
| **The origin answers from the record, when it applies it** | The result is replicated to every node, which retries need anyway. The origin waits for the commit index, which takes as long as a reply would. |

Neither was measured against the other: the second removes code, and the first has no latency to gain.

## Consequences

- The leader sends the origin nothing, not even a refusal. It may drop any call. The origin forwards the call again
  when the leader changes, and otherwise after 250 ms, doubling.
- Overload has to be refused at the origin, before the first forward, which is also the only moment at which
  `not_executed` is certainly true. The sum of the origins' limits bounds the leader's queue.
- After a checkpoint install the origin has skipped records, so it looks each pending call up in the new state.

## Which refusals are stored

The first plan was to store every refusal as the call's outcome. That is safe, but any anonymous HTTP request could
then write to the log, and a request with a typo would use up its idempotency key.

Refusing at the origin without a record is not safe by itself either. A lagging node would refuse a procedure from
a deploy that it has not applied, or refuse the retry of a call that has committed.

So an HTTP call that fails a static check waits for a read barrier and is checked again, after its outcome is
looked up. Only then is it refused, with no record. A session's call is always forwarded, and its refusal is
stored, because the session's next call waits for that outcome.

## Session order

A call carries the lowest number that its client still awaits, which frees older outcomes. That is not enough to
order calls: if the client gives up on call 5 while 4 and 6 are pending, 6 would wait for 5 until 4 completes and
the client sends 6 again. And queries would need a counter of their own. So a call also names the *previous* awaited
mutation, and runs once that has an outcome.

## Fingerprints

Reusing a key with other arguments is refused. Hashing the argument bytes would also refuse a true retry whose JSON
library ordered the fields differently, so the hash adds up an object's fields in any order.
