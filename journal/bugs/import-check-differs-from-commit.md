# An import's check disagreed with its commit (R1, O2, P9, P8, K7)

Independent model testers of the reports, the operator's tools and deploys found the first four. K7 was a caveat in the documents.

**R1.** A restarting node answered the check from the part of the log that it had replayed, so a duplicate key passed and the import
committed in part. `CheckImport` now waits for a read barrier. It needs no session, so it also goes to any URL.

**O2, P9.** The check did not run `publish`, and was skipped for an empty table. A row with a bad room key, or 500 rows with more than
4,000 events, stopped the import in the middle. The inspector now has an interpreter, and runs the same `publish_rows` as the executor.
The command halves each rejected batch. That one rule finds the line, which a `publish` error does not name, and the batch size that
fits. Reordering packs new batches, so those are checked again, and are split only between components.

**P8.** `--replace` refused a row that takes a unique value from a row that the file also replaces. Such a row depends on the
other just as on the target of a reference, so the node now reports it, and the existing ordering puts each cycle in one record.
`$import` checks unique indexes after its last row. Index keys end with the primary key, so a duplicate between two effects
of a record can be represented, and apply is unchanged. A cycle of exchanges that fits in no record is refused by the check.

**K7 is reduced, and open.** A cycle of references now commits in one record up to the limits of a call (4,000 rows), not 500.
A larger one still refers to missing rows until its last record, and stays so if the import stops. The alternatives that were considered, and not built:

- Refusing it would make a valid export unreadable.
- Writing null first works only for nullable references, and shows readers, and leaves after a stop, rows that the file never held.
- A record without a limit would stop all other writes, and only moves the bound.
- Staging rows invisibly and publishing them in one step is the real fix. It needs a new stored state, like a deploy's backfill.

Cost: one read barrier for each checked batch. An import into an empty published table, and a reordered import, run their rows once
more on a node. `publish` runs in the check too, so its log lines repeat. A cycle's record can be eight times as large. No stored format changes.
The check does not predict the data limit: an import that reaches it stops, and reports its lines.

Tests: all of `import_checks`, and `stopped_transfers::a_cycle_within_the_limits_of_a_call_commits_in_one_record`.
`stopped_transfers::a_larger_cycle_leaves_no_dangling_reference` is expected to fail.
