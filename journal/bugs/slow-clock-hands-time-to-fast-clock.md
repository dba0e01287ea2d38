# A slightly slow clock handed the cluster time to a fast one (UC3)

**Found by** an independent model tester of the core. n1 was 1.5 s slow, n2 an hour fast and n3 right. When n3 stopped, the cluster time jumped an hour, and a task ran 30 minutes early.

**Cause.** The [fix of C8](slow-clock-delays-tasks.md) follows the other clock whenever exactly one is behind its last record. It did so even where a running, correct estimate existed.

**Fix.** An estimate is *confirmed* once it has come from three clocks, or from two that agree. A node keeps a confirmed estimate as its third sample, and reports it. A node that restarts
takes a peer's. The rule of C8 applies only while no reachable voter has one. So the rest of C8 and TR2 now needs both voters to have restarted: before, a restart of the slow one was enough.

Applying the rule only before a node's first estimate would not have worked. That estimate can precede the replay of the log, and so the knowledge that a clock is slow.
A node took a peer's estimate only once, because nodes that kept taking the greater of each other's would creep ahead by their rounding. That [left a lowered estimate behind](delayed-reports-slow-cluster-time.md).

**What is left.** Both voters restart, the third stays away, one clock is over 1 s behind the last record and the other is fast. The time then follows the fast one. That takes two wrong clocks, one of
them wrong by more than the outage, and gives the same reports as C8. Limiting the jump to the slow clock's lag was rejected, since tasks would be late again with one wrong clock.
`two_wrong_clocks_do_not_advance_cluster_time_after_a_restart` is expected to fail.

**Cost.** The peer message format changes. **Tests.** `a_slightly_slow_clock_does_not_hand_a_running_estimate_to_a_fast_one` and `a_restarted_node_continues_the_estimate_of_one_that_kept_running`.
