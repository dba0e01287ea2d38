# The leadership moves to the wrong voter, or too soon

**Found by** an independent model tester of the replication. These are three bugs of the same rules.

| How it showed | Cause | Fix | Test, in `consensus` |
|---|---|---|---|
| The link between a follower and a distant member failed. That follower became the leader, and the member had none from then on. | A member that a voter could not reach counted as no distance. | Each estimate names the members that the voter reaches. A member that the leader reaches counts as 2 s away from a candidate that does not. | `failed_link_between_two_followers_leaves_every_node_ready`, `priority_moves_the_leadership_only_to_a_voter_that_reaches_the_replica` |
| A node with a priority and a stalling disk led again 4.5 s after each handover. | Only slowness and a deposition had a penalty. | A term that ends in a handover for a stall has it too. | `leader_that_handed_over_for_a_stalled_disk_does_not_return_by_priority_within_30_s` |
| `curlew leader transfer` to the current leader succeeded, and a priority moved the leadership 4 s later. | The command returned without telling the leader. | The leader gets the request, and restarts its minute. | `transfer_to_the_current_leader_outranks_a_priority_for_another_minute` |

Counting every silent member as 2 s away was rejected. With one member down, all voters would be equally far, and distances would move nothing.

A voter that runs 0.4.0 names no members, and is taken to reach the same ones as the leader.

## What remains

A leader that itself cannot reach a member stays, and that member does not serve. The first version applied the rule to the leader too, so it
handed over to a voter that reached everyone. That broke the simulator's check that a leader with a healthy majority keeps its term whatever
happens to the other nodes, and was undone. The expected failure is `replica_that_reaches_every_follower_but_not_the_leader_serves`.
