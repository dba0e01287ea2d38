# A stored row for which a new `publish` throws could be neither changed nor deleted

**Found** while the bugs of [deploys past limits](deploys-past-limits.md) were fixed. After a deploy whose `publish` throws for a stored row, or gives it an invalid room key, every write to that row was rejected.

**Cause.** A change maps the row's previous value too, to learn which rooms it leaves, and any error there rejected the call.

**Fix.** An error for a previous value means that its rooms are unknown. The call then sends the new value to its rooms, and `$deploy` to `$deploys` and `$deploys:TABLE`, on which live lists
query again. Only ignoring the error would have left the row in the lists whose query had returned it. Other rows of the call are published as usual, and an error for a new value still rejects it.

The bundle's own code catches the exception, so a time limit still ends the call.

**Cost.** Each such write reloads the table's lists, and the listeners of `$deploys`.

The first fix missed a view or room key that cannot be encoded, such as NaN (UE5, from an independent model tester of the executor), because the targets of all rows were encoded together. Each row's are now encoded separately.

**Tests.** `deploys::a_stored_row_for_which_a_new_publish_throws_can_be_deleted`, end to end, and `schema::a_change_of_a_stored_row_without_valid_targets_reloads_the_lists_of_its_table` in `curlew-script`.

## Failures outside the bundle's handler

An independent model tester of deploys found that a stored row was still blocked if a getter of its view throws, or the views pass 8 MiB. So it was if `publish` passes the memory limit, or throws in a bundle of a382b02. Each fails the run for all rows.

After such a failure, the new values are mapped by themselves, and their error rejects the call. Each previous value is then mapped alone, and one that fails has unknown rooms. So have those after the first 8 MiB of previous views, which bounds the memory.
All runs share the call's time limit. An application that a run has abandoned does not run again.

**Cost.** Only a call whose first run failed pays: one more run for each changed row, in which `publish` repeats its `console` lines.

**Open.** A `publish` that passes the time limit for a stored row still rejects the call. No time is left to map the other rows, and a paused machine gives the same error for a valid row, whose rooms would then miss their event.
`schema::a_stored_row_for_which_publish_does_not_end_can_be_deleted` is expected to fail.

**Tests.** Three more cases in the test above, `schema::stored_rows_whose_views_together_pass_the_output_limit_can_be_deleted` and `stored_bundles::an_earlier_bundle_can_delete_a_stored_row_for_which_publish_throws`.
