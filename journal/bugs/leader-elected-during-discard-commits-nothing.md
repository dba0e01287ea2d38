# A node that was elected while it discarded its checkpoint committed nothing

**Found by** an independent model tester of the fixes for damaged files, in 5 of 60 random runs with a sole voter. Release 0.4.0 has it too.

## How it showed

One bit of a sole voter's checkpoint was flipped. The node replayed its complete log, led and reported ready. Every write then failed with
`overloaded` until the next restart. With a small state it happened at the first start.

## Cause

Such a start discards the checkpoint, and ends by replacing the applier's state with an empty one. A sole voter elects itself at once, so the
executor subscribed to the applier's versions in between. The replacement built a new applier without that subscription, and the executor waited
for its first version for the whole term.

## Fix

The subscription outlasts the replacement. Delaying the election until the discard ends would also work, but would leave the applier dependent on
a rule of consensus. The fix costs nothing.

## Test

`applier::tests::the_executor_stays_subscribed_when_the_state_is_replaced` in `curlew-replica`
