# A majority that returned without a write stops the recovered side (UZ2, open)

**Found by** an independent model tester of consensus, on real processes. It is a regression of [the stored protection](bug-protection-from-a-recovery-had-gaps.md); a382b02 rejoins.

**How it showed.** Two of five nodes were cut off and missed a write. Two others crashed, and the fifth kept running, unreachable. The first two were recovered, and acknowledged
20 writes. The crashed nodes returned, and the link healed once they were ready. The recovered side stopped, and the other three served data without those writes. No disk lost anything.
Three nodes suffice, and the missing write may be a call that was never answered. That variant has no test of its own.

**Cause.** The running node spreads its old `running_since_term`, and the regained majority gives a fresh proof. So `protect_writes_from` takes the side for one that
outlived the command, and protects its write from before the outage.

**Why it is open.** No fix was built. The side would have to know that a gap in its majority covered the command. But `history_age` is only a lower bound, so a command from before the gap can
appear to be inside it, and the side would then delete acknowledged writes. The earlier rule, which exempted writes up to `resumption_term`, deleted them (UH1). That is worse than a split
in which both sides keep their data, so the protection stays.

**What an operator can do.** Start the missing nodes on empty directories after a recovery. Once the sides have met, choose one before clients write to the old side.

**Test.** `consensus::majority_that_returns_without_a_write_joins_the_recovery`, expected to fail. It first passes with the fifth node stopped too.
