# `init` founded a second cluster, and a foreign node blocked a recovery (D5, D6, C9)

Found by independent model testers of recovery, and of consensus and storage.

**How they showed.** A cluster had grown, and its first nodes were wiped and started with their original `--peers`. `init` then founded an
empty cluster beside the working majority (D5), or beside the nodes that held the data (D6). C9: a member that ran another cluster's
directory answered during a forced recovery, so the new epoch waited for it for ever.

**Cause.** `init` asked only the names in `--peers`, although the node had learned of other members, and with one name it needed no answer at all.
The recovery counted any answer.

**Fix.** `init` and `restore` need an empty answer from every member of a cluster that lists a configured peer. A node also listens for 1 s
after its start before it founds, which is twice the time that a member needs to dial and probe it. A node of another cluster counts as silent
everywhere, and a status that lacks a majority names it.

**What remains.** An empty node whose `--peers` names no member with data, and that no such member can reach, has no evidence of the cluster.
It is the same as a new machine, and `init` there creates a separate cluster with its own id.

**Cost.** An `init` or `restore` in a node's first second waits for its end.

**Tests.** In `curlew-consensus`: `init_at_the_start_of_a_wiped_first_node_finds_the_members_outside_its_peers`,
`init_is_refused_while_members_outside_its_peers_hold_or_may_hold_data` and `recovery_does_not_wait_for_a_node_of_another_cluster`.
The harness lets empty nodes run for that second before a test begins.
