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

## The first version

It started on `imbl`, which is safe code and enough for 5,000 writes a second, behind an API that the
packed tree was meant to implement unchanged. It missed the memory and throughput targets at full scale.

What the API therefore rules out:

- **A cloneable writer.** With birth versions, one writer owns the slab and frees nodes. So the
  executor cannot keep its pending writes in a private clone of the trees, which would have been the
  simplest overlay. See [the pending overlay](pending-overlay.md).
- **`Iterator<Item = &[u8]>`.** With prefix compression a key exists only in the cursor's buffer, so
  a cursor lends its key until it moves. Values stay borrowed from the tree.
- **Loading by `insert`.** Sorted runs are built on any thread and handed over whole. On `imbl` only
  the allocation runs in parallel, because it has no bulk constructor.

### What it cost on `imbl`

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

## The packed tree

[Parallel apply](parallel-apply.md) later replaced most path copies by overrides, and joined several forests in one snapshot.

- **One forest, not one tree.** Keeping the API unchanged was a wrong guess. A snapshot for each tree costs an
  allocation or a contended reference count per tree in every publish, and a slab for each tree costs megabytes. So all
  trees share one slab and one version counter, and a snapshot is one array of roots.
- **Nodes** have at most 1,536 bytes, and 64 entries or 32 children, in slots of whole cache lines. Each stores its
  keys' common prefix once. Inner nodes also hold four bytes of each key in a fixed array, which is searched
  by bisection. Values above 768 bytes are separate allocations.
- **Writes.** A child pointer, or a value of the same length, is overwritten in place in a node that was born since
  the last snapshot. Any other edit splices the leaf into a new slot, and an unshared old slot is free at once. Splits
  and merges decode to whole keys, which is slower and keeps that logic in one place. An append at the end of the tree
  leaves the old node full.
- **Reclamation** uses birth versions and dead lists (`memory.rs`). Dropping a snapshot pushes one number to a list.
  Each publish then handles 128 dead nodes, plus twice what the writes retired. A dropped table is freed the same way.
- **The slab** starts after 4 MiB of ordinary allocations, so a simulated state maps nothing.
- **Compaction** starts when a tenth of the slab, plus 16 MiB, is free. It closes the sparsest 2 MiB segments, and each
  publish walks a few inner nodes and copies what lies in them. Empty segments are unmapped.
- **The pin limit** is a quarter of the live size, and at least 256 MiB. Past it, a running checkpoint stops throttling.
  At twice the limit the applier pauses until the old version is dropped, because readers hold plain slices and a snapshot
  cannot be revoked. Abandoning the checkpoint was rejected, because under steady load none would ever finish. A version
  that is still held after a pause of 120 s stops the node, unless a checkpoint still advances (`code-review.md`). What counts is
  the memory added since the oldest snapshot: counting all pinned nodes would pause the node when a table is dropped
  during a checkpoint, though that takes no new memory.
- **Unchanged ranges.** A node's key range never widens without a new node, so its birth bounds the last change in that
  range, deletions included. Versions come from one counter for the process, so a reloaded state never looks unchanged.
- **Loading.** Each loading thread packs leaves into its own slab. The slabs are merged without copying.

Reclamation and compaction advance only when a version is published, so an idle node keeps its free slab space.

## Results

These predate the changes in [the cost of apply](apply-cost.md), and the example then ran only `acceptJob`.
All figures are from a 32-core AMD EPYC virtual machine that was shared and overloaded (load average 30 to 170), with no
hardware counters. Repeats differ by up to 60%. No run on a quiet machine has been made.

`cargo run --release -p curlew-state --example apply_cost -- 1000000 24000`, alternately on `baseline` and on the
packed tree with all the changes below, in µs per `acceptJob` record for each of three runs. Both end with the same
state hash.

| Map | Records per batch | Execute | Apply and publish | Advance the overlay and drop a version |
|---|--:|--:|--:|--:|
| `imbl` | 2 | 20.5, 24.3, 23.8 | 84.9, 97.2, 102.7 | 19.6, 24.1, 25.7 |
| Packed | 2 | 9.9, 15.7, 12.0 | 15.6, 24.9, 19.6 | 0.5, 0.9, 0.6 |
| `imbl` | 64 | 20.2, 28.1, 30.4 | 69.4, 105.4, 110.2 | 22.5, 36.3, 37.5 |
| Packed | 64 | 12.7, 16.8, 20.6 | 21.1, 28.7, 37.5 | 1.8, 2.4, 3.3 |

