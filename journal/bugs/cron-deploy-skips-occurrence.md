# A deploy that moved a due cron task skipped the new schedule's first occurrence

**Found by** an independent model tester of the core. A daily task was paused over 09:00, and a deploy moved it to 11:00. The 09:00 occurrence ran, and the next was at 11:00 on the following day. It was a regression: 0.4.0 dropped the due occurrence, and ran the new one.

**Cause.** Since a deploy keeps a due occurrence, a task's due time need not match its schedule. An older rule took any such time for one that new time zone data had moved, and skipped the nearest occurrence within 3 hours. Storing [the zone's offset](zone-data-repeats-occurrence.md) had left that rule as a fallback.

**Fix.** The rule is removed. Only a stored offset that differs from the binary's moves the search. Marking the kept occurrence was rejected, because cluster version 1 has no field for a mark.

**Cost.** None today, since 0.4.0 and 0.5.0 have the same zone data. A task of 0.4.0 has no offset until it is next written at cluster version 2, so the first release with other zone data must supply one for the tasks that still lack it. A schedule with `*` or a step in its times follows the clock when the data changes, as it does at a clock change.

**Tests.** `a_deploy_that_moves_a_due_cron_task_skips_no_occurrence_of_the_new_schedule`, at both cluster versions. `a_daily_task_runs_once_on_the_day_that_other_zone_data_moves_it` now gives its task the offset that a cluster stores.
