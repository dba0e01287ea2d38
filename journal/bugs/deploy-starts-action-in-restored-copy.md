# A deploy made a restored copy send requests

**Found by** an independent model tester of an application's life cycle. After a restore, a deploy turned a task into an action, and the staging copy sent the restored occurrences.

**Cause.** A restore pauses the actions that are declared at that time, by name. An action that a deploy added had no pause either.

**Fix.** While any action has the pause of a restore or a recovery, a deploy gives that pause to each action that it adds, and says so in its plan. An application without actions has no such pause, and its operator no reason to run `curlew resume`.
There a deploy pauses only the tasks that become actions, since only they can have restored occurrences. Pausing every new action there was rejected: it would surprise a production cluster that was restored long ago.

**Cost.** A changed rule for applying a deploy, at cluster version 2. A cluster that has ever been restored needs `curlew resume` if its first action is a former task.

**Test.** `a_deploy_starts_no_action_in_a_restored_cluster_that_has_not_been_resumed`.
