# An admin's cancellation dropped the handler of a started action

**Found by** an independent model tester of the console. Cancel said "ok" while the origin had the request, and the handler never ran.

**Cause.** `$cancelTask` removed any task. The console also took an action in flight for a failed task, and offered Retry.

**Fix.** `$cancelTask` refuses an occurrence from its first claim until its handler has run or failed for good. Testing `ClaimedAction` alone was not enough: a task without a key keeps its scheduled form during its first attempt, so the call looks for its claim. Refusing every parked task was rejected, because a queued action has sent nothing. No stored form changes.

**Cost.** Cancelling a queued action reads the claims in flight. An admin stops a retrying action with `curlew pause`.

**Test.** `integrations::actions::an_admin_cannot_cancel_a_started_action`.
