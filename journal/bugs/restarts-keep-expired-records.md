# Frequent restarts keep expired records

**Found by** an independent model tester of the disks. **It is open,** and no fix has been tried.

A node that restarted every 2 s still showed a record after three times its `--log-retention-time` of 32 s. A segment expires as a whole, and the
timer that ends the active one after an eighth of that time starts again with each process.

Ending the segment at each start was rejected, because every segment is allocated in full. The retention should end it by its first record's time.

`a_segment_ends_within_the_retention_time_despite_restarts` in `curlew-replica` is expected to fail.
