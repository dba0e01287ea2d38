# A revoked listener missed an event that awaited an access check

**Found by** a model developer, from a lead about rooms that wait for a permit. It needs no gateway credential, and 0.4.0 has it too.

**How it shows.** One mutation updates the row that a room's rule reads. The next, sent at once, emits to that room and revokes the listener's subject. The listener got `token_revoked` without the event in 18 of 20 runs on real
processes. One mutation that deletes the row, emits and revokes delivered its event in all 20.

**Cause.** The first record holds the listener until a node has checked the rule again. The revocation arrives before that verdict, and closes the connection with the events that it may send at that moment.

**Fix.** A node does judge a revoked token's check, so the connection waits for the verdict, for at most 1 s. It takes no input and has no watches. Its holds stay, and its stream ends at the frontier of its first revocation.

| Option | Why not |
|---|---|
| Send the held events | The first record may have withdrawn the access. |
| Send a gap notice | It would move the client's cursor past the event. A resume with a new token still gets it. |

**A second cause.** With that fix, a listener that also had a live query still missed the event in 1 to 9 of 20 rounds. The node ends the watch with `token_revoked` before it forwards the record's events, and that closed the
connection. Such a listener now waits in the same state until the stream reports the revocation.

**Cost.** Such a connection closes up to 1 s later. Each connection has 8 more bytes.

**Tests.** `a_revoked_listener_gets_the_last_event_that_awaits_an_access_check`, which was expected to fail before, the three tests after it, and `a_watch_that_ends_with_a_revocation_does_not_overtake_the_last_events`.
On real processes, `a_revoked_listener_gets_its_last_event_after_a_write_that_its_rule_reads`.

## A gateway credential

Its listener still missed the event, unless another listener kept the room's permit. The first record ended the permit, so the event never reached the gateway, and a revoked token got no new one. A new permit would let a
stolen credential read a room's history with a token that was revoked for being stolen.

For 3 s of cluster time after its first revocation, a token now extends a permit that the link already has. The extension ends with that record, or earlier where the rule refuses, and has no witness. So the link gets only events that
the token would have got it just before the revocation. The gateway's revoked listener waits for a paused room that has a permit, within the same 1 s.

`a_revoked_listener_of_a_gateway_credential_gets_its_last_event_after_a_write_that_its_rule_reads` was expected to fail before.
`a_revoked_token_extends_a_permit_only_briefly_and_only_over_allowed_events_before_its_first_revocation` checks the limits on a raw link.

## Open

A listener does not wait for a room whose permit was evicted, or lost in a switch of nodes. An independent model tester revoked a listener while its gateway's node restarted. It missed the revoking record's event in 3 of 3 runs. With the
cluster secret, or on 0.4.0, which has no permits, it got the event in all 3. `a_revoked_listener_of_a_gateway_credential_gets_its_last_event_after_a_node_restart` is expected to fail.

A connection with a join or a token refresh in progress does not wait either, because that operation holds its stream and cannot finish. No fix was attempted.
`a_listener_that_is_revoked_during_a_token_refresh_gets_its_last_event` is expected to fail.
