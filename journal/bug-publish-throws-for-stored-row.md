# A stored row for which a new `publish` throws could be neither changed nor deleted

**Found** while the bugs of [deploys past limits](bug-deploys-past-limits.md) were fixed. After a deploy whose `publish` throws for a stored row, or gives it an invalid room key, every write to that row was rejected.

**Cause.** A change maps the row's previous value too, to learn which rooms it leaves, and any error there rejected the call.

**Fix.** An error for a previous value means that its rooms are unknown. The call then sends the new value to its rooms, and `$deploy` to `$deploys` and `$deploys:TABLE`, on which live lists
query again. Only ignoring the error would have left the row in the lists whose query had returned it. Other rows of the call are published as usual, and an error for a new value still rejects it.

The bundle's own code catches the exception, so a time limit still ends the call. Calling the interpreter once more for each row was rejected, since a failed run may have abandoned it.

**Cost.** Each such write reloads the table's lists, and the listeners of `$deploys`. A bundle that an earlier release built still rejects the call if `publish` throws, until it is deployed again.

The first fix missed a view or room key that cannot be encoded, such as NaN (UE5, from an independent model tester of the executor), because the targets of all rows were encoded together. Each row's are now encoded separately.

**Tests.** `deploys::a_stored_row_for_which_a_new_publish_throws_can_be_deleted`, end to end, and `schema::a_change_of_a_stored_row_without_valid_targets_reloads_the_lists_of_its_table` in `curlew-script`.
`stored_bundles::an_earlier_bundle_can_delete_a_stored_row_for_which_publish_throws` there is expected to fail.

**Open.** An independent model tester of deploys found that a stored row is still blocked if a getter of its view throws, or the views pass 8 MiB. Both fail outside the bundle's handler of exceptions. There was no time for a fix.
`schema::a_stored_row_whose_view_has_a_throwing_getter_can_be_deleted` and `schema::a_stored_row_whose_view_is_too_large_can_be_deleted` are expected to fail.
