# Applying on several threads, with fewer copies

## Problem

Every node applied every record on one thread, in 15 to 21 µs ([the first round](apply-cost.md)). The cluster is to apply
50,000 dispatch records a second with time to spare, and 200,000 location updates. The budget was 6 µs of CPU for a
dispatch record, and 5 µs on any one thread.

## Prototype figures

Throwaway prototypes at 4f74857 replayed the mix of `apply_cost` on 8 million rows, in batches of 128. The figures are
thread CPU µs a record, for each of three runs on a busy machine. By subtraction, indexes cost about 5.5, the history 4.3,
outcomes 3, tasks 2.4, rows 2 and decoding 0.7.

| Prototype | Total | Slowest thread |
|---|--:|--:|
| Unchanged | 18.8, 19.1, 14.5 | |
| The same trees on three threads | 20.1, 20.2, 14.9 | 8.4, 8.5, 6.2 |
| Never publishing, which stands in for updates in place | 10.9, 11.3, 8.5 | |
| Side logs: outcomes, history and tasks in rings with hash indexes | 9.3, 8.0, 7.5 | |
| Side logs, and index keys in records, on three threads | 7.2, 7.7, 6.6 | 4.4, 4.5, 3.8 |
| Side logs, and a delta of 16,000 records in front of the trees | 3.6, 4.0, 3.8 | 2.2, 2.4, 2.3 |

The delta cost a point read 0.2 µs and a scan of 20 rows 4 to 6 µs. A delta of 256,000 records was slower, and nearly
quadrupled a scan. Smaller leaves, field deltas and dropping names from records gained nothing clear. The side logs had no
eviction from hot rooms, spilled outcomes, quotas, expiry, checkpoints or hash, and no reader ran beside them.

## Decision

The stored entries stay exactly as they are, and the trees become cheaper and are written by several threads.

1. **Five forests with one snapshot.** Outcomes, the history, and the tasks with the small system trees have a forest each.
   Tables and indexes alternate between two by their id. A joint snapshot is still one array of roots with one version
   and one pin limit, so no reader, checkpoint or hash knows of the division.
2. **A batch is six jobs,** on the applier and up to three helpers (`apply/`). The applier takes any job that no helper has
   taken, so it never waits for a thread to wake up. It does wait for a helper that is preempted within a job. A batch with
   fewer than 96 records, rows, tasks and events wakes nobody.
3. **Records carry no index keys.** Each table job writes its rows and lists their index keys for both forests. That costs
   one wait between the two jobs, and no byte of log.
4. **Decoding borrows.** Results and tasks are checked, and stored as the bytes that the batch holds.
5. **Overrides instead of path copies** (`overrides.rs`). An inner node has four versioned slots that each replace one child.
   A write copies its leaf, and its parent only one time in five. The upper levels now keep their addresses from version to
   version. Finding a range unchanged must visit all its inner nodes, where it used to stop at the first old one.
6. **The next free slot is prefetched,** a write **follows the path** that its prefetch found, and short values are
   **encoded on the stack.**

**Side logs and the delta were not built** in this round. [The next](cells.md) measures both ideas. Side logs change what applying a
record does: which events a hot room loses, for one. Nodes upgrade with checkpoints at different log indexes, so one replays
with the new rules what another applied with the old ones, and their hashes then differ. The old rules would have to stay for old
batches, beside the new ones. The delta slows reads, of which there are four for each write.

## Method

The machine was an AMD EPYC virtual machine with 32 cores and a load average of 40 to 200, and its speed varied twofold within
a minute. The batches of `apply_cost 4000000 400000` were written to a file and replayed. Every build reached the same state
hash as the code before these changes.

Separate runs could not show a gain of 10%. So a throwaway switch changed the variant every 12 batches within one process, and
the fastest 60% of each variant's batches were averaged. **The first round had rejected three of these changes as noise.**

## Each change by itself

µs a record on one thread, without and with the change, for each run.

