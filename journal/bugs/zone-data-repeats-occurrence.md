# New time zone data could repeat a cron occurrence

**Found by** a model developer, and listed as a known issue of 0.4.0. All releases so far have the same data, so no cluster has shown it.

**Cause.** A task stored only its due time. If new data moved `0 9,10 * * *` by an hour, the stored 10:00 read as 9:00, which is an occurrence too, so 10:00 ran again.

**Fix.** At cluster version 2, a task with listed times of day, in a zone other than UTC, stores the zone's offset at its due time. If the running binary's offset is lower, the search for the next occurrence starts that much later.
A schedule with `*` or a step follows the clock, as at a clock change, and stores nothing. The offset is a third case of the task's last field, so tasks and actions share it, and no stored byte changes its meaning.
A variant of `Recurrence` was rejected, because a task's fingerprint covers that, and must not change at a clock change.

**Cost.** Five bytes for each such task. A task of 0.4.0 gains them at its first occurrence after the upgrade is finalized, which counts as growth at the size limit.

**Tests.** `a_cron_task_repeats_no_occurrence_on_the_day_on_which_its_zones_offset_is_updated` and `a_cron_task_has_its_offset_only_from_the_second_cluster_version_on`.
