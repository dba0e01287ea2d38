# A deploy that changed or removed a task stalled all writes (K23)

**Found** in the documents' caveats, and reproduced by an independent model tester of stress: with 400,000 scheduled tasks, a deploy that added an argument stopped every write for about 1 s.

**Cause.** The leader checked every task in one step, and every node then rewrote them all in one record.

| Option | Verdict |
|---|---|
| Fill in defaults when a task is read | A later deploy could change the default that a stored task sees, and every reader would have to skip the tasks of a removed declaration. |
| Rewrite or remove the tasks in pages, in place | The old application would see them change, and a deploy that then failed would have lost tasks. |
| **Copy them to staged trees in a backfill** | Chosen. No reader changes, and the switch stays atomic. |

**Fix.** With more tasks than one backfill record reads, or if the deploy has a backfill anyway, its last job copies all tasks and their time index, migrated, to two staged trees. A task that is written
or evicted behind the job is copied or removed again. The last record moves the staged trees over the current ones in constant time, or drops them. A deploy without this job rewrites the tasks as before, so an old log replays to the same state.

Moving a tree had a trap. A checkpoint reuses a range whose nodes are older than the previous checkpoint, and the moved nodes can be. A tree now remembers the version of its move, and counts as changed for any earlier one.

**Cost.** The tasks take twice their memory during the deploy, as they did while the old version pinned them. Only their growth counts against the size limit. Such a deploy takes longer, and a restore or a
recovery fails it like any backfill. A dry run checks only the first 512 tasks. If new defaults add over 32 MiB to the tasks that one batch writes behind the job, the deploy fails, since no call's limit bounds that work.
A staged deploy can hold the new kind of job, and a checkpoint the two trees.

**Tests.** In curlew-state, `deploy_limits::a_deploy_that_changes_task_arguments_rewrites_the_tasks_in_steps` and `task_backfills`, which compares the result with that of one record under random writes and a restart.
In curlew-btree, `a_moved_tree_replaces_its_target_and_counts_as_changed`.
