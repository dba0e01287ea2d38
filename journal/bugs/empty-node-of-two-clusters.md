# An empty node that two clusters list joins either

**Found by** a model reader of the code, as an untried lead. Both forms reproduced in the consensus tests.

**How it showed.** A machine was reused for a new cluster while the old one, with the same secret, still listed it. The empty node joined the old cluster, although none
of its `--peers` belonged to that. Or one of its peers ran another cluster's directory, and a wiped node could follow that sole voter in place of three nodes of its own.

**Cause.** A node without data followed whichever membership had last listed its name.

**Fix.** `explain_cluster_ambiguity` in `peers.rs`. Such a node prefers the cluster for which more of its `--peers` answer. It does not join one that has never had any
other name in `--peers`, or while another that lists it has as many answers, and its status says so. In its first second it also waits for most of `--peers`. A history that
is starting and awaits the node is exempt, because an operator's command chose it.

**Cost.** Up to 1 s more for an empty node while half of `--peers` is silent. With a tie, an operator must stop one side.

**Tests.** `empty_node_does_not_join_a_cluster_without_any_of_its_peers` and `empty_node_joins_the_cluster_of_most_of_its_peers` in `consensus`.

## What testers found beside it

Two independent model testers, of the core and of the operator's tools, reproduced the lead on real processes (UC2, UO1), and found its neighbours.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| UC2, UO1 | The empty node's gateway acknowledged writes in the wrong cluster, also before a join. Two clusters admitted one Raft id, and the node marked its log as forked. | Its status named any cluster that listed it. It offered one id to each. | The status hides a cluster that the node may not join. The node draws another id when it asks another cluster. |
| UC1 | A removed, emptied node that was set up for a new cluster sent writes and deploys to the old one. | It adopted the membership that said it was removed, and its gateway followed that. | A node without a cluster ignores a membership in which none of `--peers` is a member. |
| UO2 | A node that had recognized another cluster's directory served that cluster through its gateway. | Only the node stopped. Its status still bound the gateway. | It then reports a random cluster id, so its gateway leaves that cluster and uses no other. |
| UO3 | `restore` on three of five machines was refused for good, if one of the others had stopped after the three were emptied. | The empty nodes remembered the old members until all of those answered. | Once all of `--peers` answer and no holder of that cluster has for 10 s, `restore` ignores the others. `init` still awaits them. |

Until a peer of the other cluster answers, a node on a foreign directory has no evidence, and its gateway serves the directory's cluster. It looks exactly like a member whose `--peers` are stale.
`a_gateway_on_a_foreign_directory_does_not_serve_while_its_peers_are_silent` shows it on real processes, and is expected to fail.

**Tests.** `emptied_node_with_other_peers_shows_its_gateway_nothing_of_its_former_cluster`, `node_on_a_foreign_directory_reports_neither_cluster` and
`restore_ignores_members_outside_its_peers_once_their_cluster_has_been_silent`. `empty_node_offers_another_raft_id_to_each_cluster` has the second id.
