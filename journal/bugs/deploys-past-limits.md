# A deploy passed the limit of the data, a link or a row (S6, E8, P4)

Independent model testers of stress (S6), the executor (E8) and deploys (P4) found these.

## S6: a task argument's default

Apply wrote the default into every stored task, and the leader's check did not count that: 1.5 GiB of data at a limit of 128 MiB.
The check now adds up the growth in the order in which apply writes, and fails with `storage_full` as soon as the total does not
fit. It runs again at the end of a backfill. It also refuses defaults that take one task's arguments past 8 MiB, since the record
of a failed attempt holds them.

Cost: the leader reads the tasks of a changed declaration with `--allow-drop` too, and a full cluster refuses a new task argument
while such tasks are stored.

Tests: `the_default_of_a_new_task_argument_counts_against_the_size_limit`, `tasks_that_are_scheduled_during_a_backfill_count_against_the_size_limit`
and `defaults_must_not_grow_one_task_past_the_output_of_a_call`, in curlew-state's `deploy_limits`.

## E8: a record of over 64 MiB

Every deploy wrote each declared cron task again, with its last error's data. No link carried that record, so nothing committed.
A deploy now writes only the cron tasks that change, and without the error's data.

Every call, task and deploy is also checked against 32 MiB of effects and result before its record is added, and is rejected with
`limit_exceeded` past that. A deploy's plan, which it reports and stages, had no bound either. The only larger record is that of a task's
failure: a task that passed these checks, and its error.

Cost: one comparison for each record.

Tests: `deploy_limits::a_deploy_does_not_copy_the_error_data_of_cron_tasks` and `deploy_limits::*_whose_record_is_too_large_is_rejected`.

## P4: a new nested field

Reads fill in a new nested field for each element of an array, so a row of 0.68 MB read as 1.08 MB. It could then not be published or
imported. Accepting such rows would need a row limit that depends on the schema's history. A deploy that adds a nested field now has a backfill job,
which fails it at a stored or concurrently written row that would pass the limit of a row or, in a published table, of an event.

The tester's script imported the export into a cluster with the new schema. Since that deploy is now refused, an adapted copy gives
the target the schema that the source has, and checks the same write and the same rows.

Cost: such a deploy reads the table first. A staged deploy can hold the new kind of job.

Tests: `deploy_limits::a_new_nested_field_must_not_take_*`.

## The rest of P4: a new top-level field

It took a row that was within its default's size of 1 MiB past the limit. The same job now checks it. Reading every row would have made the commonest deploy take minutes, so each
tree remembers the length of its longest value, and the leader adds the job only if that length and the table's defaults, names and key could pass a limit. The length is an upper
bound that is neither stored nor hashed, and only the leader reads it, so nodes may differ in it.

Cost: one comparison for each write to a tree. A new field now needs a pass over a table that has ever gained a nested field, whose growth has no cheap bound, and over its table in a deploy that has a backfill anyway.

Tests: `deploy_limits::a_new_top_level_field_starts_a_backfill_only_if_a_row_is_near_the_limit`, and `the_length_of_the_longest_value_covers_every_kind_of_write` in curlew-btree.

Two other bugs were found here: [a deploy's rewrite of all tasks](deploy-rewrites-tasks.md), and [a row for which `publish` throws](publish-throws-for-stored-row.md).
