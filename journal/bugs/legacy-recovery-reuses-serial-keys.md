# A cluster that 0.3.0 had recovered reused the serial keys of lost rows after its upgrade

**Found by** an independent model tester of other testers' leads, on 0.4.0.

**How it showed.** The lost rows had the keys 7 to 11. After the upgrade, new rows got 6 to 10.

**Cause.** Only a recovery of 0.4.0 or later skips keys.

**Fix.** Epochs of earlier releases lack the cluster's tag, so two such epochs show a recovery. If no later release has written yet, the leader's first record skips a block in every table. It uses an effect that 0.4.0 applies too.

Skipping also in clusters that 0.4.0 has written to was rejected. They have probably passed the lost keys, and a rolling upgrade would take their keys past 32 bits for nothing.

**Cost.** A lossless recovery of 0.3.0 skips a block too, because that release did not record the difference.

**Still open.** A restore of 0.3.0 founded a cluster with one epoch, as `init` did. Once its first log is compacted and its history has expired, its files are those of a cluster that has lost nothing. Only a skip in every upgraded cluster could cover it. `test_a_cluster_that_0_3_0_restored_does_not_assign_a_lost_serial_key` is expected to fail.

That skip was built for every cluster with an untagged epoch to which no later release has written, and the test then passed. It was undone for its cost. It takes the keys of clusters that lost nothing past 32 bits, and it does
not run on the documented path of one release at a time, on which 0.4.0 writes first.

**Test.** `only_the_first_record_after_a_legacy_recovery_skips_keys` in `curlew-state`.
