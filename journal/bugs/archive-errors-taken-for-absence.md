# An archive took errors for missing data

**Found by** independent model testers of the archive, of outside services, and of other testers' leads.

| How it showed | Cause | Fix |
|---|---|---|
| A range file that gave EIO got no warning, failed the export although an earlier base was intact, and blocked every later base. | A read error was always an outage of the store. | A read that fails twice while the target answers is `Unreadable`. That gets a warning, a new base and an earlier base, as damage does. A new base replaces the file. A scrub that fails for an outage says so. |
| On S3, a new base could not be restored, because a corrupted file hid its copy. | A copy was read only for a missing file, and only the first. | Every copy is tried until one matches the hash. |
| After `upgrade finalize`, an old backup started 14 timelines a second, and 415 records were never archived. | An unknown batch version counted as a gap. An archive file of an unknown version counted as damaged. | Both are final errors. A read names the newest version that the backup supports. Release 0.4.0 names none and cannot be changed, so a node of a later version refuses it with an error that it retries while it renews its hold. Timelines that end within a minute follow each other with a doubling delay. |
| A backup through a gateway ended its timeline, although a node held the records. | One node's lack of a record, or its read error, counted as everyone's. | A node that lacks the record asks the other members. It takes only batches whose branch and number are in its own history, so a member may answer from its disk without knowing what is committed. A member that is silent or cannot read makes the answer `Unconfirmed`, and the backup tries again for 30 s. |

By reading: a deleted marker made an intact archive unreadable, and an unreadable head failed every restore. Both now work.

Having the node name the members' URLs was rejected, because a backup behind a gateway may not reach them. Waiting without a limit for a silent member was rejected, because no later record is archived meanwhile. Having `finalize` refuse while an old backup runs was not needed.

**Cost.** Two new peer messages, which need cluster version 2. Before that version, or with a member down, a real gap starts its timeline 30 s later. Every member that has a forwarded page sends it.

**Open until an upgrade is finalized.** An independent model tester of the operator's tools gave an unfinalized cluster's backup one URL, of a node that had fetched a checkpoint. The archive got a gap, as on 0.4.0, and the
warning named a member that was never asked. A node of 0.4.0 cannot decode the question, so it cannot be sent before version 2. The warning now says to list every node. `a_node_without_a_record_asks_a_member_before_the_finalization` is expected to fail.

390b51c9 asked at version 1 anyway, and filled the gap beside a node of 0.4.0, which dropped each question with a warning. It was undone, because a rolling upgrade sends no message that the previous release
cannot decode. Asking only members that report this release has the same fault just after a rollback.

A member that alone has the records, and stays down for longer, [fills the gap when it returns](records-before-recovery-not-archived.md).

**Tests.** In `curlew-archive`: `a_read_error_an_outage_and_a_newer_format_are_not_damage`, `any_intact_copy_stands_in_for_a_range_file` and `an_archive_without_its_marker_is_read_and_continued`. In `interop/test_archive_faults.py`: `test_a_deleted_or_unreadable_file_gets_a_warning_and_a_new_base`, `test_a_node_gets_the_records_from_a_member_and_waits_for_one_that_is_down` and `test_a_backup_of_an_older_cluster_version_gets_no_batches`.
