# A query that had thrown lost an optimistic update

**Found by** an independent model tester of live queries, who saw it in two runs and left it as a lead. Another reproduced it with a scripted gateway, and not on real nodes.

**How it showed.** A TypeScript live query had failed, and its watch was behind. A mutation with an optimistic update committed. The watch then got a late result from before that commit, and showed it without the update.

**Cause.** A committed update is removed once no view lists it, and a failed view listed none.

**Fix.** A failed view lists the updates that its error does not reflect, and still does not show them. Keeping all of them was rejected, because they would accumulate for as long as the query throws.

**Cost.** None for a query that does not throw.

**Tests.** "a late result keeps the update of a mutation that committed while its query had failed", and "a failed query releases a committed update once its error is as new", which passed before too.
