# The recovered side does not see a rival whose resumption is uncommitted (open)

**Found by** seed 5546 of `forced_recoveries_amid_faults_end_in_one_history`. Not shown on real processes.

**Symptom.** `check_rivalry` refused a node's claim to be a rival. Its log held an uncommitted resumption record of term 4 and two writes after it. The recovery ended in term 2.

**The check was wrong.** Those writes [may have been acknowledged](recovery-erases-resumed-majority.md), so the node must keep them. The check now accepts that, but only if the entry repeats the
committed configuration, the harness itself proposed the next entry, and the recovery lacks that whole term.
Tests: `rivalry_check_accepts_an_uncommitted_resumption_record` and `rivalry_check_rejects_a_resumption_without_a_write`.

**What stays open.** Reports carry only the committed configuration, so the recovered side takes that node for a superseded one. It keeps serving, and a further recovery awaits the node, which never joins.
The node's own status names the rivalry, and no data is deleted.

**Not tried.** Reporting the record. One node without a majority would then stop a recovered minority, for a write that may never have committed.

**Test.** `second_recovery_does_not_await_a_rival_with_an_uncommitted_resumption` is expected to fail.
