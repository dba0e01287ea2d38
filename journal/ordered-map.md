# The ordered map

## Problem

A node holds 60 million rows in memory. One thread applies records while queries, event streams and
checkpoints read consistent versions, some for tens of seconds. The map must hand out snapshots
cheaply, and must never make the writer wait for a reader.

## Options

These are prototype figures, from short runs on a shared 32-core machine; repeats differed by up to
35%. The data was 60 million rows of 153 raw bytes with an index entry. A transaction was 2 reads and
8 tree mutations on uniform keys.

| Map | Bytes per row | Read, ns | Transactions/s | Pause when a 30 s snapshot is dropped |
|---|--:|--:|--:|--:|
| `imbl` | 273 | 2,700 | 15,000 | 0.6 to 1 s |
| `concread` | 238 | 2,200 | 13,000 | 1.6 to 6 s |
| LMDB without sync | 178 | 2,700 | 14,000 | |
| Packed copy-on-write B+tree with `Arc` children | 178 | 1,700 | 28,000 | 370 ms |
| The same with birth versions and dead lists | 178 | 1,500 | 65,000 to 88,000 | 5 to 20 ms |

## Decision

Start on `imbl`, which is safe code and enough for 5,000 writes a second, behind an API that the
packed tree can implement unchanged. It misses the memory and throughput targets at full scale.

What the API therefore rules out:

- **A cloneable writer.** With birth versions, one writer owns the slab and frees nodes. So the
  executor cannot keep its pending writes in a private clone of the trees, which would have been the
  simplest overlay. See [the pending overlay](pending-overlay.md).
- **`Iterator<Item = &[u8]>`.** With prefix compression a key exists only in the cursor's buffer, so
  a cursor lends its key until it moves. Values stay borrowed from the tree.
- **Loading by `insert`.** Sorted runs are built on any thread and handed over whole. On `imbl` only
  the allocation runs in parallel, because it has no bulk constructor.

Keys and values of up to 22 bytes are stored inside the node. Integer keys and most index entries
then need no allocation, and comparing them follows no pointer. Its gain was not measured separately.

## What it costs on `imbl`

Measured with a throwaway single-threaded release program with `mimalloc`, on the shared 32-core
machine while it was busy with builds. The state had 1 million small rows with two indexes, and 400,000
tasks. Each session call read and updated two uniformly chosen rows (moving one index entry each),
scheduled a keyed task and emitted two 100-byte events, without the interpreter. A version was
published after every batch. Three runs of 32,000 calls for each batch size, in µs per call:

| Records per batch | Execute on the overlay | Apply and publish | Drop the previous version |
|--:|--:|--:|--:|
| 64 | 19 to 23 | 56 to 68 | 16 to 20 |
| 2 | 16 to 21 | 56 to 79 | 11 to 17 |

So the applier is the limit, at 13,000 to 18,000 such records a second, which agrees with the
prototype. Small batches were expected to cost much more, since each copies the upper levels again.
They did not, probably because uniform keys share few lower nodes even in a batch of 64. Whichever
thread drops a version last pays the third column. A record took about 390 bytes.
