# A token took effect before its check, and a verdict went to the wrong request (G2, G4, G11)

An independent model tester of the event path found all three.

## Symptoms

- G2: after a logout, each join got its predecessor's verdict, and the user read a forbidden room.
- G11: a revoked admin token that was sent in `authenticate` granted its roles until its queued check ran.
- G4: queued joins delayed that check for 100 s, and the connection kept a room long after the only token that allowed it had expired.

## Causes

`authenticate` replaced the identity at once, and queued its check behind the joins. An `Authorize` was known only by its connection. A revoked
connection stays open for its calls' answers, and its deferred frames started new operations while the cancelled one's request was in flight.

## Fix

- A running operation holds the id of its request and the identity that it asked for. Any other answer is dropped.
- A connection has at most one `PendingToken`, which passes the signature, the issue time and the node's check. Until then the old token, and its expiry,
  apply, and later frames wait in the queue that `hello` already used. A ping does not wait, or a client would abandon a slow refresh.
- A streamed revocation is compared with the pending identity too, because the node's verdict may be from an earlier version and arrive later.
- A revocation drops the pending token and the deferred frames.

## Cost

Calls behind `authenticate` wait for one read barrier, and for the joins queued ahead of it. A connection whose old token expires or is revoked
meanwhile is closed, although the new token may be valid.

## Tests

In `tokens`: `frames_behind_a_refresh_do_not_run_on_a_revoked_connection`, `calls_wait_for_the_check_of_a_new_token_and_pings_do_not` and
`unchecked_token_does_not_extend_the_connection`. In the simulator: `refresh_during_revocation`, a fixed scenario, since no client library sends such frames.
Each fails with the fix reverted.
