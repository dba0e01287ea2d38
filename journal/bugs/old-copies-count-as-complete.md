# A recovery from old copies gave a serial key twice, and some recoveries paused actions silently

**Found by** two independent model testers, of the operator's tools and of the core. Each made both finds. Release 0.4.0 has both.

**How it showed.** Two of three data directories came back from a file backup, and the nodes detected the copies. After `curlew recover`, the key of a lost, acknowledged order went to
another order. A charge that had succeeded was sent again, got status 409, and was recorded as unpaid without `isUncertain`. With the two directories emptied instead, the recovery did
pause the actions, but said so only if `--lost` had a name.

**Cause.** A copy counted as a complete log, because moving all directories loses nothing. But no node can tell a recent copy from an old one. The notice came from the command's flags, and not from what the recovery had decided.

**Fix.** Copies count as complete only with `--latest-copies`, which `curlew dev` passes. The recovery's response says whether records may be missing, and the command prints the notice from that.

**A regression on the way.** A recovery that may lose records dropped a logged removal of the node that starts the epoch, since that node may be the only one left. A move without the flag then undid an
acknowledged removal, which `moved_cluster_keeps_the_removal_of_its_founder` showed. The removal now stays whenever all the remaining members take part.

The simulator's operator also moved directories without the flag, and never resumed, so 11 of 1,200 seeds waited for paused actions. It now follows the manual, and passes the flag.

**Cost.** A move of all directories without the flag skips serial keys, and needs `curlew resume`. A node of 0.4.0 that runs the command still counts copies as complete.

**Test.** `a_recovery_from_copies_pauses_actions_and_says_so_unless_they_are_the_latest`. The pause and the skip of keys have one condition.
