# With one slow clock, a pause left cluster time behind for good (UR2)

**Found by** an independent model tester of the gateway. n3 was stopped, and n2's clock was an hour slow. After a pause of 5 s, n2's cluster time stayed 2 to 5 s behind.
Tasks ran that late while it led, and it answered new tokens with `unavailable`.

**Cause.** n1's delayed reports were the upper of two samples, so they lowered n2's estimate. Fresh reports left it there, between the samples.
Since the [fix of UC3](bug-slow-clock-hands-time-to-fast-clock.md), a node with a confirmed estimate ignored its peers' estimates.

**Fix.** Such a node takes a peer's confirmed estimate if that is over 10 ms ahead of its own. The samples still bound the result.
This makes no task early: a node reads its clock after it has taken a report from its mailbox, so a delay only lowers the peer's estimate.
The 10 ms exceed the rounding, by which two nodes would otherwise raise each other's estimates.

Clearing the confirmation when the estimate falls was rejected. The next delayed report would confirm it again, and an unconfirmed node may follow a fast clock.

**Cost.** None in speed or format. The estimate is still behind while the reports are delayed, and by up to 10 ms and the link's delay afterwards.

**Tests.** `the_estimate_of_a_node_with_a_slow_clock_recovers_from_delayed_reports` and `rounding_errors_of_a_peer_do_not_move_cluster_time_towards_its_fast_clock`.