**The goal of 10 µs for applying, publishing and dropping was missed.** A record makes about 20 tree operations in
ten trees, and the profile is flat. Before the last change below, `memmove` had 9.5% of the whole example, `memcmp`
3.6%, slot allocation 3.2%, the writer's descent 3.1%, and point reads (the executor's included) 8.2%.
What is left to try is fewer
operations (a session's outcome takes three edits of one leaf, and a cursor), and applying trees on several threads.

The process holds 220 MB with 1 million jobs (657 MB on `imbl`) and 1,566 MB with 10 million. That is 150 bytes for
each further job with its two index entries, which extrapolates to 9.0 GB for 60 million. Hashing the state of 10
million jobs took 0.8 s, so `compute_hash` was left as it is.

### Each change by itself

Five builds ran side by side, three times, with 1 million jobs and 48,000 records. The load moved the times more than
the changes did, so the table also divides each by the same run's time to execute, which the changes hardly touch.

| Build, each on top of the previous | Apply and publish in batches of 2, µs | Ratio to execute | The ratio in batches of 64 |
|---|--:|--:|--:|
| The packed tree | 29.9, 24.0, 30.1 | 2.12, 2.01, 2.19 | 2.51, 2.03, 2.35 |
| Reuse the latest freed slots first | 24.5, 27.8, 22.6 | 2.05, 1.93, 2.01 | 2.25, 2.22, 2.20 |
| Prefetch the keys of four records together, and then their index keys | 25.5, 19.4, 20.7 | 1.80, 1.82, 1.76 | 1.91, 1.92, 1.92 |
| Read and replace in one search, and prefetch the next slot | 21.3, 23.4, 27.7 | 1.68, 1.78, 1.75 | 1.88, 1.64, 1.93 |
| Nodes of 1,024 bytes (not kept) | 25.3, 24.3, 21.1 | 1.68, 1.70, 1.65 | 1.89, 1.90, 1.87 |

Only prefetching, at about 10%, is clearly outside the noise. Large batches were expected to be cheaper per record than
small ones, and are not. They also run last in the example, on a larger history, which was not separated out.

### At full size

A throwaway program used the tree alone, once, with 60 million synthetic rows (8-byte keys, values of 90 to 149 bytes)
and two indexes of 16-byte keys:

| | |
|---|--:|
| Live and reserved memory after loading | 8.99 and 9.11 GB |
| Building the leaves on 8 threads, and linking them | 17.3 and 0.95 s |
| Scanning all 180 million entries | 2.9 s |
| A uniform read | 0.96 µs |
| A uniform write that resizes its row, with a snapshot after every four | 3.2 µs |
| Live and reserved memory after 8 million such writes | 9.09 and 9.98 GB |
| Dropping the forest | 1.2 s |

Compaction lags behind a mass deletion. With 10 million rows, deleting half left 0.67 GB live in 1.32 GB. That fell to
0.69 GB over the next 75,000 publishes, which took under 3 µs each on average.

## How it was checked

One model check (`src/oracles`) serves the seeded tests and the `btree` fuzz target. It compares reads, snapshots and
unchanged ranges with `BTreeMap`, checks the structure, and accounts for every allocated byte. Half of its modes make
each node one allocation, which a memory checker can follow. The others use a slab that compacts all the time, and
debug builds overwrite freed nodes.

The first version passed 2,000 seeds, all tests under valgrind, 8,156 fuzz inputs under AddressSanitizer and 2,000
simulator seeds. The final one passed 1,000 seeds, 3,662 fuzz inputs and 1,000 simulator seeds. The fuzzer is slow, at
about 30 inputs a second, because one input makes thousands of writes.

With appends and range removal, it passed 1,500 seeds, 677 fuzz inputs under AddressSanitizer and 1,000 simulator seeds.
Valgrind found no invalid access in 32 seeds, the concurrent readers and the pin cap's tests. To repeat that, run the binary
that `cargo test -p curlew-btree --lib --no-run` names as `BTREE_SEED_COUNT=32 valgrind BINARY model readers pin_`.
