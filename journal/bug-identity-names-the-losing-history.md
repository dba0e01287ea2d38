# A node's identity names the losing history (open)

**Found by** seed 8668 of `forced_recoveries_amid_faults_end_in_one_history`. Not shown on real processes.

**Symptom.** After two rival recoveries, all members are ready at one index, but the leader's `identity.history` names the losing history while its data is the winner's.

**Probable cause, from reading the code; not traced.** `join` draws a new `next_id` only when the cluster id changes, so two histories of one cluster can admit the same id.
`adopt_next_id` stores the history whose admission the node sees. The other history's leader addresses the same id, and can then replicate its log to the node.

**Restart, from reading the code; not run.** `is_same_history` uses `identity.history` only if the loaded log has no configuration at or before the checkpoint. Then, unless the checkpoint's
`recovery_count` is lower than the identity's, the node treats its intact log as damaged, keeps only the checkpoint, and needs a new id. Entries after the checkpoint then depend on the other nodes.
Also, `is_log_compatible` would accept the winner's log as part of the losing history, if the node joined that one.

**Proposed fix, not tried.** Remember the whole `History` in place of `asked_cluster_id`, and draw a new `next_id` when it changes. No stored format changes. It does not repair an identity that is already stored.
The extra draw changes the random schedule, so a pass of seed 8668 would not prove the fix. It needs a directed test in which two histories admit one node.

**Test.** `identity_names_the_winning_history_after_rival_recoveries` is expected to fail. It matches the harness's symptom, and does not inspect the identity.
