# An empty node ignores its removal from its former cluster (UH4)

**Found by** an independent model tester of consensus.

**How it showed.** An emptied node was started for a new cluster, and its status advised removing it from the old one. After the removal the status stayed, and `init` failed until a restart.

**Cause.** `learn_membership` drops a configuration that has no name of `--peers`. The removal is one, so the node kept the configuration before it.

**Fix.** Such a configuration makes the node forget an earlier one of the same history. It costs nothing.

**Test.** `empty_node_does_not_join_a_cluster_without_any_of_its_peers` now goes on to the removal, and fails without the fix.
