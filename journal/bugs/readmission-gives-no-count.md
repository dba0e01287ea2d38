# A readmission cannot say how many records the cluster lacks

**Found by** a model reader of the documents. The manual promised the count, and a known issue withdrew it.

**How it showed.** A lost majority had elected a leader, written, and compacted its log. `member readmit` said that the logs no longer show the count. It said the same if a later term
might have replaced a tail that a recovery had committed.

**Cause.** Consensus compared terms in the retained log, and the point of divergence was no longer in it.

**Fix.** The state remembers the last record of each of 4,096 branches, and every term starts one. Two histories therefore share the records through the earlier end of their last common
branch. A sealed node that cannot count sends its branches, and the command compares them with those in a page of the cluster's log. It ignores a page of another epoch.

Storing the terms' boundaries in checkpoints was rejected, because it changes a format, and helps no existing directory.

**Cost.** A message from the applier to the driver in each term, and one more request in such a readmission.

**Limits.** A damaged or forked log has no count, since its end or its state is not to be trusted. Nor has a history that the other side has left over 4,096 terms behind.

**Tests.** `end_to_end::readmission_counts_the_missing_records_of_a_compacted_log_that_replaced_the_recovered_tail` replaces the expected failure of that name in `curlew-consensus`, whose
test cluster has no branches. `two_histories_share_the_records_through_the_earlier_end_of_their_last_common_branch` covers the comparison.
