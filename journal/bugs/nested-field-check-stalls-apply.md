# The check of a new nested field stalled apply, and an update avoided it (TS1, TS5)

An independent model tester of the state found both, in the fix of P4 ([deploys-past-limits.md](deploys-past-limits.md)).

## TS1: apply built each written row with its new defaults

During such a backfill, one mutation that inserted 6 MB stopped every commit for 3.7 s and caused elections. Apply built each
written row with the new defaults twice, and then as many bytes of stored rows: three times 1.4 GB. No limit of the call counts
defaults that only the staged schema has.

`RowSizer` now computes both sizes of a row without building it. It knows the length of each object type with every field missing,
and corrects that for the fields that are stored, so its time follows the stored bytes. A row therefore counts for its stored length,
as in the other jobs. Rewinding the job to a written row was rejected, since steady writes would keep it from ending. So was failing the
deploy past a budget of work, which would fail correct deploys.

Cost: a second description of a row's size, which a test compares with the encoder. Only batches of the unreleased version 4 have this job.

Tests: `deploy_limits::the_work_of_a_nested_field_check_does_not_depend_on_the_size_of_the_default` in curlew-state, and
`deploy::a_measured_row_has_the_size_of_the_row_that_is_read_and_written_again` in curlew-types.

## TS5: an update checked the stored form

`patch_row` copies the other columns as they are stored, without their added nested fields, and checked the limit on that. The row
then read as 1.16 MB, and could be neither written back nor imported. An update that grows a row of such a table now measures it with
`RowSizer`. Storing the defaults instead would make a small update grow the data, and fail in a full cluster. An update that does not grow
the stored row is not checked, so a row that is already too large can still be changed.

Cost: such an update walks the table's declaration and the row once more. The check is on the leader, so old logs replay as before.

Test: `deploy_limits::an_update_counts_the_added_nested_fields_of_the_other_columns`.
