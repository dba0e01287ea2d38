# Checkpoints and their transfer

## Problem

The state reaches many gigabytes, and most of it does not change between checkpoints. Writing or sending all of it each time would compete with the log for a disk that, on the test fleet, wrote about 200 MB/s (prototype figure). A transfer that starts over after each interruption may never end.

## Options

**Compression.** Prototype figures per core: LZ4 wrote 400 MB/s at a ratio of 1.75, and zstd level 1 wrote 250 MB/s at 2.16. I chose LZ4 for its speed and because it is pure Rust.

**Range boundaries.** Cutting every 4 MiB afresh shifts all later boundaries after one insert, so nothing is shared. Boundaries derived from key hashes would be the same on every node, so a transfer could change its source at no cost, but they need a hash of every key and give uneven files. I kept the previous checkpoint's boundaries, with splits and merges. The price is that two nodes may share few files. Under uniformly random writes every range changes, and no boundary scheme helps.

**The content hash.** XXH3 is already a dependency, but it is not collision-resistant, users control the rows, and a collision would silently keep an old range. File names use BLAKE3. The manifest also has the hash of the uncompressed entries, so an unchanged range is recognized without compressing it.

**Change detection.** A source may report that a range is unchanged since an earlier version, which skips the scan too. That version is kept in memory only, because a tree's version numbers mean nothing after a restart or an installed checkpoint.

**Push or pull.** With a pulling receiver, the sender holds nothing but a pin, any node can serve, and resuming is the same as starting with some files present.

A throwaway program wrote 2 million entries (304 MB, half of each value random) from a flat array, on one thread of a shared 32-core virtual machine with ext4, in a release build. Three runs, in MB/s of entries:

| First checkpoint, with syncs | Unchanged, detected by hash | Load from the page cache |
|---|---|---|
| 167, 169, 197 | 1,039, 1,001, 1,120 | 1,024, 1,202, 1,372 |

The writer compresses and syncs one file at a time, and has not been profiled. Overlapping the two, or writing ranges on several threads, is the obvious next step.

## What failed

The receiver doubles its timeout when the source is silent. At first it halved the timeout again after each stored file. On a simulated link that delivers one chunk per three timeouts, that caused repeated false timeouts, and at least 1.5 times the checkpoint's size was sent. The timeout now falls only when a chunk arrives within a quarter of it.
