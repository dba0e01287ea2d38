# The leadership moves to the wrong voter, or too soon

**Found by** an independent model tester of the replication. These are three bugs of the same rules.

| How it showed | Cause | Fix | Test, in `consensus` |
|---|---|---|---|
| The link between a follower and a distant member failed. That follower became the leader, and the member had none from then on. | A member that a voter could not reach counted as no distance. | Each estimate names the members that the voter reaches. If the leader or a candidate reaches a member, it counts as 2 s away from those that do not. | `failed_link_between_two_followers_leaves_every_node_ready`, `leader_that_cannot_reach_a_member_hands_over_despite_its_priority` |
| A node with a priority and a stalling disk led again 4.5 s after each handover. | Only slowness and a deposition had a penalty. | A term that ends in a handover for a stall has it too. | `leader_that_handed_over_for_a_stalled_disk_does_not_return_by_priority_within_30_s` |
| `curlew leader transfer` to the current leader succeeded, and a priority moved the leadership 4 s later. | The command returned without telling the leader. | The leader gets the request, and restarts its minute. | `transfer_to_the_current_leader_outranks_a_priority_for_another_minute` |

Counting every silent member as 2 s away was rejected. With one member down, all voters would be equally far, and distances would move nothing.

## Cost

A leader that loses the link to one member now hands over once, if another voter reaches everyone. So
`voter_that_reaches_only_followers_does_not_depose_their_leader` first holds the leadership with a transfer, and keeps its assertion.
A voter that runs 0.4.0 names no members, and is taken to reach the same ones as the leader.
