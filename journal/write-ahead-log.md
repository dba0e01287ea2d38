# The write-ahead log

## Problem

A node must restart unaided after a crash at any byte of a write, and must never mistake lost acknowledged data for such a crash. On disk the two look alike: the log ends in bytes that do not validate. The log also has to run on a simulated disk, and no log crate of reasonable weight allowed that.

## Options

**Growing or pre-zeroed files.** Prototype figures for the median `fdatasync`: 0.25 ms growing and 0.17 ms pre-zeroed on one machine; 0.9 to 2.0 ms and 0.17 to 0.37 ms on a fleet of virtual machines. I chose pre-zeroed files, although every byte is then written twice. Recycling old segments would avoid that, and the position-seeded checksums allow it, but recovery could no longer find the extent of a torn frame by looking for the last non-zero byte. Not built.

**One record per batch, or one frame per sync.** With a record per batch, a copy of the directory taken between two batches of one group has the group's sync count without all of its data, and would pass a peer's check of that count. With one frame per sync, the group is atomic, the frame's number is the sync count, and only one frame can ever be torn. It also makes any later frame header a proof of damage, even when the marker's note was lost. The cost is that `append` only buffers, so a full disk shows at `sync`. For the same reason the marker notes a sync count rather than an offset: both name the same point.

**After a torn frame: start a new segment, or zero the remains.** A new segment needs free space, so a node with a full disk could not open its log. Recovery zeroes the remains instead.

**Replacing the marker by rename, or in place.** A rename needs a new file, so compaction could not free a full disk. The marker has two copies of its anchor, synced in turn.

**Where segments are prepared.** A throwaway program made 6,000 syncs of one 16 KiB entry each (release build, ext4 on a shared 32-core virtual machine with a load average near 10, the two modes alternating three times):

| | p50, ms | p99, ms | Maximum, ms |
|---|---|---|---|
| Inline | 0.18, 0.19, 0.20 | 0.52, 0.80, 0.53 | 53, 60, 68 |
| On another thread, syncing every 1 MiB of zeros | 0.20, 0.19, 0.25 | 0.97, 1.24, 3.38 | 3.3, 2.8, 10.8 |

The other thread removes the stall but raises p99, presumably because more syncs share the device with the zeroing. The program wrote as fast as it could, so zeroing ran for much of the time. Smaller zeroing steps and recycling are the things to try if p99 matters here.

## The log stays out of the page cache

On the fleet's virtual machines, touching fresh memory ran at 0.28 GB/s, and freeing memory stalled the network for 60 to 100 ms ([fleet.md](fleet.md)).
A buffered log does both: zeroing fills the cache at the log's rate, and a compaction frees hundreds of megabytes at once. At ten times the peak, zeroing
took 0.3 to 0.4 cores in bursts.

Zeros and frames are now written with `O_DIRECT`, and still followed by `fdatasync`, so durability rests on the same call. A frame's write repeats the
start of its first 4 KiB block from memory, as the page cache did. The format is unchanged. Segments that are read are evicted again.
[peer-loop.md](peer-loop.md#the-sync-itself) has the cost of one sync.

The price is that a restart, and a follower behind the leader's memory, read the log from the disk. At 200 MB/s the largest log, 2.5 GiB, would take 13 s.
Recycling segments would also halve the bytes that are written, and is still not built: compaction frees segments in bursts, so it needs a pool as large as the log.

Adopting copied files rewrites a header that may share a block with the next frame, so adoption reopens the active segment.

## What failed

I assumed that a log without frames needed no cleanup before being recreated. The repeated-crash test showed otherwise: recreation removes the marker first, and a crash then left an unused segment without a marker, which is the signature of damage. Recovery now removes the segments of such a log before it reports it as empty.

Eight bugs were planted in the log and in checkpoints to check the tests: no zeroing of a torn frame, no rewrite of the last frame, three missing directory syncs, no note in the marker, an off-by-one in compaction, and retrying a partly written frame in another segment. The tests caught the first seven, and the last got a test of its own.
