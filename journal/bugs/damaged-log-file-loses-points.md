# One damaged log file of an archive lost every point up to the next base

**Found by** the project's own documents, which stated it as a limit.

**How it showed.** A log file was corrupted after the nodes had dropped its records. The scrub named it, and those points could never be restored.

**Cause.** The archive had one copy of each record.

**Fix.** The backup writes the exclusive or of each 16 log files, or of a minute's, or of those before a stop. A restore, an export and the scrub rebuild one damaged or missing file of a group, and the file's own checksum confirms the result. A prune deletes a parity with the first file of its group, since it holds that file's data.

A second copy of each file was rejected: the log is about four fifths of an archive, which would grow by as much, on stores that mostly have their own redundancy.

**Cost.** One more write for 16 files. The log grows by a sixteenth under an even load, and doubles for a single backup that adds one file. Release 0.4.0 ignores parities, so its prune leaves them until a later release prunes.

An independent model tester of the fix found that the parities of a timeline that 0.4.0 had pruned stayed for good, with the data of deleted rows, because such a directory is no timeline. A prune now lists the directories. That tester also removed or truncated one file of every group of an archive that had been written through failovers, and 47 exports at random times all equalled the live log.

**Limits.** Two unusable files in one group, or one with its parity, are still lost, as is any damage beyond the redundancy of any code. Files of release 0.4.0, the last group of a killed backup, a partly pruned group, and records that were added to an ended timeline have no parity. The scrub does not read parities.

**Tests.** `test_the_points_of_a_damaged_log_file_that_no_node_has_are_restored` in `interop/test_archive_faults.py`, and `test_every_damaged_or_missing_file_is_named_and_never_restored`. That test, and two others that need an unrestorable file, now remove or corrupt the parity first.
