# Presence differed from the connections

An independent model tester of access and integrations found the first, second and fourth cases, and one that checked a record of clients' requests found the third.

| How it showed | Cause |
|---|---|
| After a deploy that changed `graceMs`, 30 of 40 connected drivers stayed offline. | The deploy replaced the tracker and discarded the replies to its queued `onOffline` calls. The new tracker's barrier, a built-in command, overtook them, and it never compared those subjects again. |
| A subject that connected and left during a pause got neither function. | A failed call made the committed state count as unknown, which cleared the note that the subject had connected. |
| A subject lost the 30 s of a killed gateway when its connection to another gateway ended. | Only the last listing's grace period counted. |
| In a drain, `onOffline` ran up to 39 times for 60 drivers that always had a connection. | A client that follows `move` closes its old connection itself, which the shard reported as an ordinary disconnection. |

## Fix

- One tracker lasts for the leader's term, and gets the reply to each of its calls. A deploy only asks the gateways for their lists again.
- A sweep compares every stored subject with the tracked ones, and every tracked one with the state, 4,096 at a time and 30 s after the last sweep. It replaces two special cases: the single adoption of unlisted subjects, and the call that had to follow each failed one because that might still commit.
- A connection stays owed its `onOnline` until the state shows it as online.
- A subject keeps the latest of its deadlines until a link newly lists it. A shard does the same for two connections of one subject.
- A connection that ends after an advice to move, for any reason, or during a drain, counts as evicted.

`curlew test` had its own copy of the tracker's rules. It now drives the tracker itself.

## Cost

The sweep reads each online subject twice in every 30 s or more. After a move or a gateway's failure, a subject that really leaves within 30 s can go offline that much later.

## Tests

`a_call_that_commits_after_a_deploy_is_followed_at_once`, `a_connected_subject_goes_online_again_after_a_late_call_of_the_previous_tracker`, `a_subject_that_connects_and_leaves_during_a_pause_gets_both_callbacks`,
`a_subject_keeps_the_grace_period_of_a_lost_gateway_when_its_other_connection_ends`, `an_eviction_counts_for_the_last_connection_until_its_grace_period_ends` and `a_client_that_moves_during_a_drain_gets_the_grace_period_of_a_reconnection`.

## A test of the fix

An independent model tester of the fix compared the committed presence of 60 subjects with their connections, under deploys, renames, pauses, throwing functions, handovers, and kills, pauses and drains of nodes and gateways, also beside
processes of 0.4.0. It found the third case again, across a change of leader: a subject of a killed leader's own gateway went offline after `graceMs` when its other connection ended. A new leader cannot know the lists that it never gets.
So a subject that was online when the gateways were asked for their lists now stays online for 30 s from then, and one that really leaves in that time goes offline that much later.
`a_subject_keeps_the_grace_period_of_a_lost_leader_when_its_other_connection_ends` shows it.

Restores, also of a backup of 0.4.0, and renames with a backfill, a second deploy, a rollback or a restart gave the right state.
