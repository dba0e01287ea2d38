# Nodes dropped log that an archive held

**Found by** an independent model tester of the archive. The restart of a node beside a stopped backup was a documented limit.

**How it showed.** A rolling restart during an outage of the store left a hole of 399 records. So did stopping one of two backups whose targets had the same text on different machines.

**Cause.** A hold was only in memory, and a starting node removed its retired segments before the next renewal. The hold's id was a hash of the target's text.

**Fix.** Each hold is also an empty file whose name has its id and index. A name needs no decoder, cannot be torn, and is ignored by release 0.4.0. The file follows a falling index at once, and a rising one once a minute. Until the node has listed the files, everything is held. The id now also depends on random text in the archive. A full disk removes the unheld segments first.

Removing nothing in a start's first minute was rejected, because it does not help a stopped backup. An id for each process was rejected, because every restart would leave an hour's hold behind.

**Cost.** One rename and one sync of the directory a minute. A restart starts the hold's hour again.

**Still open.** A disk that is still full then removes held log, because no fix can keep both: with the store down and every disk full, the next write has no space unless an unarchived record gives way. Keeping the hold would let an outage of the backup's store stop the cluster's writes. Removing it loses points in time, but no row, and the backup reports the gap. A node that still has the records supplies them, so every member's disk must be full. `a_full_disk_keeps_the_segments_that_an_archive_needs` is expected to fail.

**Tests.** `test_a_hold_survives_a_restart_of_the_node` in `interop`, `a_hold_id_lasts_as_long_as_its_archive` in `curlew-archive`, and those of `holds.rs` and `retention.rs` in `curlew-replica`.
