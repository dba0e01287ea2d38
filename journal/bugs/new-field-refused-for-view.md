# A new field is refused for an event that a view replaces (UD3, partly open)

**Found** by an independent model tester of deploys and tasks. A table's `publish` gave a small view, and a row was 20 bytes under 1 MiB. A deploy that added a nullable field was refused, which a382b02 accepts.

**Cause.** The [check of rows' sizes](deploys-past-limits.md) assumes that a published table sends whole rows. It is part of apply, which runs no application code, and the declarations do not say whether `publish` gives a view.

**Fix.** The reported row was too large for an event before the deploy too, so the refusal protected nothing. The check now refuses only a row that the new field takes from under the limit of an event to over it.

**Cost.** Apply measures such a row twice. No log of a382b02 has this job.

**Open.** A row with a view that does cross the limit is still refused. For a nullable top-level field, its size must be within the length of that field's name and two bytes of the limit. The refusal changes nothing, and names the row.

| Option | Why not |
|---|---|
| Remove the check | A table that sends whole rows would get rows that cannot be updated, after a deploy that reported success. |
| Read it from the declarations | `publish` chooses a view for each row and room as it runs. |
| Run the new `publish` | The check is part of apply, which must give the same result on every node, and so cannot depend on a time limit. A round trip through the leader for each such row is a new kind of deploy step. |

**Tests.** End to end, `deploys::a_new_field_fits_a_large_row_whose_view_is_small`. `deploys::a_new_field_may_take_a_row_with_a_view_past_the_size_of_an_event` is expected to fail.
