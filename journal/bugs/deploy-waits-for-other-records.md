# A deploy, and every write behind it, waited for a backlog of slow calls

**Found by** an independent model tester of the executor. With round trips of 10 ms, a deploy during a burst of 600 slow mutations stopped all writes for 5 s.

**Cause.** A deploy needs a drained overlay, and nothing ran until it had one. But the next turn then went to a finished slow run, whose record had to drain too. The leader committed one record in each round trip.

The find proposed to put the deploy ahead of the deferred entries. That was not enough: the records that [clear dropped fields](dropped-field-stays-in-checkpoints.md) are chosen even earlier, and one is due whenever the overlay is drained.
So a deploy soon after one that dropped a field stopped all writes until the whole table was cleared.

**Fix.** When a deploy or a dry run is next in the window, the executor adds no other record of any kind until it has had its turn.

**Cost.** A slow result that the deploy overtakes runs again. After a dry run, only one that read the time does.

**Tests.** In `curlew-replica`, `a_deploy_precedes_slow_calls_that_finish_in_each_round_trip` and `a_deploy_and_later_calls_precede_the_clearing_of_dropped_fields`.
