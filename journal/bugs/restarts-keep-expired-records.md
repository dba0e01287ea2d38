# Frequent restarts kept expired records

**Found by** an independent model tester of the disks. A node that restarted every 2 s still showed a record after three times its `--log-retention-time` of 32 s.

**Cause.** A segment expires as a whole, and the timer that ends the active one after an eighth of that time started again with each process.

**The fix.** A start reads the time of the active segment's first record, and the timer continues from it. A segment that is already too old ends before the first
write, because a new record would keep the old ones for another retention time. Ending the segment at each start was rejected, because every segment is allocated in full.

**Cost.** One read of the log at each start. A wrong clock moves the end of that one segment.

**Unchanged.** A node removes nothing until it has served for a sixteenth of the retention time, and at most a minute. That protects [the records of lost members](sealed-node-expires-log.md).
The finder's reproduction restarts just at that interval, so it passes only sometimes: 2 of 4 runs at a6627f23, and 3 of 4 at b394a129. With 2.5 s between restarts it passed both runs.

**Tests.** `a_segment_ends_within_the_retention_time_despite_restarts` and `a_segment_that_has_aged_while_its_node_was_down_gets_no_further_record` in `curlew-replica`, and
`test_a_record_expires_although_its_node_restarts_often`. That one waited 4 s with a retention of an hour, which is less than that first minute. It now has 160 s, and waits for less than those.

## What remains, and an attempt that was undone

A node that never serves for that interval removes no expired log. `test_a_record_expires_although_its_node_never_serves_for_a_minute` is expected to fail.

The attempt checked the ages as soon as the node served, against the lesser of cluster time and the last record that an earlier process had written. That test then passed.
But a node with a retention of an hour, which started twice within seconds with a clock that was two hours fast, deleted a record that was seconds old. Without the attempt it keeps it.
Lost members that write in their moment of service and restart would lose their only copy in the same way, by reading. Keeping a record too long is the lesser bug.

A file that adds up the time that a node has served would keep the protection. It would miss a node that restarts between two of its updates, and was not built.
