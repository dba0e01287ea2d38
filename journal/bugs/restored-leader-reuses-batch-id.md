# A cluster restored from an archive repeated a term, and its leader panicked

**Found by** an independent model tester of [another fix](dropped-field-stays-in-checkpoints.md). The first record of a restored cluster stopped its leader with
`a batch id must not be reused`. Release 0.4.0 does the same.

**Cause.** A restored cluster starts after the term in its backup's metadata, so that its batches have new ids. A point of an archive has the metadata of its base, although
the replayed log may have later terms. If the new leader's term was that of the last replayed batch, it continued that batch's branch and counted from the start.
The ids were equal when that batch was the first of its term, as after a restart and one write.

**The fix.** The node starts after the later of that term and the term of the state's last batch. Correcting the metadata in `curlew restore` would have left out older commands.
It has no cost, and changes no format.

**Test.** `test_a_cluster_restored_from_an_archive_repeats_no_term_of_the_archived_log`.
