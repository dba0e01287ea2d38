# Deploys with a backfill: resumed by a restore, discarded, or endless (R10, O15, P7, E9)

Independent model testers of users' reports (R10), the operator's tools (O15), deploys (P7) and the executor (E9) found these.

## R10, O15: a restore finished the deploy in its backup

The staged deploy is part of the state, so the restored cluster continued it. It dropped a field although the original cluster
had cancelled it, and its new cron task ran despite `--pause-tasks`, which knew only the current catalog.

The leader now appends its epoch to the encoded deploy, and fails a staged deploy of any other epoch before it runs anything else.
Apply stores those bytes as they are, and never reads the epoch. Rewriting the backup's tree during the restore, as for pauses,
was rejected: a forced recovery can lose an acknowledged `--cancel` in the same way.

A deploy that a382b02 staged has no epoch. It fails too, since an old backup cannot be told from an upgraded directory.

Cost: a deploy must be repeated after a restore, a forced recovery or an upgrade during its backfill. The simulator's model
expected such a deploy to finish (seed 717), and now requires it to fail.

Test: `backfills::a_deploy_in_progress_fails_in_a_new_epoch`.

## P7: a deploy whose client timed out was discarded at its end

If the session had gone on to a later call, the deploy's outcome could no longer be stored, and the leader dropped the whole
deploy. It now ends like any other, without an outcome. That contradicts no answer: the client was told `unknown`, and a `$deploy`
that its session has passed is never reported as `not_executed`. Cost: it takes effect after later calls of its session, and
if it fails, its error is stored nowhere.

Test: `backfills::a_deploy_finishes_after_its_session_has_given_up_on_it`.

## E9: a backfill chased appended rows

A job read to the table's current end at a fixed 512 rows for each commit. Stopping at the last key of the staging time was the
first idea, but with keys such as (city, serial) the inserts are in the middle of the table, and the job would chase them there.
Having the leader add the table's growth fails for a queue, whose size is constant.

Now each batch that writes rows ahead of the job makes it read as many. The unread part therefore shrinks with every backfill record.
This runs in apply, so batches have format version 4, and those of versions 2 and 3 are applied as before (`ApplyRules`).

Cost: during a backfill, a write ahead of it also indexes one stored row. That was not measured.

Tests: `backfills::a_backfill_ends_although_rows_are_inserted_ahead_of_it_faster_than_its_records_read` and
`backfills::writes_in_a_batch_of_format_version_3_do_not_advance_a_backfill`.
