# A deploy passed the data limit, or the limit of a link (S6, E8)

Independent model testers of stress (S6) and of the executor (E8) found these.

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

## Still open

No fix was built for these three. Each has a test that is expected to fail.

- **K23: a deploy rewrites every task of a changed declaration in one record,** about 1 s for 400,000. Filling in defaults when a task
  is read was considered, but a later deploy could then change the default that a stored task sees. A sound fix pages both the check
  and the rewrite, and keeps two argument types valid meanwhile. Test: `deploy_limits::a_deploy_that_changes_task_arguments_rewrites_the_tasks_in_steps`.
- **P4: an added nested field makes a large row read as more than 1 MiB.** It can then not be published, written whole or imported.
  Refusing the deploy needs a backfill for every added field, and accepting the row needs a row limit that depends on the schema's history.
  Test: `deploy_limits::a_stored_row_can_be_written_as_it_reads_after_a_deploy`.
- **A stored row for which a new `publish` throws can be neither changed nor deleted,** because its old value is published too.
  Ignoring that error would leave the row in live lists whose query returned it, which is a wrong answer in place of a rejection.
  Test: `deploys::a_stored_row_for_which_a_new_publish_throws_can_be_deleted`, end to end.
