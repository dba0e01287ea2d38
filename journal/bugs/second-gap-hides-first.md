# A gap of an archive was never filled once the next timeline had ended

**Found by** an independent model tester of the operator's tools, by reading. Another model tester reproduced it. One node had the records between timelines 1 and 2, and was down. Timeline 2 ended too, by a recovery or by
a second gap. Although the node had returned, an export of its records failed as not covered.

**Cause.** The backup [filled and held](records-before-recovery-not-archived.md) only the gap before the timeline that it was writing.

**Fix.** It also fills each earlier gap of the last day, if the cluster's history still has the base that follows that gap. All gaps wait at once, and the hold stays on the earliest.

**Cost.** While a member is down, the hold starts at the earliest such gap. Its limits of a day and 4 GiB are unchanged.

**A regression of the fix**, found by an independent model tester of it. If the cluster was idle throughout timeline 2, the filled timeline 1 met both later ones at one record. `--until` refused that record as
ambiguous, because it compared only two timelines. It now compares each with the next. `a_record_at_which_three_timelines_meet_is_not_ambiguous` shows it.

**Still open.** That fix did not repair the run with two gaps. The backup now asks for the first one's records, but the leader lacks the log that the returning node needs. That node therefore fetches a checkpoint, and
discards its own log, held segments included. Points in time are lost, but no row.

**An attempt, which was undone.** A node kept its held retired segments before the hole, and read them for a member's `ReadBatches`. The test below then passed, because it needs only record 3. But timeline 1 reached only record 59,
and timeline 2 starts at 119: installing a checkpoint empties the live segments, whose entries may be uncommitted, and the attempt did not retire them. By reading, the kept segments also escaped the limit of 4 GiB and the rule for a full
disk, and nothing kept them apart from a later log that a recovery restarts at a lower index. A complete fix needs all three changes in the log's storage, and was not built.

**Tests.** `test_a_gap_is_filled_after_a_recovery_has_ended_the_next_timeline` in `interop/test_archive_faults.py`. `test_a_member_that_returns_after_a_second_gap_fills_the_first` is expected to fail.
