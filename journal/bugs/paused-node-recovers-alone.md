# A node that was paused during `recover` founded the epoch alone

**Found by** the simulator, in seed 94007 of 100,000 at f6a44b9. It was not shown on real processes.

**How it showed.** All directories had moved, and all three nodes were up. The node that got `curlew recover` was paused 8 ms later, for 2.7 s. As it resumed, it founded
an epoch with itself as the only voter. Its clock was wrong, so records got a time 533 ms ahead. Had its log been older than another's, acknowledged writes would have been lost.

**Cause,** from the trace and by reading. `advance_recovery` ends its survey 2 s after the command began. The node's own pause counts towards that, and the
members count as silent before it has heard them again.

**Fix.** The survey counts only the time in which the node has run, as the election timers do. A pause that outlasts the command's timeout fails it, and changes nothing.

**Test.** `sim::a_pause_of_the_asked_node_makes_no_member_count_as_lost`, which was expected to fail before the fix.
