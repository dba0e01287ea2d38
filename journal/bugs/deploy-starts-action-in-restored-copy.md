# A deploy made a restored copy send requests

**Found by** an independent model tester of an application's life cycle. After a restore, a deploy turned a task into an action, and the staging copy sent the restored occurrences.

**Cause.** A restore pauses the actions that are declared at that time, by name. An action that a deploy added had no pause either.

**Fix.** While any action has the pause of a restore or a recovery, a deploy gives that pause to each action that it adds, and says so in its plan. An application without actions has no such pause, and its operator no reason to run `curlew resume`.
There a deploy pauses only the tasks that become actions, since only they can have restored occurrences. Pausing every new action there was rejected: it would surprise a production cluster that was restored long ago.

**Cost.** A changed rule for applying a deploy, at cluster version 2. A cluster that has ever been restored needs `curlew resume` if its first action is a former task.

**Test.** `a_deploy_starts_no_action_in_a_restored_cluster_that_has_not_been_resumed`.

## What the fix missed

An independent model tester of the fix paused the only action, before the backup or after the restore. The deploy then paused nothing, and the copy sent the restored occurrence. A pause with both causes did not count, because `curlew resume` keeps it.

It now counts while no action runs, and so does the rule for an application without actions. A cluster whose actions an admin has all paused since before a restore therefore needs `curlew resume` for the next action that it adds.
The test is `an_admins_pause_does_not_hide_a_restore_from_a_deploy`.

The tester found no fault in a cluster with a node of 0.4.0, or in restores of three points of an archive that followed a recovery and such deploys.
