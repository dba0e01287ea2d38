# The size limit rose while the smallest voter repaired its disk

An independent model tester of the core found it. The voter with the lowest limit, 8 MiB, started on an empty disk. While it caught up, the full cluster accepted 20 MB more, which that node then had to hold.

## Cause and fix

The leader took the least limit of the members whose `MemberStatus::voter` was true. That is false while a member catches up. It now counts every member that is neither a replica nor lost, and one that is silent still keeps the limit from rising.

Cluster time had the same mistake: a repairing voter's correct clock did not count, so one slow clock of three set the time. Such a clock now counts while it reports. A silent one does not, because it is no part of a majority.

The other readers of that field need the members that vote now: a gateway's count of a majority, the choice of a successor at shutdown, the number of concurrent checkpoints, and the output of `status` and the metrics.

## Cost and tests

A voter that was added and has not started keeps the limit from rising, as a stopped one does.

`a_voter_that_catches_up_bounds_the_size_limit_unlike_a_replica_or_a_lost_member` and `the_clock_of_a_voter_that_catches_up_counts_while_it_reports`.
