# Failed actions were kept past the documented limit

**Found by** an independent model tester of the core. All 10,500 actions whose handlers had failed stayed stored, although the reference said that the newest 10,000 failed tasks without a key are kept.

**Cause.** The limit exempts every task that has a recurrence, and an action's progress is stored as one.

**Fix.** The documents were wrong, and the behaviour stays. A failed action holds the only copy of its origin's response, such as the receipt of a charge, and the guide promises that `curlew task retry` runs the handler with it. Removing it would
lose that. The size limit bounds these actions, and `curlew task cancel` removes one.

**Test.** `the_limit_on_failed_tasks_removes_no_stored_response`, which passed before too.
