# A backup reported success while nothing could be restored

**Found by** independent model testers of the archive and of other testers' leads.

**How it showed.**

- SIGTERM during a timeline's first base gave status 0. The next `restore` took the previous timeline, with 5 of 400,005 rows. SIGTERM while a base replaced a damaged one gave 0 too.
- The deletion of a timeline's only base got no warning and no new base, and `end.time` kept advancing.
- Damage before the newest base was never noticed, which was a known issue.

**Cause.** Success meant only that the log copier had stopped, and `end` only that a file had been written. The scrub chose its base from a listing, so a deleted base was not among those that it checked.

**Fix.**

- Every base, range file, log file and head is read back after its write. After the last record, the command reads a base and the log from there, as a restore would, and that decides its status.
- The scrub checks the base that the writer knows, by its name, through the record that the writer knows.
- A scrub that fails leaves an empty `.broken` file beside the base. `--list` shows the end of a timeline without an unbroken base as seq 0 in 1970. `null` was rejected, because existing alerts parse the time. Checking the files in `--list` was rejected, because a day's log has 170,000.
- Without `--until` or `--timeline`, a restore fails if the newest timeline has no base.
- A second scrub covers the earlier files, newest first. It copies a damaged or missing log file from the nodes again while they have its records, and otherwise warns.

A stop could instead wait for the base. That can take minutes, longer than a service manager waits, and it would still need the check.

**Cost.** About four more reads a second. A stop reads one base and its log, during which no record is copied. The second scrub reads the whole archive at up to 32 MB/s, at most daily once it has run for two days.

A log file that no node has any more is [rebuilt from its parity](damaged-log-file-loses-points.md).

**Tests.** In `interop/test_archive_faults.py`: `test_a_stop_succeeds_only_if_the_last_record_can_be_restored`, `test_a_timeline_without_a_base_fails_the_stop_the_alert_and_a_plain_restore`, `test_a_deleted_or_unreadable_file_gets_a_warning_and_a_new_base`, `test_the_listed_end_is_old_until_a_damaged_base_is_replaced`, `test_a_log_file_before_the_newest_base_is_copied_from_the_nodes_again` and `test_a_damaged_log_file_that_no_node_has_is_named`.
The existing test of plans expected a plain restore to pass over a newest timeline without a base. It now expects the refusal.
