# The holder of a gateway credential can exhaust a node's memory (open)

**Found by** a model developer who read the code for [malformed link messages](bug-malformed-link-messages.md). On a local node with `--memory-limit=1GiB`, one link subscribed to 4.1 million rooms,
and the node's peak went from 62 to 1,725 MiB. It needed no token.

**Cause.** Only the gateway bounds its rooms, and a node does not trust this one. By reading, more has no bound for the node as a whole: access watches, whose ids the gateway chooses,
history reads ahead of the stream's start, requests in the router's mailbox, and the number of links, each with up to 64 MiB of identities and 64 MiB of unread responses.
Honest gateways bound their rooms by their own memory, so many of them, or one on a far larger machine, can also ask more of a node than it has. That was not run to exhaustion.

**The attempt.** Commit beb7272 counted the subscriptions, watches, waiting history reads and identities of each credential's or relayed link. Past an eighth of the node's memory, it closed the largest link.
The same flood then peaked at 144 MiB. But it [let one end user stop an honest gateway](bug-link-budget-loop.md), which takes no leaked credential, so it was undone.

**What a fix needs.** The node must refuse new work, and keep what it has admitted.

1. The node counts as beb7272 did. It answers a subscription or an access check past the budget with a refusal, which the link protocol lacks, and reports the budget's use in its status.
2. The gateway turns that into `overloaded` for the join. It charges each caller what the node counts, watches included, and refuses its largest caller first.
3. A gateway that moves to a fuller node, or whose watches grow when they are checked again, drops the connections of its largest callers until the rest fit. It does not repeat the same set.
4. Each gateway has a share, so that one cannot starve the others. They all hold the same credential, so a share needs an identity that a holder cannot multiply. The same goes for a limit on links.
5. Only a link that ignores refusals is closed.

**Tests.** `subscriptions_stay_within_the_memory_limit` and `a_node_accepts_no_more_links_than_it_has_memory_for`, in `security::link_memory`, are expected to fail. Watches, history reads, identities and the mailbox have no test.
