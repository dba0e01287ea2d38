# `--allow-drop` and renames destroyed other data (E11, P1, E4)

Independent model testers of the executor (E11, E4) and of deploys (P1) found these. A deploy is planned and checked on the
leader, and its record holds only the resulting catalog, so none of the fixes changes how an old log replays.

## E11: the permission was looked up by the new name

`price: t.int().default(0).renamedFrom("priceCents")` needs `--allow-drop orders.price` for the old `price`. The same flag then
let the deploy drop an incompatible `priceCents` too. Tables and tasks had the same mistake, and so had a removed field of a
renamed table, which the find did not name.

Every permission is now looked up by the name in the current catalog. The list of replaced columns, which skipped the second
check, is gone. Cost: a deploy that renames and drops at once must give the old name, which the error states.

Tests: `renames::allow_drop_does_not_cover_*` in curlew-state.

## P1: a rollback applied a rename again

Version 2 renames `orders` to `legacyOrders` and reuses `orders`, and version 3 drops `legacyOrders`. Deploying version 2 again moved
the live rows to `legacyOrders`, and version 3 then dropped them. A rename counted as applied only while the current declaration
carried it.

The state already keeps 1,024 catalogs for the log. If a rename is ambiguous (its former name is declared again, or its new name
exists), the leader searches them, and refuses the deploy if that rename was applied to a declaration with another id. Data that
was renamed back has the same id, so rolling back and forward by renames still works.

Ignoring the repeated rename was rejected: someone who means it would silently keep the old rows under the reused name. A list of
renames in the catalog was rejected too: it changes the stored format, and knows nothing of deploys before the upgrade.

Cost: such a deploy decodes the retained catalogs once. A rename that none of the last 1,024 catalogs carries is not known.

Tests: `renames::a_rollback_does_not_repeat_*` and `renames::data_that_was_renamed_back_can_take_the_same_rename_again`.

## E4: failed tasks were removed without permission

The check covered pending tasks, and the migration removed every task that no longer fitted. The check now covers failed tasks
too. Cost: such a deploy needs `--allow-drop TASK`. Test: `deploys::failed_task_is_removed_only_with_permission`.

## A removed `returns`

A lead from reading: the plan compared `returns` only if both versions had one. Removing it is now listed as a change that can
break old clients. Test: `compatibility::only_changes_that_an_old_client_can_notice_are_listed` in curlew-types.
