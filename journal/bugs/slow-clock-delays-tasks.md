# One slow clock delayed tasks after a restart (C8)

**Found by** an independent model tester of consensus. With two of three nodes restarted, one of them an hour slow, a task ran 13 s late.

**Cause.** With two clocks that disagree, cluster time continues from the last record's time, which is as old as the idle time and the outage.

**Fix.** A record's time is never ahead of a correct clock. So a node whose clock is over a second behind its own last record knows that it is wrong, and says so in its report.
If exactly one voter does, the others decide. The sender must judge that: to the receiver, a delayed report of a correct clock looks the same.

The first attempt took the greatest of all samples. The simulator failed it, since the wrong clock had just jumped from fast to slow, and its recent samples were still fast.

**What is left.** A clock that is slow by less than the age of the last record gives the same two reports as a correct clock beside a fast one. Following the greater
would run tasks early in that case, so no rule can be right in both. Tasks are then late by at most that age, until a third voter answers.
A second look found one more source of evidence: each node could store its last offset to the cluster time. That needs a new stored field, and misleads in the usual case, where the clock was set or
reset while the node was down. It was not built.

The reproduction now sets the clock back after `init`. Before a cluster has a time, a node that is an hour slow refuses the admin's token as issued in the future.

**Cost.** The peer message format changes. **Tests.** `replica::a_clock_that_is_behind_the_last_record_does_not_delay_cluster_time`, and the expected failure
`a_clock_that_is_slow_by_less_than_the_outage_does_not_delay_cluster_time`.
