# A rollback repeated a rename whose former name was reused later (TS2)

An independent model tester of the state found this gap in the fix of P1 ([allow-drop-and-renames.md](allow-drop-and-renames.md)).

Version 2 renames `orders` to `legacyOrders`. Version 3 drops that and declares a new `orders`. A rollback to version 2 renamed the live
table, and version 3 then dropped its rows. The leader searched the earlier catalogs only if the source reused the former name or
the new name was deployed. It now searches them for every rename of a table, field or task that a deploy would apply.

Cost: every deploy that renames decodes the retained catalogs once. Someone who means to repeat a rename on new data must choose another name.

Test: `renames::a_rollback_does_not_repeat_a_rename_whose_former_name_was_reused_later` in curlew-state.

## What the fix broke (TR5)

An independent model tester of the fixes changed a field's type twice: add `newPrice`, drop `price`, rename `newPrice` to `price`. The second
rename gets `invalid_deploy`, which the first release accepted. Its history has the same shape as the rollback above: the same two names, on other data.

A field's rename is now refused only if the field has the type that it had in a catalog with the earlier rename. An unedited old source always has that type. One in which
that very field's type was edited is accepted: its author has looked at the declaration with the `renamedFrom`, and the rename itself loses no data.

**Open:** a migration to a type that the field has had through the same temporary name, and a repeated rename of a table or a task. Their manifests and histories can equal a rollback's,
so no check can tell them apart. A refusal loses nothing, and two renames through an unused name avoid it.

Test: `renames::a_field_can_migrate_to_another_type_through_the_same_temporary_name`.
`renames::a_field_can_repeat_a_migration_through_the_same_temporary_name` is expected to fail.
