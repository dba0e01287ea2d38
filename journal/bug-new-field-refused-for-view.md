# A new field is refused for an event that a view replaces (UD3, open)

**Found** by an independent model tester of deploys and tasks. A table's `publish` gave a small view, and a row was 20 bytes under 1 MiB. A deploy that added a nullable field was refused, which a382b02 accepts.

**Cause.** The [check of rows' sizes](bug-deploys-past-limits.md) assumes that a published table sends whole rows. It is part of apply, which runs no application code, and the declarations do not say whether `publish` gives a view.

**Not fixed.** Without the check, a table that does send whole rows gets rows that cannot be updated, after a deploy that reported success. The refusal changes nothing, and names the row.

**Test.** `deploys::a_new_field_fits_a_large_row_whose_view_is_small`, end to end, is expected to fail.
