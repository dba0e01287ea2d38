# Rolling back a rename started a paused task again (NO6)

**Found by** an independent model tester of the operator's tools. A paused cron task was renamed, the earlier version was deployed again, and the task ran.

**Cause.** The rename moved the pause to the new name. The rollback drops that task and adds one with the old name, which was no longer paused.

**Fix.** If a deploy drops a paused task, and adds one under a name that the dropped task had in a retained catalog, its record also moves the pause. The leader decides that,
so old logs replay unchanged. Leaving the old name paused at the rename would have missed a pause that follows the rename.

**Cost.** Such a deploy decodes the retained catalogs. **Test.** `state::a_rollback_of_a_rename_keeps_the_task_paused`.
