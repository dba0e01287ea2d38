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

## Cost

An operator who restores while the old cluster is still archived, and then moves over, must delete the file that the error names.

## Still open

A copy that is restored from a single backup leaves no time in the archive, and its first backup is accepted. The cluster would have to store
when it was restored. A copy whose backup comes before the source's next one is accepted too: the archive then holds exactly what it holds after
the documented restore, so no rule can tell the two apart.

## Tests

`test_a_copy_that_runs_beside_the_archived_cluster_needs_permission_to_replace_it` in `interop/test_archive_epochs.py`.
`test_a_copy_from_a_single_backup_does_not_take_over_the_archive` is expected to fail.
