# Postponed access checks starved

**Found by** an independent model tester of the gateways. With a slow access rule whose table was written continuously, 30 of 60 permitted listeners got no event in 12 s.

**Cause.** Since commit 5930dcd, a node runs as many of a request's checks as it has time for, and postpones the rest. Writes had already expired the verdicts of the first ones,
so the gateway queued all of them again in the same order, and the node ran the same ones again.

**The fix.** A check keeps its index in the queue until it has a verdict: after a postponement, an unfinished search for a withdrawal, a failed request or a lost link.
The oldest check is thus first in its request, and advances. Pushing to the front would not ensure that, since the answers of concurrent requests overtake each other.

**Cost.** The queues are B-trees. A new check waits for all older ones, including their searches. Speed was not measured.

**Test.** `grants::tests::every_postponed_check_gets_a_verdict_while_writes_continue`.
