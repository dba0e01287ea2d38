# `deploy --allow-drop` removed a started action with its handler

**Found by** an independent model tester of [the handover of actions](handover-loses-actions.md). The origin had the request, and no handler ran.

**Cause.** The permission to drop a declaration's scheduled tasks covered its started occurrences, although the guide says that their handlers always run.

**Fix.** A deploy or a rollback that would remove a started occurrence fails, whether it drops the action or changes its arguments. An occurrence whose handler has failed for good does not count, as for `task cancel`.

A plain refusal had been rejected, because retries can last for days, and would block an urgent rollback. So `--allow-drop NAME.started` permits the loss explicitly. It is a name in the existing list, and needs no new argument of `$deploy`.

- The leader checks the claims at the deploy's start and before its last record. They are bounded by the actions' concurrency, and alone show the first attempt of a task without a key.
- Any other started occurrence has its own stored form, which the pass over the tasks finds. A search before the last record would have read every task in one step.
- In a backfill, every node makes that pass. The staged deploy therefore lists the protected actions, after its other fields, and only at cluster version 2. An older record lists none, and replays as before.

**Cost.** Dropping a busy action takes a pause or two deploys.

**Tests.** `started_actions` in `curlew-state`, and `end_to_end::no_deploy_drops_the_handler_of_a_started_action`.

## Before an upgrade is finalized

At cluster version 1, the fix checked only the claims and the first 512 tasks, at the deploy's start. An independent model tester of the fix showed the gap with two new nodes, one of 0.4.0 and 3,000 other tasks:
a rollback with `--allow-drop` removed an action that waited for its retry. A rollback is the only deploy that an upgrade admits.

**Fix.** For an action that the staged deploy does not list, the leader reads the claims and every task before the last record, and fails the deploy there. A node of 0.4.0 applies that record like any other failure, and `curlew verify` agreed on all three nodes.
The permission `NAME.started` is now a line of the plan's descriptions, which every version stores, so a new leader knows it. The leader's memory would have lost it, and bytes after the epoch would have changed a record of version 1.

**Cost.** That one step takes time in proportion to the number of tasks. A leader of 0.4.0 makes no check.

**Test.** `at_the_first_cluster_version_the_last_record_of_a_deploy_checks_for_started_occurrences`. It replaces a test that asserted the gap.
