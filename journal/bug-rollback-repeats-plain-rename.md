# A rollback repeated a rename whose former name was reused later (TS2)

An independent model tester of the state found this gap in the fix of P1 ([bug-allow-drop-and-renames.md](bug-allow-drop-and-renames.md)).

Version 2 renames `orders` to `legacyOrders`. Version 3 drops that and declares a new `orders`. A rollback to version 2 renamed the live
table, and version 3 then dropped its rows. The leader searched the earlier catalogs only if the source reused the former name or
the new name was deployed. It now searches them for every rename of a table, field or task that a deploy would apply.

Cost: every deploy that renames decodes the retained catalogs once. Someone who means to repeat a rename on new data must choose another name.

Test: `renames::a_rollback_does_not_repeat_a_rename_whose_former_name_was_reused_later` in curlew-state.

## What the fix broke (TR5, open)

An independent model tester of the fixes changed a field's type twice: add `newPrice`, drop `price`, rename `newPrice` to `price`. The second
rename gets `invalid_deploy`, which the first release accepted. Its history has the same shape as the rollback above: the same two names, on other data.

Refusing only if the earlier declaration also has the same type was considered, and not built. An old source with one edit to that type would again move
live data without a warning, and a migration back to an earlier type would still be refused. A refusal loses nothing, and two renames through an unused name avoid it, so the fix stays.

`renames::a_field_can_migrate_twice_through_the_same_temporary_name` is expected to fail.
