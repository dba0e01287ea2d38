# Restores founded rival clusters, or were refused by empty nodes (O11, NO2)

Both were found by independent model testers of the operator's tools.

**O11.** Three restores at once, one on each node, each founded a cluster that waited for the other two. `init` lets only the first name found, but a
restore founds where the backup was uploaded, and it trusted answers from before its own start.

A node now announces in its reports that it is about to create a cluster, and then needs a newer answer from every node. Of two rivals at least one
sees the other, and the later name gives up. `init` announces itself too. The verified backup waits in the driver meanwhile, because refusing the
request would have made the node load it again.

The first version also waited 3 s for a node that was plainly silent. The command's timeout then fell into that wait, and its message no longer
named the node. A silent node is refused at once again.

**NO2.** An empty node that had heard from the old cluster stayed "joining" after the last old process had stopped, and refused `restore`. It forgot a
history only on hearing of another. It now also forgets one when all its members answer and none reports it.

**Cost.** One round trip for a restore.

**Tests.** `only_one_of_concurrent_restores_and_an_init_founds` and `empty_nodes_forget_a_cluster_whose_members_are_all_empty` in `curlew-consensus`, and
`one_of_several_concurrent_restores_founds_the_cluster` on real processes.
