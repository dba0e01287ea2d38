# Two histories admit one Raft id

**Found by** seed 8668 of `forced_recoveries_amid_faults_end_in_one_history`. Not shown on real processes.

**Symptom.** After two rival recoveries, all members were ready at one index, but the leader's `identity.history` named the losing history while its data was the winner's.

**Cause.** `join` drew a new `next_id` only when the cluster id changed, and a founder never did. So two histories of one cluster could contain the same id. A leader addresses
a node by its id alone, and could replicate its log to a node that had joined the other history.

The simulated cluster now checks that no id is in the applied configurations of two histories. Before the fix that check failed in seed 8668, and in 15 of 354 other seeds.

**Fix.** `reserve_next_id` draws a new id whenever the node joins or founds another history than the one that it last asked. It does not repair an identity that is already stored.

**What failed.** Changing only `join`. A node that had asked one history still founded the next under the same id.

**Cost.** A node that turns between two histories is admitted again each time. No format changed.

**Test.** `node_does_not_reuse_an_id_that_another_history_has_admitted` in `consensus` fails without either part. It replaces the test of seed 8668, whose schedule any change can shift.
