# With one slow clock, a pause left cluster time behind for good (UR2)

**Found by** an independent model tester of the gateway. n3 was stopped, and n2's clock was an hour slow. After a pause of 5 s, n2's cluster time stayed 2 to 5 s behind.
Tasks ran that late while it led, and it answered new tokens with `unavailable`.

**Cause.** n1's delayed reports were the upper of two samples, so they lowered n2's estimate. Fresh reports left it there, between the samples.
Since the [fix of UC3](slow-clock-hands-time-to-fast-clock.md), a node with a confirmed estimate ignored its peers' estimates.

**Fix.** Such a node takes a peer's confirmed estimate if that is over 10 ms ahead of its own. The samples still bound the result.
This makes no task early: a node reads its clock after it has taken a report from its mailbox, so a delay only lowers the peer's estimate.
The 10 ms exceed the rounding, by which two nodes would otherwise raise each other's estimates.

Clearing the confirmation when the estimate falls was rejected. The next delayed report would confirm it again, and an unconfirmed node may follow a fast clock.

**Cost.** None in speed or format. The estimate is still behind while the reports are delayed, and by up to 10 ms and the link's delay afterwards.

**Tests.** `the_estimate_of_a_node_with_a_slow_clock_recovers_from_delayed_reports` and `rounding_errors_of_a_peer_do_not_move_cluster_time_towards_its_fast_clock`.

## The fix followed a fast clock rate (VE2)

An independent model tester of the executor showed that "this makes no task early" was wrong. With one voter down, the other follower's clock ran 5% fast, as it can while it is slewed.
Its estimate ran fast too, the leader took it each time that it was 10 ms ahead, and tasks ran early.

A peer's estimate now raises a node's only to the highest that the node has had. The first 5 s after its confirmation are exempt, because an estimate that starts from a delayed report has never been right.
Telling a jump from a drift by its size was rejected: jitter would let a drift through in steps.

**Still open.** If the leader's own rate is the fast one while a voter is down, tasks run early, as on a382b02. Its reports are the same as with a right rate and a slow peer, and following that peer would stop tasks for as long as its clock is behind.

**Tests.** `a_peer_whose_clock_rate_is_fast_does_not_advance_cluster_time` fails without the cap. `an_estimate_that_started_from_a_delayed_report_recovers` covers the exemption, and
`a_node_whose_clock_rate_is_fast_does_not_advance_cluster_time` is expected to fail.

A model tester of the cap (XF3) found its cost: if both clocks of the leader stand still while a voter is down, tasks stay late by that long, as on a382b02.
The cap stays, since late is better than early. `the_estimate_of_a_node_whose_clocks_stood_still_recovers` is expected to fail.
