# A revoked listener misses an event that awaits an access check (open)

**Found by** a model developer, from a lead about rooms that wait for a permit. It needs no gateway credential, and 0.4.0 has it too.

**How it shows.** One mutation updates the row that a room's rule reads. The next, sent at once, emits to that room and revokes the listener's subject. The listener got `token_revoked` without the event in 18 of 20 runs on real
processes. One mutation that deletes the row, emits and revokes delivered its event in all 20.

**Cause.** The first record holds the listener until a node has checked the rule again. The revocation arrives before that verdict, and closes the connection with the events that it may send at that moment.

| Option | Why not |
|---|---|
| Send the held events | The first record may have withdrawn the access. |
| Close after the verdict | A node refuses every check for a revoked token. It would have to judge earlier states for one, which is also what keeps such events from a gateway credential. That was not attempted. |
| Send a gap notice | It would move the client's cursor past the event. Today a resume with a new token still gets it. |

**Test.** `a_revoked_listener_gets_the_last_event_that_awaits_an_access_check` is expected to fail.
