# A dropped field's values stayed in new checkpoints

**Found by** the project's own review of `security.md`, and shown on a running node by an independent model tester. After `--allow-drop people.phone`, the
node's next checkpoint held the phone numbers in plain text. They stayed until each row was written, which for most rows is never.

**Cause.** A drop only marks the column in the catalog, so that it takes constant time. Only backups cleared the values.

**The fix** clears them in the replicated state, from cluster version 2 on. The deploy's record clears the first rows, so a small table is clean when the deploy returns.
The leader adds a record for each further range, and the next key is replicated. Finalizing the upgrade schedules every table that has a dropped column.

| Option | Why not |
|---|---|
| Clear the values while writing a checkpoint | A restarted node would then have another state hash and data size than its peers, and memory would keep the values. |
| Clear every row in the deploy's record | Applying it would stop all writes for seconds. |
| A record with a row count, like a backfill's | A replay on a backup has smaller rows, and [would advance at another pace](replayed-backfill-loses-data.md). |
| Ordinary row writes | They would copy the table into the log, and show in `curlew log`. |

**Cost.** A new kind of deploy step in batch format 7, and a key in the bundle's tree. A drop rewrites the table's rows and their checkpoint files. The states before that deploy
are unknown for that table, so a listener whose access function reads it, and who loses access across the deploy, gets a gap notice. Speed was not measured.

**Unchanged.** The log and archives keep deleted values for their retention, which is their purpose. A key at which a checkpoint's range starts stays in the manifest.

An independent model tester of the fix dropped three fields of 300,000 rows under writes, with a killed leader, a backfill, a rollback and an upgrade from 0.4.0. The rows and `verify`
were right, also after a restart and a restore of the archive. That restore showed [an older bug](restored-leader-reuses-batch-id.md).

**Tests.** `a_new_checkpoint_holds_no_value_of_a_dropped_field`, and `dropped_fields` in `curlew-state`.
