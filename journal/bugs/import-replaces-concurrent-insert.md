# `--replace` overwrote a row that was inserted during the import's check (TL1)

An independent model tester of links, import and export found it. The serial keys of a file are known, and reserved, only after its check. An insert
before that got one of them, and `--replace` overwrote the acknowledged row, with exit code 0.

The snapshot that opens an import now returns each table's serial counter, and each batch carries it. The leader refuses to replace a stored row whose key is
above that value, whether the store assigned the key or a writer gave it. The import stops at that line, as it does without `--replace`.

Rejected: comparing the counter at the reservation. It would refuse two concurrent imports of disjoint key ranges, and miss a key that a writer gives later.

Cost: such an import stops, possibly in part. Replacing allocates one key for each row. `TableSummary` and `ImportArguments` gain a field. No stored format changes.
Keys that are not serial are the application's own, and `--replace` replaces them whenever they were written.

Test: `stopped_transfers::an_import_replaces_no_row_whose_serial_key_was_stored_after_it_began`.

## A deploy gave the name to another table (VO4)

A later model tester of the operator's tools renamed the table during an import's check, and declared a new one under its name. `--replace` overwrote three acknowledged inserts there, with exit code 0.
Batches name their table, but the guard above goes by its id, and an unknown id turned it off. Without `--replace`, a deploy during the commits would have split the rows over two tables.

Each batch now carries the id of every imported table, and the check and the leader refuse it if a name has another id. `ImportArguments` gains a field. No stored format changes.

Test: `stopped_transfers::an_import_stops_if_a_deploy_gives_its_table_s_name_to_another_table`, which lost the insert without the fix.

A model tester of that fix did the same with a field (VE4): after a rename and a new field under the old name, the remaining rows put their values into the new field, with exit code 0.
A batch now carries the ids of its tables' fields too. Test: `an_import_stops_if_a_deploy_gives_a_field_s_name_to_another_field`, which misplaced the value without the fix.
