# A recovered node answered no query (C5)

**Found by** an independent model tester of consensus.

**How it showed.** A lagging follower founded a new epoch and was ready, but every query without a cursor timed out.

**Cause.** The router's queue of read barriers began with an index of the old history, beyond the end of the new log. Only a replaced state cleared it.

**Fix.** A change of epoch clears the queue too, and the waiting requests get a new barrier. It costs nothing.

**Test.** `a_barrier_of_the_previous_history_holds_no_read_after_a_recovery` in curlew-replica.
