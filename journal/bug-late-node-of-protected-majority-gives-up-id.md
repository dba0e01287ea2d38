# A late node of a protected majority gives up its id (UZ3, open)

**Found by** an independent model tester of consensus, on real processes. a382b02 loses the majority's writes in this case.

**How it showed.** One of three nodes was cut off and recovered, and the other two acknowledged 20 writes. Their follower stopped, and the link healed. The follower started, and heard the recovered
node before its leader. No node became ready again. No data was lost.

**Cause.** The first report makes `maintain_identity` give up the id for good. The leader's report of the protected write then turns the node back to its own history, which now has no quorum to admit a new id.

**Why it is open.** No fix was built. A node could keep its id until the replacement starts, or until the other members have had time to answer. Both change when a superseded node
stops voting, which every recovery relies on, and no time was left to have that tested independently.

**What an operator can do.** Start the recovered node on an empty directory, and run `recover` on the majority. That keeps the majority's writes, and discards any of the recovered side.

**Test.** `consensus::protected_majority_resumes_when_its_stopped_node_hears_the_recovery_first`, expected to fail. It first passes with the other order of reports, and checks that the operator's steps keep the writes.
