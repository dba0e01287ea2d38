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
rule keeps the leadership from returning, so it cannot cycle. An operator's choice holds for its minute. The cost is one handover, possibly to a farther region, and the member is out of service until then.
If no voter reaches every member, one stays out: only relaying the log through followers would help, and that was not built. `every_member_serves_while_each_voter_has_a_failed_link` is expected to fail.

Tests: `replica_that_reaches_every_follower_but_not_the_leader_serves`, `leadership_leaves_a_failed_link_once_and_does_not_return_by_priority` and `leadership_stays_if_no_voter_reaches_more_members`.

## A transfer through a removed node

An independent model tester of the operator's tools saw `curlew leader transfer` time out when its first URL was a removed node that still ran. That node follows no leader, so it never sent the request, and its
`outcome_unknown` kept the command from trying the next URL. A node that has had no leader to ask for 2 s now answers `unavailable`. Test: `transfer_through_a_removed_node_is_refused_so_that_another_node_gets_it`.
