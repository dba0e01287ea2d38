# A sealed node expired the only copy of acknowledged records

**Found by** an independent model tester of other testers' leads.

**How it showed.** A lost member returned after `--log-retention-time`, and deleted the 10 records that the recovered cluster lacked before it could be readmitted.

**Cause.** The retention ran in every role, by the node's own wall clock.

**Fix.** The router reports the node's standing at each tick. Size and age apply only while the node serves, and age is in cluster time. The first check of age waits for one interval, up to a minute, because lost members that start together can serve for a moment. A sealed node removes nothing, even from a full disk. Any other node that does not serve still does on a full disk, which may be what keeps it from serving.

**Cost.** A node that is cut off or sealed keeps deleted values past the retention time. A sealed node with a full disk needs space from the operator.

**Tests.** `test_a_sealed_node_keeps_its_log_past_the_retention_time` in `interop`, and `the_limits_apply_only_while_the_node_serves_and_a_sealed_node_removes_nothing` in `curlew-replica`.
