# A standalone gateway binds to the cluster that answers first (TC5)

**Found by** an independent model tester of consensus.

**How it showed.** n1 and n2 served one cluster, and n3 another with the same addresses. In 5 of 12 starts, a gateway with all three bound to n3's, and
acknowledged writes there.

**Cause.** An address counted for a cluster if it was silent and in that cluster's member list. A link whose first status was in flight counted as silent.

**Fix.** Such a link counts for no cluster until it answers, closes, or is 1 s old (`Affiliation::Pending`).

**Cost.** A gateway binds after most of its addresses have answered or refused, or after 1 s if half of them drop packets.

**Tests.** In `gateway`: `a_node_of_another_cluster_does_not_bind_the_gateway_by_answering_first`. The reproduction needs a foreign node that serves, so it
already passed after [the fix for that](foreign-directory-with-same-names.md).

**What stays open.** A starting gateway stays unready while half of `--nodes` are silent and are not members' addresses. Take `--nodes A,B`, where A answers for a cluster that does not list B, and B is silent. Either B is a removed
node, or B is the intended cluster and A's address has passed to another one. The gateway has the same flags and messages in both cases, and no disk. Serving, even after a timeout, acknowledges writes in the wrong
cluster in the second. Only a cluster id in the flags could tell them apart, which is a new option.
