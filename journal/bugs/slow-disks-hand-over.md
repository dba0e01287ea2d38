# With slow disks on all nodes, every leader hands over (NC2)

**Found by** an independent model tester of the core.

## How it showed

Every `fdatasync` of five nodes took 1.2 s. After one restart of the leader, there was an election every 4 s and no commit for 100 s.

## Cause

A new leader's first write was pending for 1 s, so it handed over. Its followers had begun the same write slightly later, and still
reported that they were fit. Fitness was absolute, and nothing compared two disks.

## Fix

A heartbeat's response carries the follower's write latency. A leader whose own writes take 1 s or more hands over only to a follower
whose writes are four times as fast. A full disk, a shutdown and a removal hand over as before.

The first attempt used a factor of two and the latency of the last write, and its test still failed. The last write of a group may have waited
for only part of a sync, and the first for two. So the latency is now that of a group's oldest write, and the factor leaves room for both.

## Cost

A leader with 1 s writes stays if the best follower needs more than 250 ms. The response has one more field.

## Test

`consensus::leader_does_not_hand_over_to_a_disk_that_is_as_slow`
