# A recovery gave up the log of a member that had answered it

**Found by** a model that narrowed the loss which the simulator accepts after a move, in a scenario for that check. It was not shown on real processes.

**How it showed.** All directories had moved. Two of three members held an acknowledged write, and one of those was paused. The other answered `curlew recover`,
and was paused 200 ms later. The third founded the epoch without the write, and the command succeeded. The documents promise the newest log among the members that answer.

**Cause.** A report counts for 1.5 s, and the survey waits 2 s for a silent member. So an answer from its first half second had expired when the founder was chosen.
An [earlier fix](recovery-falls-back-to-older-log.md) covered only a member that falls silent after that choice.

**Fix.** The operation remembers who has answered it, and chooses no founder while one of those members is silent. It goes on if the member returns, and otherwise times out and names it.

**Cost.** If a member dies within the command's first seconds, the operator must run the command again.

**Test.** `sim::a_member_that_falls_silent_after_its_answer_loses_nothing`, which lost the write before the fix.
