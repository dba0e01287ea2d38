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
