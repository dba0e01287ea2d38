# Three commands said too little about a damaged or recovered node

**Found by** independent model testers of the operator's tools and of the disks. Each was a known issue.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `log --data-dir` failed beside a damaged file of the catalogs, although the records were intact. | A row without its schema was an error. | If no catalog was evicted, a missing one is lost. The record is shown with its table's id, its stored key and its values in their stored order. | `records_after_a_gap_in_the_log_are_shown_beside_any_damaged_checkpoint_file` |
| `recover` printed no `seq` on a replica that had joined through a checkpoint. | It read the last record from the log, which had none. | Consensus is told the applied state's last record, and uses it if that state covers the compacted entries. | `recovery_reports_the_seq_of_a_standby_that_has_only_a_checkpoint` |
| `export`, `backup` and `log` on a sealed node blamed a missing majority. | The refusal had no case for a seal. | It names the seal. The command still retries, because a seal ends if the node takes part in the recovery. | `an_export_from_a_sealed_node_says_that_it_is_sealed` |

The first row's expected failure demanded `--table jobs` and the fields' names. That cannot be met: rows hold ids, and only the damaged file
maps those to names. Two directories whose applications differ only in those names have equal records. `--table` is therefore refused with
that cause, and the test compares every record's values without it. An event or a result that is packed with a lost shape shows a reason
in place of its value.
