# A node's limit on subscriptions let one user get others refused

**Found by** an independent model tester of the gateways, in commit c51426e. One user with many connections and large room keys filled the limit, and other users' joins got `overloaded`.
After a failover to a fuller node, that user kept most rooms, while small listeners were disconnected and could not resume.

**Cause.** The node judged a caller's share by the gateway's room pool. That pool omits connections with up to 16 KiB of rooms, and is separate for each thread of each gateway.
A gateway that moved sent its rooms in table order, with no caller.

**The fix** removes the limit. A fair one needs the node to attribute each shared room to callers across gateways, and to evict the subscriptions of large callers when another gateway arrives.
Counting small connections or sorting a move's rooms would fix only the case of one gateway thread, so neither was built. The limits on watches, history reads and the mailbox stay.

**Cost.** As in a382b02, [subscriptions can exhaust a node's memory](credential-exhausts-memory.md). That takes a leaked gateway credential, or gateways that admit more rooms than the node
has memory for, which one user can then join. The link protocol changed.

**Tests.** In `security::link_memory`: `a_caller_with_many_connections_and_large_keys_gets_no_other_join_refused`, and `subscriptions_stay_within_the_memory_limit_on_an_open_link`, which is expected to fail.
The failover has no test of its own, because the protocol has no refusal left.

**A limit for each caller alone,** which each gateway derives from the smallest node's memory, was considered and not built. It would have to count small connections, and all visitors without a token behind a proxy are one caller,
so one of them would get the others refused. It would also refuse services that hold many rooms under one subject, and one user could still multiply it by the number of gateways.
