# A recovery through a removed node succeeded, but reported a timeout

**Found by** the simulator: seed 1405 of `forced_recoveries_amid_faults_end_in_one_history`. It was not run on real processes.

**How it showed.** Of two members, one had a damaged log and the other an old disk, so the cluster rightly waited for an operator. `recover` went to a third
node, which had been removed. The members started a new epoch and became ready. After 10 s the command failed with `no answer from n1, n2`, although both answered.

**Cause.** The command ends when its node adopts the new history. The founder's log ended before the removal, which the removed node had committed.
For that node the new history was therefore a rival. It does not adopt a rival, and `collect_views` counts a rival's nodes as silent.

**Fix.** The operation remembers the founder that it asked. On a node that is no member, it also succeeds when that founder leads a rival history. The founder was of no
rival history when it was chosen. The rules for choosing a founder and for joining a history are unchanged, so the removed node keeps its data.

**Rejected.** Letting the removed node adopt the history would weaken the rule that protects writes after a membership change. Refusing the command there would
contradict the manual, which allows any node.

**Limit.** As before, only members' logs are candidates. Writes that only a removed node holds are not recovered, and stay in its directory.

**Cost.** None.

**Test.** `consensus::recovery_through_a_removed_node_succeeds_when_the_founder_lacks_the_removal`. Without the fix, the command ends with that timeout.
