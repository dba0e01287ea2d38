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

The writer compresses and syncs one file at a time, and has not been profiled. That is still how it runs in a busy cluster. In an idle one it scans 16 ranges, and then compresses and writes them in parallel.

## The tail of `catch-up`

`catch-up` had a write maximum of 3 s, and I suspected the shared disk. That was wrong. The longest write stall of the whole cluster was 42 ms, and 3 s is the client's liveness probe: a client on the paused node waited 2 s, pinged, and waited 1 s more. The probe now scales with the time that connecting took, down to 450 ms in all. The price is that a gateway which stalls for that long loses its busy clients to another.

One run each of `catch-up --rows 1500000 --tasks 100000 --connections 5000 --duration-s 50`, on a busy machine, with unrelated changes in between:

| | Before | After |
|---|--:|--:|
| Write p99, ms | 556 | 14 |
| Write maximum, ms | 3,076 | 506 |
| Late share | 1.65% | 0.30% |

The target of 0.1% is missed in so short a run. A pause still makes a fifth of the clients late for about 450 ms.

A throwaway program timed five threads' `fdatasync` of a log beside other disk work, twice, on the same busy machine:

| Other work | p99, ms |
|---|--:|
| None | 4.4, 4.5 |
| 2.5 MB files at 100 MB/s, one sync each | 5.5, 6.5 |
| The same, synced every 256 KiB | 4.4, 6.2 |
| The same, with `O_DIRECT` | 4.2, 4.7 |
| Unthrottled, about 200 MB/s | 6.3, 6.6 |
| Deleting 58 files at once | 3.6 to 5.6 |

No maximum exceeded 16 ms, so files are still written whole and deleted at once. `O_DIRECT` may be worth a test on a quiet machine.

The logs did show all five nodes writing checkpoints within two seconds of each other, despite their random thresholds. A writing node now tells its peers, and they wait. It also rests for three times its last checkpoint's duration: by the threshold alone, 100,000 writes a second would keep every node writing all the time. Neither rule's gain was measured by itself.

## At 60 million rows

One run of `scripts/measure_bulk_data.py 60000000` at `cfaf8bf`, with five otherwise idle nodes on a quiet 32-core machine with one disk. The CSV file and the import's temporary files were on tmpfs. The checkpoint had 7.1 GB, and no node ever held more than 10.7 GB.

| Import | Verify | Export | Backup | Restart, page cache not dropped | Wiped node ready | Restore of five nodes |
|--:|--:|--:|--:|--:|--:|--:|
| 384.5 s | 2.0 s | 41.9 s | 23.8 s | 2.7 s | 13.0 s | 54.2 s |

## What failed

The receiver doubles its timeout when the source is silent. At first it halved the timeout again after each stored file. On a simulated link that delivers one chunk per three timeouts, that caused repeated false timeouts, and at least 1.5 times the checkpoint's size was sent. The timeout now falls only when a chunk arrives within a quarter of it.
