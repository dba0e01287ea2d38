# A resume read events from before its access (partly open)

**Found by** the project's own review of the guide, and shown on a running node by an independent model tester. A caller whom a room had refused was added to it, resumed
from an earlier cursor, and got the events of the time in between.

**Cause.** A resume ran the room's rule only on the current state.

**The fix.** The node also runs it on the state at the cursor, or on the earliest later one in its [undo log](listener-misses-permitted-events.md). After a refusal it bisects for
the record that granted access. The gateway sends a gap notice for that room, and omits its earlier events. The listener's other rooms lose nothing: it reads
pages of the history until it has passed the grant, because the shared buffers cannot omit events.

Moving the whole resume to the grant was simpler, and was rejected because it would lose permitted events of the other rooms.

**Cost.** A resume from before the newest record runs each room's rule twice, or more after a refusal. A listener whose access was withdrawn and restored while it was away can
now get a gap notice. The link has two optional fields. Speed was not measured.

## A regression of that fix

An independent model tester of the fix deployed a rule that loops, and rolled it back. No resume from an earlier cursor succeeded afterwards, because each ran the
old rule and failed on its timeout. 0.4.0 served them. A rule that is merely slow had the same effect through the bisection.

A run on an earlier state now has 150 ms, after which the state counts as unknown, also for the request's other rooms of that name. A bisection that runs out of time hides
the events of all remaining candidates. A timeout as a refusal was rejected: members that were only away would lose events to a deploy that no longer exists.
Such a resume costs a query thread 150 ms. `a_resume_succeeds_although_an_earlier_rule_passes_the_time_limit` shows it.

The tester also saw a gap notice after a rolled-back rule that throws. That is intended, since the rule refused the caller for that time.

## A member with a new session

The same tester found a second regression. If the rule looks up a row for each token, such as a session, a resume with a newer token got a gap notice, where 0.4.0 sent the events.
By its token alone, that caller looks like a new member whose claims name a new row.

A node now remembers the tokens that its access functions have allowed. After a refusal it runs the rule with the subject's other tokens, on the first state and on the last refusing one.
That opens nothing to a new member, or after an ended or revoked session. Ignoring refusals from before the token's issue time was rejected, because any new member can get a fresh token.

It costs up to 8 MiB, and a lock and a copy of the claims for each join of a room whose function reads data.
The tests are `a_resume_with_the_token_of_a_new_session_gets_the_events_that_the_previous_one_permitted` and
`a_resume_with_the_token_of_a_new_session_gets_no_event_that_no_previous_one_permitted`.

### An expired token

At first a token counted if it had not expired at the cursor. An independent model tester of the fix gave a guest a token of 4 s, and posted after its expiry. The subject then became
a member and resumed. It got those events, which no valid token of it had permitted, and which the node had hidden before the fix.

The earlier token must now be valid until the grant. A member whose session's token expires while it is offline therefore gets a gap notice again. The node cannot tell it from that
guest, and a notice is the safer error. `a_resume_gets_no_event_from_after_the_previous_token_expired` shows it. A token that is refreshed on a connection is remembered, as it should be.

## Open

| Case | Why |
|---|---|
| The access comes from a new token's roles or claims. | No state says what the subject's earlier tokens allowed. An issue time is no bound: every client that reconnects with a fresh token would lose its events. |
| The grant is older than the undo log, which holds 8 MiB and nothing from before a checkpoint was loaded. The history holds 10 minutes. | A member of long standing looks the same. A gap notice for both would break resumes after each restart, and after seconds under load. |
| The caller had access at its cursor, lost it and regained it. | Only a run on every state between would show that. |
| The rule looks up a row for each token, such as a session, and the caller resumes with a newer token on a node that does not remember the previous one. It gets a gap notice, where 0.4.0 sent the events. | That node cannot tell it from a new member whose claims name a new row, so it hides the events. |
| The same, but the previous token expired before the new session began. The notice also replaces the events from before that expiry. | A resume hides only the start of a room's events, and no interval between permitted ones. |
| The holder of a gateway credential has the new member's token. | The gateway omits the events, and a permit covers the room's history. |

The first five need cursors that are signed for a subject and its rooms, which protocol 2 lacks.

**Tests.** `a_resume_gets_no_event_from_before_its_access_was_granted`. Expected to fail, in the table's order: `a_resume_gets_no_event_from_before_its_subject_had_the_role`,
`a_resume_gets_no_event_from_before_a_grant_that_has_left_the_undo_log`, `a_resume_gets_no_event_from_between_a_withdrawal_and_the_next_grant`,
`a_node_that_has_not_seen_the_previous_session_sends_the_events_that_it_permitted`, `a_resume_gets_the_events_from_before_the_previous_token_expired` and
`a_permit_covers_no_event_from_before_its_token_had_access`.
