# Gateways' links can exhaust a node's memory (partly open)

**Found by** a model developer who read the code for [malformed link messages](malformed-link-messages.md). On a local node with `--memory-limit=1GiB`, one link subscribed to 4.1 million rooms,
and the node's peak went from 62 to 1,725 MiB. It needed no token.

**Cause.** Only the gateway bounded what its link makes a node retain. A node does not trust the holder of a gateway credential, and honest gateways bound their rooms by their own memory.
So many of them, or one on a far larger machine, could also ask more of a node than it has.

**A failed attempt.** Commit beb7272 closed the largest link past an eighth of the node's memory. That [let one end user stop an honest gateway](link-budget-loop.md), so it was undone.

## The fix

No limit closes a link now. Each is for the node as a whole, and for every kind of link.

| What | Limit | Past it |
|---|---|---|
| Access watches | A sixteenth. In its last quarter, a watch covers whole tables and indexes, and so is small. | The verdict covers only the version that it read. The gateway already handles that: it checks again before each event, and in the background. |
| History reads that wait for the stream | 16 MiB | `AnswerDiscarded`, after which the gateway asks again. |
| The router's mailbox | 4 MiB of encoded requests for each link | The link's reader waits until the router has handled them. |

A first version did not widen watches. In the model tester's case of 28,000 memberships whose rule reads 60 rows, most then had none, and their checks delayed events by 7 s. With widening, the longest delay is 250 ms.

A limit on subscriptions [let one user get others refused](subscription-limit-refuses-others.md), so it was undone. They are unbounded again.

**Cost.** The link protocol changed. A listener without a watch costs a check before each delivery, and up to 5,000 background checks a second for each gateway.
While its socket is blocked with events unread, its checks follow each other without a pause. Speed was not measured.

**Tests.** In `security::link_memory`, those that are not expected to fail.

## Open: what each link holds by itself

A link may hold 64 MiB of identities, 64 MiB of unread responses, and a message of 64 MiB, which can be dozens of times larger once decoded. The holder of a credential can open any number of links.

A limit on links by that worst case would admit five on a node with 1 GiB, and an honest gateway opens one or two for each thread. A limit on their sum needs a way to refuse, or else it closes honest links again:
the sender fills the table of identities without asking, and a link that acknowledges events without reading them can only be closed. A fix needs limits that the node grants to each link and can lower, and
an identity for each gateway that a holder of the shared credential cannot multiply. That is a feature, and was not built.

Expected to fail: `a_node_accepts_no_more_links_than_it_has_memory_for`, `the_identities_of_all_links_stay_within_the_memory_limit`,
`a_message_of_many_empty_addresses_stays_within_the_memory_limit` and `subscriptions_stay_within_the_memory_limit_on_an_open_link`.
