# The cost of applying a record

[A later round](parallel-apply.md) divides the work among threads, and measures some of the rejected changes again.

## Problem

Every node applies every record on one thread. 100,000 writes a second leave 10 µs for each, and the aim was 5 µs. The
`apply_cost` example said 16 to 25 µs, but it flattered: the executor had just read the same rows, and the history never
reached its limit. It now runs the dispatch write mix with deletes, on cold caches and with a full history. That showed
**21 to 39 µs**.

## Roofline

| Per record of the mix | Before | Now |
|---|--:|--:|
| Rows, with deletes | 1.4 | 1.4 |
| Index entries | 2.0 | 2.0 |
| Tasks and their time index | 1.4 | 1.4 |
| The outcome | 5 | 1 |
| Events (1.2), with their removal from a full history | about 25 | 1.2, and about 0.7 for sealing, expiry and eviction |

These are tree operations, counted from the code. A random write misses the cache at its leaf and at one or two inner
nodes. At 400 ns each, seven writes with two dependent misses are 5.6 µs if nothing overlaps. Each also reads and copies
about 1.1 KB of leaf and 0.6 KB of inner node, so a record moves about 24 KB, which is 2.4 µs at an assumed 10 GB/s for
one core. With 2,000 drivers and 60,000 jobs, which nearly fit the caches, a record in a batch of 128 still took 5.2 µs on
the busy machine. So this tree needs a second thread to get clearly below 5 µs.

## Changes

- **The history is written and removed in bulk.** A batch's events are appended with one rebuild of the tree's right
  edge. Expiry waits for 1/16,384 of the retention or the limit, and then drops whole leaves.
- **The room index is chunked.** A room's entry holds its size and its latest positions, so an event is one update. The
  event that seals a chunk is flagged, and its expiry removes the chunk. A sweep removes rooms without events. It first
  examined one room for each expired event, by an argument that overlooked rooms inserted ahead of the sweep. A test with
  one-off rooms found about 3,000 stale rooms beside 500 live ones. It now examines two.
- **Only hot rooms are evicted from** ([which events leave](history-eviction.md)).
- **A session's entry holds its last outcome** ([how long outcomes are kept](outcome-retention.md)).
- **Leaves load while earlier writes run**, instead of in a phase of their own.

Two indexes by room were rejected by reasoning. A chain of back pointers makes each page of a hot room walk from its
newest event. A sorted index for each 4,096 events needs only appends, but each resume would scan the unindexed tail.

## Results

`cargo run --release -p curlew-state --example apply_cost -- 4000000 160000` on an otherwise idle 32-core AMD EPYC virtual
machine, in µs per record to apply and publish, for each of three runs. The first row is 5a4c3a2, and ran alone. It
alternated with the others, which are b6231e3 and ran side by side. The machine's own speed varied by up to 1.8 times
between runs.

| Build | Batches of 1 | Batches of 8 | Batches of 128 |
|---|--:|--:|--:|
| Before | 38.7, 36.8, 25.0 | 33.7, 34.4, 22.6 | 39.0, 22.4, 21.1 |
| All changes | 13.6, 13.1, 14.2 | 12.0, 10.1, 11.2 | 11.4, 10.0, 9.4 |
| Without the outcome change | 15.0, 16.4, 17.3 | 15.1, 12.7, 15.5 | 13.6, 12.2, 9.8 |
| With prefetching in its own phase, four records at a time | 14.4, 15.5, 15.2 | 11.0, 10.6, 10.7 | 13.4, 9.7, 9.1 |
| Without any prefetching of paths | 16.6, 12.2, 14.9 | 10.7, 11.1, 10.3 | 11.5, 9.8, 10.3 |
| Without prefetching the next free slot | 14.0, 11.8, 14.7 | 13.2, 10.1, 9.3 | 11.9, 10.4, 10.1 |
| Without a postcard flavor of our own | 19.2, 14.4, 15.0 | 10.9, 9.5, 10.9 | 12.1, 9.1, 8.9 |
| With a linear count of an inner node's heads, not bisection | 20.1, 13.3, 13.5 | 10.5, 10.6, 9.9 | 12.0, 9.2, 8.9 |
| With nodes of 1,024 bytes, which take 2.5% more memory | 18.8, 14.3, 14.7 | 10.4, 10.0, 11.4 | 12.4, 10.3, 9.2 |

**The aim of 5 µs was missed: a record takes about 10 µs in a large batch, and 13 to 14 µs alone.** The outcome change
gains 2 to 4 µs. The rest of the gain is the history's, by elimination, since no other row is outside the noise.

## What did not help

- **Prefetching** was expected to be the main gain, and at 4 million rows it gains nothing that this measurement shows. It
  stays because it gained about 10% in [an earlier one](ordered-map.md), and larger trees have more cold levels. It was
  not compared at 60 million rows.
- **The postcard flavor** (removed in 63698ca) and **prefetching the next slot** were taken out again.
- **Following the prefetched path** instead of searching twice (e6e4965, removed in 9da434d). A key that lies within a
  leaf's keys proves the path right, so the hint needed no invalidation. Three pairs of runs that shared one core on the
  busy machine had 3,295, 2,970 and 3,250 profile samples in the tree without it, and 3,389, 2,931 and 3,245 with it.

Each time the stall moved to the next load, prefetch or copy. The core seems to be limited by how many distinct nodes it
can touch, perhaps by nested page walks. That is a guess, as the machine has no hardware counters. The profile is flat:
`memmove` has 13%, slot allocation 9%, and searching about a quarter.

Not tried: a second forest for outcomes and history, on a second thread. They are about a quarter of the time, so the rows
and their indexes would have to be split too, and total CPU would rise.

## Memory

One run of the example with 60 million jobs, on the busy machine. The machine ran out of memory during its second
measurement, so it has only batches of 1, which took 14.1 µs a record.

| | Resident | Slab | Live nodes |
|---|--:|--:|--:|
| After seeding | 8.94 GB | 8.90 GB | 8.78 GB |
| With a full history of 1 GiB | 10.08 GB | 10.02 GB | 9.80 GB |
| 4 million records later | 10.70 GB | 10.64 GB | 9.83 GB |

Compaction starts at a tenth above the live size, so the slab should level off near 10.9 GB. That run did not reach it.
With 5 million jobs, the slab held 1,006, 998 and 996 MB for 924 MB of live nodes after 2.5, 5 and 7.5 million records.
`compaction_bounds_the_free_space_under_churn` checks the bound over four turnovers of a small table whose row sizes
drift. Old versions may add half the live size, which gives about 15 GB at most. 120 million rows extrapolate to 18.6 GB
live and 20.5 GB of slab, and to 28 GB at the cap. Neither was measured.

### The first touch of new memory

While a checkpoint pins a version, every copied node needs new memory. A prototype measured 0.28 GB/s for the first touch,
which is 7 ms for a 2 MiB segment, and clearing pages took 5 to 10% of apply's profile even without a checkpoint. A node
now lends a thread that keeps 16 segments faulted in, and unmaps the surplus. Its own gain was not measured.
