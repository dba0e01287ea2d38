# An action that started before an upgrade was finalized was never found by its key

**Found by** an independent model tester of the operator's tools.

**Symptom.** For an occurrence that was first claimed at cluster version 1, `ctx.tasks.get` returned null and `task retry KEY` found no task,
also after the finalization. So the guide's guard scheduled a second occurrence, and the origin got two idempotency keys.

**Cause.** [The earlier fix](started-action-loses-its-key.md) needs the task key `Started`. Version 1 stores such an occurrence under `Unkeyed`, and no later claim moves it.

**Fix.** Each node indexes those tasks by the application's key in `UNKEYED_ACTIONS_TREE`, which it builds when it loads a state and maintains with each write of a task.
`Version::trees` omits that tree, so records, hashes, checkpoints and the data size stay those of release 0.4.0. A scan of the unkeyed tasks was rejected, because
it makes each lookup of a missing key linear. Moving the tasks was rejected, because that cannot start before the finalization.

**Cost.** Each write of an unkeyed task decodes its leading fields, and loading an application with integrations reads every unkeyed task once. The index has one entry for each such
occurrence, outside the size limit. A lookup of a missing key searches it before the finalization, and afterwards only while it has entries or in a past state.

**Limit.** A node of release 0.4.0 runs its own lookup, so the guard fails while one leads, which a run confirmed. No later release can change that, and the changelog says so.

**Tests.** `a_key_finds_an_occurrence_that_was_claimed_at_the_first_cluster_version` and the three tests after it, and
`test_an_upgraded_leader_finds_an_action_that_0_4_0_started`. That last test is skipped unless `CURLEW_PREVIOUS_BIN` names a binary of 0.4.0.
