# A repaired node's files counted as copies again after a power loss

**Found by** `consensus::minority_disk_faults_lose_nothing`, when a change to the timing of handovers took its seed 4 along another path.

## How it showed

A node started on copied files, rejoined under a new id, and was ready. After a power loss it reported copied files again. Two other nodes of five had lost their disks by then, so the
cluster waited for `curlew recover`, although only a minority had been faulty at any time.

## Cause

The node compacted its log before it adopted the files. The removal of a segment that is not retired is not synced, and adoption marks only the segments that the log still lists. The power loss
undid the removal, and a start lists such a segment again. It still had the identity of the original file.

## Fix

Adoption first syncs the directory. That costs one sync for each repair.

## Tests

`storage::a_copy_that_was_compacted_before_its_adoption_is_intact_after_a_crash`, and that seed.
