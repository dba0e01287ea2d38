# The holder of a gateway credential could exhaust a node's memory

**Found by** a model developer who read the code for [malformed link messages](bug-malformed-link-messages.md). On a local node with `--memory-limit=1GiB`, one link subscribed to 4.1 million rooms,
and the node's peak went from 62 to 1,725 MiB. It needed no token.

**Cause.** Only the gateway bounded its rooms, and a node does not trust this one. Three more things had no bound for the node as a whole: access watches, whose ids the gateway chooses,
history reads ahead of the stream's start, and the identities that each link stores, at up to 64 MiB a link.

**Fix.** The router counts all four for each such link (`router/link_budget.rs`). Once they pass an eighth of the node's memory together, it closes the largest link. Closing the one that asked last would let
a holder keep the budget and starve the others. Relayed links count too, since a follower relays a credential's link under the cluster secret. The same flood now ends at a peak of 144 MiB, or 206 MiB with short addresses.

**Cost.** A gateway's pool for rooms is a twelfth of its memory, and a node counts less for a subscription, or about an eighth more with a watch of one row. So the budget holds the full pool of one gateway on a machine like the node's,
which is about 9 million subscriptions on 16 GiB. Credential gateways that need more from one node lose their links, where they used to take the data's memory. The links of gateways with the secret are not counted unless they are relayed,
and those carry no stream. Each step of the router makes one more pass over the counted links. That was not benchmarked. No format changed.

**Tests.** `security::link_budget`, end to end. Those of subscriptions, history reads and identities were seen to fail without the budget.

**Open.** Each link may still hold 64 MiB of unread responses, and a node does not limit the links. A limit low enough would refuse honest gateways, which open several for each thread.
`a_node_accepts_no_more_links_than_it_has_memory_for` is expected to fail. By reading, requests that wait in the router's mailbox are not counted either.
