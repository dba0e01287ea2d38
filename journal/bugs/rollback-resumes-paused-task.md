# Rolling back a rename started a paused task again (NO6)

**Found by** an independent model tester of the operator's tools. A paused cron task was renamed, the earlier version was deployed again, and the task ran.

**Cause.** The rename moved the pause to the new name. The rollback drops that task and adds one with the old name, which was no longer paused.

**Fix.** If a deploy drops a paused task, and adds one under a name that the dropped task had in a retained catalog, its record also moves the pause. The leader decides that,
so old logs replay unchanged. Leaving the old name paused at the rename would have missed a pause that follows the rename.

**Cost.** Such a deploy decodes the retained catalogs. **Test.** `state::a_rollback_of_a_rename_keeps_the_task_paused`.

## The former name was reused (VO3)

A later model tester of the same tools paused `purge`, deployed it as `purgeOld` beside a new `purge`, and deployed the first version again. The paused code ran as `purge`.
The fix above moves a pause only to a task that the deploy adds, and this deploy keeps the new `purge`.

Moving the pause anyway would be wrong for the opposite intent, a deploy that finally drops `purgeOld` and keeps the new code: a live task would stop silently. Both deploys have the same
catalog, and earlier code is not stored. So the leader refuses such a deploy until the kept task is paused too, and names the command.

**Cost.** One more command for that deploy. The check runs when the deploy is admitted, so it misses a pause that is set during its backfill.
**Test.** `state::a_rollback_to_a_reused_name_does_not_start_a_paused_task`, which fails without the check.

## Names were shifted (VE3)

A model tester of that fix paused `a`, renamed `a` to `b` and `b` to `c` in one deploy, and rolled back. That drops `c` and keeps the paused `b`, so neither rule applied, and the paused code ran as the new `a`.
Both rules now also cover a paused task that stays, if the deploy drops another and restores exactly the task names of a retained catalog. `b` stays paused too, and `curlew pause --list` shows it.

A rollback of two swapped names changes no catalog, so it is a change of code to the cluster, and the pause stays with the name.
**Test.** `state::a_rollback_of_shifted_names_does_not_start_a_paused_task`, which fails without the fix.
