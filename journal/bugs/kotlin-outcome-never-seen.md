# A Kotlin application never learns a saved mutation's outcome

**Found by** the guide's own caveat, which an independent model tester reproduced.

## How it showed

An application saved a mutation, and crashed 3 s later without having awaited it. The next client's `restoredMutations` was empty.

## Cause

The core deleted a mutation 100 ms after its reply, whether or not anybody had read the outcome.

## Fix

The write that deletes a mutation now saves its outcome, and reading the outcome deletes that. A later client reports it without a connection.

Keeping the mutation itself until the read was rejected. A program that never awaits `mutateAsync` would hold every later outcome on the cluster,
and a mutation that had failed as `not_executed` would be sent again.

An outcome can still be reported twice, if the process dies within 100 ms of the read. No client can exclude both that and a loss: a crash just
before the application acts on an outcome and one just after leave the same store.

## Cost

The log has a new kind of change, so 0.4.0 refuses a store that this version has used. Logs of 0.4.0 open unchanged. A program that reads no outcome
keeps up to `maxPendingRequests` of them, or `maxPendingBytes`, in memory and on disk. Past those limits the oldest unread outcome is deleted.

## Tests

`an_outcome_is_reported_to_each_client_until_it_is_acknowledged` and `unread_outcomes_are_bounded_and_hold_none_on_the_cluster` in the core, and
`checkUnreadOutcomes` in `Inference.kt`.
