# A removal was forgotten, or left no majority (C2, C3)

Found by an independent model tester of consensus and storage.

**How they showed.** C2: on an idle cluster, `member remove` succeeded, the removed node was wiped, and after a restart the others
waited for it for ever. C3: a removal within six election timeouts of another voter's crash was accepted, and left that dead voter in
a quorum of two.

**Cause.** A configuration takes effect at the commit index, which was stored only with a later write. And the leader judged the new
quorum by answers from before the request.

**Fix.** Every node now stores its commit index as soon as a configuration commits. For each request and each configuration, the leader
appends one empty entry. It proposes the change only when a quorum of the *new* configuration has stored that entry, and answers only when
the entry after the change has committed. A node that stored that second entry has stored the commit too, so every later majority has a
node that knows of it. The entry replaces the heartbeat round that kept a deposed leader from answering.

**Rejected.** Waiting only for the leader's own write: a majority without the leader would still have forgotten. Confirming by a heartbeat
round: a voter with a full or stalled disk answers heartbeats.

**Cost.** Two empty entries, and about 40 ms more, for each change.

**Tests.** In `curlew-consensus`: `acknowledged_removal_survives_a_power_loss_of_an_idle_cluster`, `removal_just_after_a_crash_is_refused`
and `removal_does_not_count_on_a_voter_that_cannot_write`. In the simulator: `power_loss_after_removal`.

Two tests of moved clusters began with a change that was acknowledged although no node had stored its commit, which is this bug. They now
reach the same logs with a change that every node has stored and none knows to be committed, and keep their assertions.
