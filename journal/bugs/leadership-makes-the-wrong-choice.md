# The leadership moves to the wrong voter, or too soon

**Found by** an independent model tester of the replication. These are three bugs of the same rules.

| How it showed | Cause | Fix | Test, in `consensus` |
|---|---|---|---|
| The link between a follower and a distant member failed. That follower became the leader, and the member had none from then on. | A member that a voter could not reach counted as no distance. | Each estimate names the members that the voter reaches. A member that the leader reaches counts as 2 s away from a candidate that does not. | `failed_link_between_two_followers_leaves_every_node_ready`, `priority_moves_the_leadership_only_to_a_voter_that_reaches_the_replica` |
| A node with a priority and a stalling disk led again 4.5 s after each handover. | Only slowness and a deposition had a penalty. | A term that ends in a handover for a stall has it too. | `leader_that_handed_over_for_a_stalled_disk_does_not_return_by_priority_within_30_s` |
| `curlew leader transfer` to the current leader succeeded, and a priority moved the leadership 4 s later. | The command returned without telling the leader. | The leader gets the request, and restarts its minute. | `transfer_to_the_current_leader_outranks_a_priority_for_another_minute` |

Counting every silent member as 2 s away was rejected. With one member down, all voters would be equally far, and distances would move nothing.

A voter that runs 0.4.0 names no members, and is taken to reach the same ones as the leader.

## A leader that cannot reach a member

Such a leader stayed, and that member did not serve. The first version applied the rule to the leader too, so it
handed over to a voter that reached everyone. That broke the simulator's check that a leader with a healthy majority keeps its term whatever
happens to the other nodes, and was undone.

The leader now hands over once a voter has, for 15 s, reached all of its members and another. So a passing fault of a follower still moves nothing. Each such handover adds a member, and the first
rule keeps the leadership from returning, so it cannot cycle. An operator's choice holds for its minute. The cost is one handover, and the member is out of service until then.
If no voter reaches every member, one stays out: only relaying the log through followers would help, and that was not built. `every_member_serves_while_each_voter_has_a_failed_link` is expected to fail.

Tests: `replica_that_reaches_every_follower_but_not_the_leader_serves`, `leadership_leaves_a_failed_link_once_and_does_not_return_by_priority` and `leadership_stays_if_no_voter_reaches_more_members`.

### The successor had a bad link

An independent model tester of the fix let only one voter reach a replica, and dropped that voter's outgoing packets of over 1,400 bytes. After 15 s it got the leadership, and kept it, because
both other voters counted as 2 s away. A sequential writer fell from 75 writes in 8 s to between 3 and 6. 0.4.0 kept its leader and its rate. An idle cluster also handed over to a voter with a round trip of 1.2 s, which then lost the leadership.

The rule looked only at which members a voter reaches. Now the 15 s restart whenever that voter is confirmed as slower than the leader, by the integral that also deposes a slow leader. Restarting them on any
slow sample was rejected, because jitter would then postpone the handover for good. An idle cluster measured no queue delay, so the fix needs [its pings](idle-leader-loses-large-packets.md) too.
The cost is that a member stays out if only a clearly slower voter reaches it, as in 0.4.0.

The same tester then made the leader's own link bad while it alone reached the replica. It stayed, with 5 writes in 8 s, where 0.4.0 handed over. Unanswered pings show as about 300 ms, which never outweighed the 2 s.
A member is now worth at most 200 ms of the round trip to a quorum. A smaller constant in place of the 2 s was rejected: on long links it falls within the margin, so a priority would take the leadership back.

Tests: `leadership_does_not_move_to_a_slow_voter_that_reaches_more_members`, `leader_with_a_faulty_link_hands_over_although_it_alone_reaches_a_member` and `brief_delays_do_not_postpone_the_handover_to_a_voter_that_reaches_more_members`.

## A transfer through a removed node

An independent model tester of the operator's tools saw `curlew leader transfer` time out when its first URL was a removed node that still ran. That node follows no leader, so it never sent the request, and its
`outcome_unknown` kept the command from trying the next URL. A node that has had no leader to ask for 2 s now answers `unavailable`. Test: `transfer_through_a_removed_node_is_refused_so_that_another_node_gets_it`.
