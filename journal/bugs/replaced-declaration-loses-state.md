# A declaration that gets a new id loses its serial keys, renames, pause and due occurrence

**Found by** an independent model tester of an application's life. Four finds have this cause.

## How it showed

| Trigger | Effect |
|---|---|
| `deploy --rollback` of an added enum value, while the table is empty | `t.serial()` began at 1 again, and an old timeout task deleted a new row. |
| A rollback that recreates a table, and then any deploy | A `renamedFrom` that had exchanged two fields was applied again. |
| A cron action becomes a task | Its due occurrence never ran. |
| A paused action is renamed and becomes a task | It ran at once. |

## Cause

The counter, the applied renames, the declared occurrence and the move of a pause all followed the declaration's id. A table that cannot
evolve, and an action that becomes a task, get a new id under the same name.

## Fix

The leader resolves each with effects that 0.4.0 applies too, so nothing depends on the cluster version.

- `deploy/serials.rs` stores a dropped table's counter under a hash of each name that the table has had, and an added table continues
  from there. That covers `--allow-drop` and a table that returns several deploys later. One counter for all dropped tables would have been
  smaller, but an unrelated new table would then not start at 1. Looking the old id up in the retained catalogs would forget it after 1,024.
- A rollback gives each declaration the `renamedFrom` of the source that it deploys.
- `deploy/cron.rs` keeps a due occurrence through a change of kind, name or schedule. If the declaration goes, the deploy needs
  `--allow-drop`. An occurrence that is not paused and under 5 s late is exempt, or removing a frequent task would fail at random.
- A pause follows `renamedFrom` to a new id.

## Cost

A deploy that changes or removes `cron` no longer discards an occurrence that is due. Keys no longer restart after `--allow-drop TABLE`.
The state's model test had expected that restart, and now expects the keys to continue.

## Tests

`replaced_declarations` in `curlew-state`.

## What an independent model tester of the fix found

- **The fix itself reused keys.** A table that was added again skipped every block that the cluster had ever skipped, and not only those
  since its drop. After one restore it so moved to block 2, and a second restore, to a point before the drop, gave the same keys. The drop now
  also stores the count of skipped keys, and only the difference is added. Test: `a_table_that_is_added_again_stays_in_its_block_of_serial_keys`.
- **A due occurrence was still dropped silently** if the declaration stayed, lost its `cron` and gained a required argument. That deploy now
  needs `--allow-drop`. Test: `a_required_argument_drops_a_waiting_occurrence_only_with_permission`.
