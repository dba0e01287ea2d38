# A call that waited 8 s for shared memory was rejected

**Found** while [the shared budget](interpreters-exhaust-memory-limit.md) was built. With over eight large calls of nearly a second each, the later ones got `memory_limit_exceeded`.
That outcome was recorded, so a retry with the same key got it again, and a task spent an attempt. The code showed a third case: an access function that got it removed its listener from the room.

**Cause.** The node's lack of memory had the error code of the call's own limit.

**Fix.** It is `overloaded`, which adds no record, and which clients retry. A task is blocked as at the data limit, and keeps its attempts. A join is refused as a whole, like one that the queue sheds,
and the check of a listener's access is postponed. The same holds if the kernel refuses the memory.

**Cost.** Retries keep a node that lacks memory busy for longer. A task that never gets its memory stays due instead of failing.

**Tests.** `shared_memory::work_that_gets_no_memory_is_refused_or_postponed_and_leaves_no_record` in `curlew-replica`, and `size_limits::a_call_is_not_rejected_for_the_memory_of_many_slow_calls`, end to end.
