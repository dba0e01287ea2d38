# A recovery fell back to an older log when its node lost contact

**Found by** the simulator, in 3 of 3,000 seeds that favoured moves and partitions, as soon as faults went on during `curlew recover`.

**How it showed.** All directories had moved, and every member answered the command. The addressed node asked the member with the newest log to found the
epoch, and was then cut off before it heard of that epoch. After 2 s it founded another from its own, older log. The first epoch was still forming, so its nodes
yielded, and acknowledged writes were deleted. The operator had done all that the manual asks. a382b02 needed no command after a move, but has the same fault in a forced recovery.

**Cause.** `advance_recovery` chose the founder anew at each retry, from the nodes that answered at that moment.

**Fix.** The operation remembers which members were silent when it asked a founder. It asks again only while no other member is silent.

**Cost.** If a member fails for good in the middle of the command, the command times out after 10 s and names it. The operator repeats it.

**Limit.** A member that is cut off before it has answered the command at all still counts as lost after 2 s. That is the command's meaning, and the only loss that the simulator accepts after a move.

**Test.** `consensus::recovery_does_not_fall_back_to_an_older_log_when_members_stop_answering`. Without the fix, a node commits another entry at a committed index.
