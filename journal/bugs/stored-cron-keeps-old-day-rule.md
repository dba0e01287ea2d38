# A schedule that 0.3.0 stored kept running on the wrong days

**Found by** an independent model tester who read the project's own admissions, on 0.4.0. `0 0 */1 * FRI` ran daily, even after a deploy.

**Cause.** [The fix of the day rule](../cron-day-rule.md) left stored schedules alone on purpose. So one source meant two things, by the age of its cluster, and nothing showed which.

**Fix.** Every schedule finds its next occurrence by the current rule. A deploy also moves a declared task that waits for a date of the old rule.
The old rule remains only for a stored expression that the current one never matches, so that no task ends silently. Naming such schedules in `task list` was rejected, because they would still run on the wrong days.

**Cost.** Such a task runs less often after the upgrade, and the changelog says how to keep the old days. The occurrence that is already stored still runs, unless a deploy moves it.

**Tests.** `a_cron_schedule_of_batch_format_5_follows_the_current_day_rule` replaces a test that asserted the old rule. `a_deploy_moves_a_task_of_batch_format_5_off_a_date_that_only_its_old_day_rule_matched` has the deploy,
and `test_a_schedule_that_0_3_0_stored_runs_only_on_its_weekday_after_a_deploy` a real directory of 0.3.0.
The tester's reproduction now finalizes the upgrade before its deploy, which otherwise waits for that. Its check is unchanged.
