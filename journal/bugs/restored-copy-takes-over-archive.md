# A staging copy takes over an archive, and prunes its source's data

**Found by** an independent model tester of the archive, from a lead of a model tester of the operator's tools.

## How it showed

A staging cluster was restored from production's archive, and ran the same backup command. When production's backup stopped, the copy started
timeline 2, and `--retain` deleted timeline 1. The archive then had 3 of production's 10 rows.

## Cause

Every restored cluster counted as the successor of the archived one.

## Fix

A restore stores its time in the archive, as `cluster-ID.time`. A restored cluster without a timeline is refused if the newest timeline has passed
that time, because the two clusters then ran side by side. The stored time is at least the archive's end, so a fast clock of the old cluster
does not cause a refusal.

A restore from a single backup, or from a read-only archive, could leave no such file. So the cluster now stores the time of its restore in its first
state, and its first backup writes the file from that. That also covers a restore that was interrupted after the cluster was founded, which a second
independent model tester found.

That tester also had the replaced cluster return. It started the next timeline from its old state, and `--retain` deleted its successor's. A cluster is
now refused once another has followed it, also after a prune has removed its own timelines. The archive cannot tell that from production after a
staging copy's backup, so both get the refusal, which deletes nothing.

An independent model tester of the fix had two more copies accepted, although production had been archived since their restores. Production's backup was then
refused. Release 0.4.0 had restored the first, so it had no time. Such a cluster now needs the flag unless the newest timeline is its own, which only
affects a restore whose first backup follows an upgrade. The second got the end of an *earlier* timeline as its time, which a clock jump had put in the
future. Only the newest timeline counts now. The test is `a_copy_is_refused_without_a_restore_time_and_after_a_timeline_that_ends_in_the_future`.

## Cost

An operator who restores while the old cluster is still archived, and then moves over, must pass `--after-timeline` once. So must one
whose archive a copy has continued. The flag replaced the deletion of `cluster-ID.time`, because a cluster from `init` has no such file. It names a
timeline, so it permits nothing later if it stays in a service.

## Still open

A copy whose backup comes before the source's next one is accepted. Take two runs: in both, a cluster is archived, a second one is restored from the
archive, and the second runs `curlew backup`. In one run the first cluster has been destroyed, and in the other it runs at addresses that the command
does not have. The command reads the same files and gets the same answers in both, and the first run is the documented restore. Only a flag in that
procedure could separate them, and it would stop every existing service that continues its archive after a restore. The source's next backup is refused
with an error that names the other cluster's timeline.

An independent model tester of the operator's tools showed the same with a copy of a data directory and `curlew recover`, even after the source's next
backup. The copy keeps the cluster's id. It equals the documented recovery of a cluster whose lost members wrote, and were archived, a little longer: the
same files and the same answers. The archive must follow that recovery, so it follows the copy. A recovery could store its time, as a restore does, but
the archive would then refuse every real recovery whose lost members outlived it, which is when a backup matters most. That was not built.

## Tests

In `interop/test_archive_epochs.py`: `test_a_copy_that_runs_beside_the_archived_cluster_needs_permission_to_replace_it`,
`test_a_replaced_cluster_that_returns_does_not_take_the_archive_back`,
`test_a_copy_from_a_single_backup_does_not_take_over_the_archive` and `test_a_cluster_from_a_single_backup_continues_the_archive_of_the_one_that_it_replaces`.
`test_a_copy_that_is_archived_before_its_source_does_not_take_over_the_archive` and
`test_a_recovered_copy_of_a_data_directory_does_not_take_over_the_archive` are expected to fail.
