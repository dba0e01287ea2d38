# Two more recoveries deleted the writes of a majority that had resumed (UC4, UC5)

**Found by** an independent model tester of the core.

## A recovery on a removed node (UC4)

**How it showed.** n3 was removed and stopped before it learned that this had committed. In an outage of n1 and n2 it was recovered. They resumed and acknowledged 20 writes, and deleted them when n3 returned.

**Cause.** The recovery dropped the removal but kept its position, so it superseded the configuration of n1 and n2. They [recorded no resumption](recovery-erases-resumed-majority.md), because no *member* was silent.

**Fix.** A removed name that is silent counts too. Ending the fork before the removal was rejected: that position also identifies the founding entry.

**Cost.** A cluster that has removed a member appends one entry after each restart of all nodes.

**Test.** `majority_that_resumed_keeps_its_writes_against_a_recovery_on_a_removed_node`

## A second recovery yields to a longer fork (UC5)

**How it showed.** A leader with ten uncommitted entries was recovered alone. Its followers resumed with writes, and one lost its disk. `recover` on the other succeeded, and it then took the leader's data.

**Cause.** A forming history yields to a formed one that has kept its inherited configuration. That test compared indexes only, and the uncommitted entries reached past the resumption's index, in an earlier term.

**Fix.** It uses `Membership::extends`, like the other comparisons, and the comparison of indexes is gone.

The data then stayed, but the script still served the wrong side. The rival leads again as soon as the survivor's history is forming, and the empty node joined it 30 ms before it heard of the recovery. My first guess,
that it left a founder which it knew, was wrong, and its test passed without that fix. Now a node leaves a history whose holder still answers only for a rival that awaits it or has a majority.

**Tests.** `recovery_with_resumed_writes_does_not_yield_to_a_longer_fork_of_an_earlier_term` and `awaited_node_does_not_leave_a_founder_that_answers_for_a_rival`
