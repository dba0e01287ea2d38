# An abandoned recovery's node serves its old state in place of the cluster

**Found by** an independent model tester who recorded requests under faults.

## How it showed

One cut-off node of five was recovered alone, and stopped. The other four served on, and gave job 7 to a driver. When the node started again, the
four sealed themselves, their gateways followed its epoch, and a second driver got the job.

## Cause

A recovery was final in every case. The manual said that such a node stops the cluster, but it replaced the cluster.

## Fix

A restarted node that leaves its quarantine without a leader now seals itself, if a member of an epoch that it has retired was serving when it
returned, and holds data that it lacks (`seal_beside_serving_rival`). Both sides then wait for `recover --from`, which keeps the other side's files.
The serving side reports that in an optional field, from before its seal until it sees the recovered epoch take part. So the order of the two
sides' probes does not matter, and neither does a crash of the returning node.

A running recovered cluster is still never stopped by lost members. One of its nodes that restarts gets a leader's fence, and does not ask.

## What was rejected

Letting the majority continue is right only if the recovery has acknowledged nothing. That is the rule of release 0.3.0, which took
[four rounds of fixes](../sealed-recovery.md) and was removed. It would also rarely apply, because a recovered node runs due tasks at once. So the
cluster still stops, which `majority_keeps_serving_when_an_unused_recovery_returns` shows as an expected failure.

The reproduction expects the four nodes to answer the second driver with `taken`, with no command. It passes only in a copy that first checks
that nobody serves, and then runs `recover --from n1`.

## What remains

If the abandoned node never stopped, or starts while the cluster is down, nothing tells it from a recovery that is in use, and it wins.
The other side keeps its data.

## Cost

If every recovered node is down, and the lost majority is started against the manual's advice, the recovered nodes now need `recover --from` when
they return. Before, they won by themselves.

## Tests

`stopped_recovery_serves_nobody_when_it_returns_to_a_majority_that_has_written` in `curlew-consensus`, and the end of
`faults::a_standalone_gateway_follows_a_recovery_and_never_returns_to_the_retired_epoch`.

That test and `faults::a_returning_majority_that_writes_is_sealed_at_first_contact_and_displaces_nothing` had asserted that restarted nodes win
against a serving majority. The first now asserts the stop, the refusal and the kept files. The second pauses the recovered nodes in place of
killing them, and keeps all of its assertions.

The simulator's check that only a command or an unretired epoch explains a seal failed for seed 677. It now also accepts the seal of a process that
has never been ready, if an epoch that its own has retired has had a leader since.

`unused_recovery_that_starts_first_does_not_replace_a_majority_that_has_written` is the expected failure for what remains.
