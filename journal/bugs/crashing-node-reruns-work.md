# A crashing node ran the blamed call again

**Found by** a model that repeated the fault tests under load. `work_in_which_a_node_crashed_does_not_run_again_but_a_kill_blames_nothing`
failed in 3 of 139 runs, with a third run of the call about 160 ms after the crash.

**Cause.** The process outlives a crash by 250 ms to report it. The report went to the peers and to a file, but not to the node's own
executor. A gateway returns to its own node shortly after a cluster's start, and resends its pending calls. That attempt ran on the crashing node.
No answer was wrong, and the node was about to exit anyway.

**Fix.** The reporter also blames the work locally. It does so after the broadcast and the file, since the crashed thread may hold a lock that it needs.

**Tests.** `an_attempt_that_reaches_a_crashing_node_does_not_run` failed 3 of 3 times without the fix. The older test counted exactly two runs of the call, which a
resend before the crash would also break. It now asserts that none starts after the crash.
