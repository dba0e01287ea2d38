# Malformed link messages from a gateway credential (a lead, not confirmed)

The independent model review of the release noted that nothing tested them, although nodes do not trust such a gateway.

A test now sends a real node valid requests of 18 forms, each with one byte replaced or one number set to the largest. A run of 60,000 of them, on a build that checks for overflows, found no
crash, no hang and no logged panic, and the node restarted from its log afterwards. It closes the link on an unreadable message, and answers the others. No product code changed.

It does not cover several nodes, or floods of well-formed requests. Those can [exhaust a node's memory](credential-exhausts-memory.md).

**Test.** `malformed_links::damaged_requests_of_every_kind_leave_the_node_and_its_data_intact`, with 3,000 messages.