| Change | Dispatch, batches of 128 | Locations, batches of 512 |
|---|---|---|
| Overrides | 15.8 → 13.7, 14.6 → 12.1, 12.1 → 10.3 | 6.7 → 6.1, 5.5 → 5.1, 5.8 → 5.4 |
| Prefetching the whole next slot | 13.7 → 11.1, 12.1 → 10.2, 10.3 → 8.4 | 6.1 → 5.2, 5.1 → 4.2, 5.4 → 4.5 |
| Prefetching 11 lines of a node, not 9 | 13.7 → 12.9, 12.1 → 11.5, 10.3 → 10.1 | 6.1 → 6.0, 5.1 → 5.0, 5.4 → 5.4 |
| Following the prefetched path | 10.1 → 9.5, 13.2 → 12.6 | 4.9 → 4.8, 6.6 → 6.2 |
| Updating the subjects' outcome sizes after the outcomes, prefetched | 10.7 → 10.3, 8.2 → 7.8 | 5.7 → 5.2, 4.6 → 4.1 |
| Encoding on the stack | 9.5 → 9.1, 12.6 → 12.2 | 4.8 → 4.6, 6.2 → 5.9 |

The variant without overrides still read them, so their row overstates their gain by a few percent.

The five forests with borrowed decoding, on one thread, were compared with the old code in three pairs of processes that each
shared a core. Batches of 128 went from 23.7, 23.6 and 27.0 to 21.0, 20.7 and 23.2, and a batch of one record from 22 to about 30.

Looking through the overrides costs a cold point read 3 to 4%: 984 against 945 ns, and 947 against 913, on 4 million rows. What
readers gain from upper levels that stay in their caches was not measured.

These gained nothing clear: groups of 16 keys instead of 64, two or eight leaves of lookahead instead of four, 8,192 cached slots
instead of 1,024, leaves of 32 entries, and leaves of 448 or 768 bytes for the system trees. Prefetching only the first line of the
next slot has less than half the gain.

## Results

The old and the new code ran in one process, and took turns with 8,000 to 16,000 records each. The figures are µs a record, for each of
three runs.

| On one thread, CPU time | Before | After |
|---|--:|--:|
| Dispatch, batches of 1 | 16.0, 18.7, 19.2 | 17.8, 21.0, 21.8 |
| Dispatch, batches of 8 | 15.4, 16.0, 14.7 | 13.1, 13.9, 12.4 |
| Dispatch, batches of 128 | 17.0, 16.6, 19.1 | 11.0, 10.2, 12.3 |
| Locations, batches of 512 | 7.4, 7.2, 11.9 | 4.5, 4.2, 7.6 |

| With three helpers | Before, elapsed | After, elapsed | CPU of all threads | CPU of the applier's thread |
|---|--:|--:|--:|--:|
| Dispatch, batches of 128 | 15.5, 15.7, 17.3 | 8.4, 8.9, 10.1 | 12.5, 12.0, 12.7 | 4.4, 4.2, 4.5 |
| The same at `nice -n -15` | 14.3, 13.6, 17.9 | 6.1, 5.0, 11.6 | 12.4, 12.4, 13.5 | 4.0, 3.5, 5.0 |
| Locations, batches of 512 | 8.9, 7.1, 8.2 | 5.1, 4.0, 4.4 | 5.8, 4.6, 5.5 | 2.1, 1.6, 1.8 |
| The same at `nice -n -15` | 7.7, 8.6, 8.4 | 3.3, 2.7, 4.4 | 5.7, 6.2, 5.3 | 1.7, 1.7, 1.8 |

Elapsed times are those of the median batch. The load average was 80 to 130, so the helpers often waited for a core. The raised
priority stands in for free cores, and no run was made on an idle machine, in a cluster, or with 60 million rows. The trees
reserved 827 MB, against 834.

**The budget of 5 µs on one thread is about met. The budget of 6 µs of CPU is missed: a dispatch record takes 10 to 13.** Tables and
indexes take 37% of the jobs' time, outcomes 24%, the history 22%, tasks 12%, and the records for the router 5%. The profile is
mostly the first touch of a leaf and its copy, so only fewer random writes would help much. Leaving out the subjects' outcome sizes
altogether gained 12%, twice what prefetching them does. Every node still allocates the events and outcomes that it hands to its router.

**A lone record takes about 2.5 µs more than before.** Its cache misses no longer overlap between kinds of tree, and each forest pins a
version. Those two causes are a guess from the profile.
