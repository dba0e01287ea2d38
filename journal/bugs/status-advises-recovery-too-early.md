# The status advises a recovery before any peer could answer

**Found by** an earlier review, which listed it among the known issues.

For a moment after a start or a join, `curlew status` advised `recover --accept-data-loss --lost` for members that were up. The node took a
member without a report for a silent one, although no probe could have been answered yet.

For 2 s after a node has started or learned of a configuration, its status now says that those members have not answered yet, and gives no
advice. A real loss of the majority gets the advice up to 2 s later.

The test is `consensus::restarted_or_wiped_node_advises_no_recovery_while_its_peers_are_up`.

## During `init`

A trace of the simulator later showed the same advice on an empty node, for the 40 ms until the other members reported the new cluster. A node now gives no such advice for the first 2 s
after it has learned of an epoch that is still forming. The test is `no_node_advises_a_recovery_during_init`.
