# `curlew resume` skipped a restore's pause of a former action

**Found by** an independent model tester of the operator's tools, by reading. Another model tester reproduced it. After a restore, a deploy turned one action into a task and dropped another. `curlew resume` ended neither pause, and named neither.
The task did not run. A later deploy brought the dropped action back paused, and the next one therefore paused a new action too.

**Cause.** A pause belongs to a name, and `resume` without a name chose only the names that are now actions.

**Fix.** `$describe` lists the names that only a restore or a recovery has paused, and `resume` includes them. An admin's pause stays. Ending the pause at the deploy was rejected, because a rollback
would then start the action in a staging copy.

A deploy that turned an action into a task also wrote its pause again, as an admin's. It now leaves the pause of an unchanged name alone.

**What remains.** By reading, a deploy that both renames an action and turns it into a task gives the new name an admin's pause, which `curlew resume NAME` ends.

**Test.** `test_resume_ends_a_restores_pause_of_a_former_action` in `interop/test_restores.py`.
