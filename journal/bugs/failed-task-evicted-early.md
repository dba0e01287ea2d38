# A failed task was removed far below the limit (E13)

An independent model tester of the executor found it: one failed task was gone after 10,000 later failures, although at most 501
tasks were failed at any time. A ring had one slot for each failure, and a retried or cancelled task did not free its slot.

Two trees now hold the failed unkeyed tasks in the order of their failure, with their count. A task leaves them as soon as it is no longer
failed, and the oldest is evicted only when the count passes the limit. Compacting the ring was rejected, because a full ring would be
scanned at every failure.

Eviction runs in apply, so batches of format versions 2 and 3 still use the ring, and replay to the state that they had. The ring is not
migrated: the tasks that had failed before the upgrade, at most 10,000, stay until they are retried or cancelled, and do not count.

Cost: one more tree entry for each failed unkeyed task, and batch format version 4.

Tests: `failed_tasks::only_tasks_that_are_still_failed_count_towards_the_limit` and
`failed_tasks::the_task_whose_last_failure_is_the_oldest_is_evicted`.
