# A cut-off majority yields although it never stopped as a whole (UZ1, open)

**Found by** an independent model tester of consensus, on real processes. a382b02 has it too.

**How it showed.** One of three nodes was cut off and recovered, and the other two acknowledged 20 writes. No disk held them after either of these:

- A: their follower stopped, the recovered node restarted 3 s later, and the link healed. Their leader ran throughout.
- B: their follower restarted, their leader stopped before that follower was ready, and the link healed.

**Cause.** `protect_writes_from` needs a proof of a majority that is younger than the recovery. A: the recovery's age, `history_age`, starts again with the
process that reports it. B: the proof belongs to one boot, and a node in quarantine has none.

**What failed.** For A, a history that a node has known since its start was reported with an unbounded age. That keeps the writes. But then a running node whose majority
ended *before* the command is a rival too, once the founder has restarted. In `running_node_whose_majority_ended_before_the_recovery_rejoins`, with writes on the founder and its restart added,
both nodes stopped until an operator chose a side. Without the change they converge. It was undone. Telling the two apart needs the recovery's age across restarts, and consensus trusts no wall clock.

**Not tried.** For B, reports could carry the age of the sender's last proof, so that a restarted node inherits it. That changes the peer protocol, and widens the rule
behind [a regression](bug-regained-majority-stops-a-recovery.md). No time was left to have it tested independently.

**What an operator can do.** Stop the missing nodes before `recover`. If they have served since, copy their directories before the sides meet.

**Tests.** In `consensus`, expected to fail: `last_node_of_a_cut_off_majority_keeps_its_writes_after_the_founder_restarts` (A) and
`cut_off_majority_keeps_its_writes_through_overlapping_restarts` (B). Each first passes without its trigger.
