# A blocked task could be retried before it was due

It was a lead of an independent model tester of the core, from reading the code. No cluster has shown it.

**Cause.** An attempt that the size limit blocks adds no record, so cluster time can move back before its due time. During a pass over blocked tasks, the selector
then still chose the next one, and starting a task before its time panics.

**Fix.** A retry waits for the task's own time too. It costs nothing.

**Test.** `a_blocked_task_is_not_retried_before_it_is_due_after_cluster_time_has_moved_back` in curlew-replica.
