# A majority that returned without a write stops the recovered side (UZ2)

**Found by** an independent model tester of consensus, on real processes. It was a regression of [the stored protection](protection-from-a-recovery-had-gaps.md); a382b02 rejoins.

**How it showed.** Two of five nodes were cut off and missed a write. Two others crashed, and the fifth kept running, unreachable. The first two were recovered, and acknowledged
20 writes. The crashed nodes returned, and the link healed once they were ready. The recovered side stopped, and the other three served data without those writes. No disk lost anything.
Three nodes sufficed, and the missing write could be a call that was never answered.

**Cause.** The running node spread its old `running_since_term`, and the regained majority gave a fresh proof. So `protect_writes_from` took the side for one that
outlived the command, and protected its write from before the outage.

**Fix.** [The two times of `activity.rs`](cut-off-majority-yields-after-restarts.md). A side's time stops at an outage, and only a new write starts it again, so a majority that merely returns stays older than the command.
That was unsafe while the recovery's age was only a lower bound. It is now exact or unknown, and a node that yields keeps its old files.

**What failed.** The first version also yielded when the recovery had taken no write. A call that was pending during the outage commits when the majority returns, and its client may get the answer,
so that lost a write for no gain. A report now says whether the recovery is unused, and then any majority after the command protects its writes, as before.

**What remains.**

- If all recovered nodes have restarted at once, or were recovered again, no node knows the command's time. The run is then the same as one in which the command preceded the old side's write, which
  must be protected. So the sides are rivals. Expected to fail: `majority_that_returns_without_a_write_joins_a_recovery_that_has_restarted`.
- If the recovery has writes, such a pending call yields although it committed after the command. No node knows whether its client heard of that. Protecting it is this bug's three-node form, so no test expects both. It stays in the kept files.

**Tests.** In `consensus`, these fail without the fix: `majority_that_returns_without_a_write_joins_the_recovery` and `unanswered_call_from_before_the_command_does_not_stop_the_recovery`.
`call_that_commits_after_the_command_survives_an_unused_recovery` failed with the first version.
