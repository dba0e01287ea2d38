# A late node of a protected majority gives up its id (UZ3)

**Found by** an independent model tester of consensus, on real processes. a382b02 loses the majority's writes in this case.

**How it showed.** One of three nodes was cut off and recovered, and the other two acknowledged 20 writes. Their follower stopped, and the link healed. The follower started, and heard the recovered
node before its leader. No node became ready again. No data was lost.

**Cause.** The first report made `maintain_identity` give up the id for good. The leader's report of the protected write then turned the node back to its own history, which had no quorum left to admit a new id.

**Fix.** `reclaim_id` in `rejoin.rs`. A node that gave up its id only for a recovery returns to its earlier condition when it turns back. In between it was silent and its log did not change, so this is a pause.
Any other reason to distrust the id makes the loss final, and the check for an old disk goes on meanwhile. A superseded node still stops voting at once.

**Rejected.** Returning to quarantine: the leader may repeat this boot's fence, which the node has committed, and it would take that for a forked log.

**What remains.** The stored state does not say why an id was given up, so a restart between the two reports makes it final, and the operator must empty the recovered nodes and run `recover` on the majority.
Not storing the distrust would fix that, but superseded nodes that restart could then serve their old data again, which is worse. Storing the reason needs a new format.
Expected to fail: `protected_majority_resumes_when_its_node_restarts_after_hearing_only_the_recovery`.

**Cost.** None.

**Tests.** `consensus::protected_majority_resumes_when_its_stopped_node_hears_the_recovery_first` fails without the fix. `node_with_an_old_disk_does_not_reclaim_its_id` guards the other direction.
