# A withdrawn listener still missed its last events without a notice (the rest of K12, UG4)

**Found by** independent model testers of the gateway, and by the model developer of [the first fix](listener-misses-permitted-events.md). The listener got `left`, and nothing said that permitted events were missing.

| Case | Cause | Fix |
|---|---|---|
| A token refresh overlaps the withdrawal | The recheck judged the newest version, and ended the room at the refresh. | The events are delivered. The recheck continues through its version, and each refused room gets an ordinary check under the new token, which finds the withdrawal. A token that loses the room is refused at the refresh, as before. |
| A check from before a refresh runs under the new token | The old token allowed the events up to the refresh. | A gap notice, if the refusal ends the room before the refresh. |
| The node lacks a state: past 8 MiB, a checkpoint, two deploys, or 1,024 later writes in a scan | An unknown state counted as a refusal. | A refusal names the earliest record that is known to refuse. If the allowed events end before it, a gap notice covers the rest. |
| The withdrawal falls between two connections (UG4) | A resume judges only the newest version. | A gap notice for the refused rooms, unless the cursor is the present. |

**Why a resume gets no events.** The same search could admit it for part of the history. But a cursor proves nothing about its holder. Anyone could then read ten minutes of a room that a deploy has
just made private, and a banned user could read the history from before the ban, including that from before joining. The last release refuses both.

**Why the notice leaks nothing.** The first fix rejected it because it would tell a refused listener that events exist. It is now sent whether or not they do. Its `seq` is a position in the log, which
any caller can read in a heartbeat. Its reason is `history_expired`, because the released Rust client cannot decode a new one.

**The 21 misses of an earlier load run,** under kills and refreshes, had not been examined. That run kept no record, so it was repeated on the unfixed build, noting what each client was doing
when it got `left`. Of 34,378 withdrawals, 68 missed events: 24 in a resume, 44 in a refresh, and none otherwise. With the fix, no withdrawal missed an event without a notice, and none leaked one.

**Cost.** An application that reloads after a gap makes one request that is refused. An `EventSource` whose URL names a room that it has left gets the notice at each reconnect, and those count in
`curlew_gap_notices_total`. An event stream whose rooms are all refused still gets status 403 and no notice. A refresh that loses a room runs its rule twice more if an event is waiting,
and `authenticated` follows the other rooms' events through its version.

**Tests.** `sim::a_withdrawal_during_a_token_refresh_loses_no_earlier_event` was expected to fail before. `a_resume_after_a_withdrawal_gets_a_gap_notice_whether_or_not_the_room_had_events` replaces the expected failure
that asked for the events. `a_refusal_names_a_later_record_if_the_node_lacks_the_state_at_the_hold` and `a_gap_notice_precedes_left_if_the_node_lacks_the_states_before_the_withdrawal` cover the two halves of an unknown state,
and the two expected failures of `past_states` now assert that such a state is reported as unknown. The second row has no test of its own. Three tests of a refused resume now expect the notice, and one the new position of `authenticated`.
The simulator accepts a notice without an expired event only from a guest, and only if a `left` for each of its rooms follows at once.
