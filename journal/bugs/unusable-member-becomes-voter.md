# A member with a wrong address or an old release stops the cluster

**Found by** an independent model tester of the operator's tools.

## A wrong or stale address

`member add` got a node's client port, or another member's address. The node dialed the others and became a ready voter. Once it led, every
mutation through another node failed. A replica whose `--peers` lacked the leader failed in the same way after the voters had moved.

Consensus uses a connection in either direction, but gateways and relays dial the stored address, which nothing checked.

Each node already dials every connected peer once more, to watch for its exit. If that dial fails, the node now dials the address that the
peer advertises, which is its own entry in `--peers`. If the peer answers there, the node's relays and gateways use that address. The node's own
`--peers` still overrides both.

| Option | Why not |
|---|---|
| The leader stores the advertised address | Behind address translation only the stored one works, and 0.4.0 serves that set-up. |
| `member add` refuses a differing address | The same, and it does not help with an address that becomes stale. |

It costs one handshake for each such peer. The stored address stays wrong, so each node logs its failed dials. A member that answers
at neither address can still lead, as before.

The tests are `node::the_advertised_address_replaces_a_listed_one_only_if_that_fails`, on real sockets, and
`sim::writes_commit_after_a_member_is_added_with_another_members_address`, in which the simulator stands in for that dial.

## An old release

After `upgrade finalize`, a node with the previous release was added or readmitted. It stored the log, became a voter, applied the record that
raised the version, and exited. Without a spare voter the cluster had no majority.

The leader promoted by the matched index alone. Each report now has the newest cluster version that its sender supports, and 0.4.0, which
sends none, counts as version 1. The leader promotes a learner only if that covers its own applied version. It promotes an older release
only once it has applied the learner's admission, so a leader whose applier lags cannot miss the raise.

Such a node exits as a learner, with the error that names the version, and is promoted once it runs the new release. Refusing to admit it was
rejected, because 0.4.0 would then wait without saying why.

The tests are `sim::a_node_that_lacks_the_cluster_version_does_not_become_a_voter` and
`consensus::older_release_votes_only_while_it_supports_the_cluster_version`.
