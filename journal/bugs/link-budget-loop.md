# One user's joins made nodes close an honest gateway's link without end (UR3)

**Found by** an independent model tester of the gateway. Nodes had `--memory-limit=1GiB`, and a gateway with a credential admitted one user's 200,000 rooms. Nodes closed its link 44 times in 35 s, and a bystander got no event for 20 s.
28,000 memberships of a rule that reads 60 rows, 11 MB of the gateway's pool, lost the link every 4 s. No release had the bug.

**Cause.** Commit beb7272 [bounded a node's memory for gateway credentials](credential-exhausts-memory.md) by closing the largest link. The gateway learned neither the budget nor the reason, and repeated all its subscriptions on the next node.
Its pool for rooms does not bound what the node counted: the pool follows the gateway's own memory, gateways shared one budget, and a watch counted up to 6.3 KB against 400 bytes in the pool.
The budget's tests used raw links, so none saw what a real gateway does after the close.

**Fix.** The budget was removed. A larger one only moves the loop, and a node cannot tell which user a subscription serves. A sound one changes the link protocol and the gateway's admission, for which there was no time. It was not tried.

**Cost.** The holder of a leaked credential can exhaust a node's memory with subscriptions again, as in a382b02. That bug's file has the design that a fix needs. No format changed.

**Test.** `security::link_memory::a_link_stays_open_while_its_subscriptions_fit_the_memory`, which fails on a build with the budget. In both of the tester's cases, no listener now loses its connection or stalls. The budget's six tests went with it.

**Later.** [A budget that refuses single requests](credential-exhausts-memory.md) followed, and was [undone too](subscription-limit-refuses-others.md). The test above became `subscriptions_stay_within_the_memory_limit_on_an_open_link`.
