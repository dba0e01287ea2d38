# The cost of a call in the interpreter

## The problem

A query cost its worker 120 to 150 µs in a running cluster, and a mutation 9 µs or more in a loop. 200,000 reads and
100,000 writes a second need a point read near 5 µs, a list of 20 near 25 µs, and a write well under 10 µs.

## The roofline

Estimates for a warm core at about 4 GHz, except where a figure is marked as measured.

| Step | Least work | Time |
|---|---|---|
| Reset | Only 2 cache lines differ after a call that leaves no state (measured: the runtime's and the context's). But page protection is the only write barrier, so each page on which a reference count moved is copied. | 40 ns a page |
| Row to object | 2 allocations, and 1 for each string | 100 ns for 8 fields |
| Object to result | A name and a scalar for each field | 60 ns for 8 fields |
| Point read | 15 pages, a lookup, one row each way | about 1 µs |
| List of 20 | 15 pages, 20 lookups, 20 rows each way | about 7 µs |
| Write (2 reads, 2 updates, a task, an event) | 25 pages, and the prototype's best binding at 3.3 µs | about 4.5 µs |

## How it was measured

`cargo run --release -p curlew-script --example measure_calls all MODULE`, where `MODULE` imports zod 4 and builds a schema.
**All figures are from a busy 32-core AMD EPYC virtual machine** (load average 30 to 40), where a process ran either at
full speed or at about 0.6 of it. The tables give the best run of each of three processes, with the versions running
at the same time. Compare the lowest numbers. The example uses the system allocator and no LTO.

## What each change gave

1. **Shapes and arenas** (94ac476). A row was built by 8 to 13 `JS_DefinePropertyValue` calls, each of which looks up a shape
   and writes to its reference count, and was read back through `JS_GetOwnPropertyNames`, which writes to every atom's. Now the
   binding mirrors five of the engine's structs (`engine/layout.rs`): a row takes a template's shape and fills its slots, and
   encoding walks the shape. Getters, undeclared names and index-like names take the old path. ASCII strings are read in place.
   The arenas from which a call allocates moved out of the snapshot: one whose blocks were all freed needs only its 32 bytes
   of links restored, and any other has its free list rebuilt. The two were not timed separately. The price is an exact
   version pin of the engine. Each new runtime checks the mirrors.
2. **Inlined scalars** (7761f70). After that a field still took 50 ns, in results that passed through memory and in `rmp`'s
   two calls per token.

| ns per call | Before | Change 1 | Change 2 |
|---|---|---|---|
| **5 procedures** | | | |
| Empty handler | 558 / 818 / 894 | 412 / 498 / 693 | 380 / 385 / 405 |
| Point read | 3,200 / 4,152 / 4,624 | 1,507 / 1,823 / 2,496 | 1,356 / 1,384 / 1,393 |
| Point read by a string key | 2,717 / 2,849 / 4,455 | 1,564 / 1,634 / 1,871 | 1,513 / 1,544 / 1,580 |
| List of 20 | 35,391 / 38,302 / 41,016 | 13,322 / 13,744 / 16,626 | 11,183 / 11,387 / 11,532 |
| Write | 10,442 / 14,490 / 16,021 | 6,784 / 6,959 / 8,818 | 6,364 / 6,493 / 6,666 |
| Rejection | 4,533 / 6,880 / 8,045 | 3,848 / 3,919 / 4,873 | 3,871 / 4,008 / 4,085 |
| Mix of those five | 9,623 / 15,276 / 17,640 | 6,523 / 6,568 / 8,032 | 5,976 / 6,083 / 6,102 |
| **300 procedures and zod** | | | |
| Point read | 3,256 / 3,373 / 5,229 | 1,602 / 1,665 / 1,829 | 1,537 / 2,158 / 2,615 |
| List of 20 | 23,217 / 37,812 / 42,246 | 14,286 / 15,656 / 22,976 | 11,806 / 16,666 / 20,354 |
| Write | 10,400 / 10,602 / 19,263 | 9,784 / 12,134 / 12,945 | 7,317 / 7,379 / 12,359 |
| Mix of all 300 | 10,918 / 12,327 / 19,786 | 8,091 / 9,251 / 12,459 | 7,556 / 7,638 / 9,914 |
| Read of a 60 KB row | 22,000 / 22,616 / 29,426 | 6,979 / 7,699 / 9,546 | 6,872 / 6,911 / 6,980 |
| Update of a 60 KB row | 11,370 / 11,615 / 16,003 | 7,772 / 8,488 / 10,500 | 7,679 / 7,830 / 7,897 |
| Scan of 1,000 rows, µs | 749 / 762 / 1,615 | 416 / 449 / 693 | 314 / 319 / 469 |

The mix restores 31 pages with 5 procedures, and 58 of 1,070 with 300 and zod (48 and 72 before). So a call's cost
still grows with the number of procedures that are busy, by about 1.5 µs here, but hardly with the bundle's size.

3. **Builtin methods are created before the snapshot.** The engine creates each at its first use, which every call
   repeated. A handler that uses seven: 3,834 to 2,972 ns at best, and 5,700 to 4,500 in the median of six processes.
4. **Fewer dispatches in the type checker.** No gain stood out of the noise (11,982 against 11,636 ns for 20 typed objects).
   It stays because an ordered patch of a wide table no longer takes a quadratic search.
5. **A steady set of pages is protected 16 times less often.** Each protection makes all of them fault again. It was not timed alone.
6. **Saved pages are stored next to each other.** See the next section.
7. **An index scan looks its rows up together** (`TreeView::get_many`). For 20 random rows of 130 bytes in the tree alone:
   17.3 to 17.8 µs became 6.5 to 6.8 among 15 million, 8.7 to 9.4 became 3.7 to 4.7 among 400,000, and 3.6 to 4.3 became 2.7 to 3.4
   among 1,000. Prefetching each whole leaf, or only three lines of it, made no clear difference. On the
   example's 1,000 cached rows a whole list call did not gain (11.5 µs before, 12.3 after, with change 8).
8. **Nested objects have templates too** (03ea232). Reading and returning 20 objects that each hold another: 12.1 to 8.8 µs, at the
   best of eight processes. The scan of 1,000 flat rows went from 308 to 338 µs, which may be noise.
9. **A result of 1 KiB or more is not freed**, because the reset rebuilds the arenas anyway. That scan: 338 to 293 µs.

## In a running cluster

`curlew-bench peak --rows 300000 --tasks 40000 --connections 4000 --duration-s 10` under `perf record`. With changes 1 and
2 a query worker still used about 120 µs a query, half of it in the kernel and in spinning on the channel: the guess that the
reset dominated was wrong. Once the worker that slept last was woken first ([thread-hand-offs.md](thread-hand-offs.md)), it was about 73 µs:
a third in sleeping and waking threads, 10% in copies, 4% in tree lookups, and the rest spread thinly over cache misses.
With all nine changes it was about 58 µs, 41% of it in the kernel. These are single runs, other parts of the node changed between
them, and each figure divides all of a run's samples by about 13 s of load.
At 4,000 queries a second a node's worker sleeps between any two, so this figure says little about a saturated worker.

Four ways to restore, alternating every 200 calls in the same cluster, in µs (a typical mean of the fastest 95%):

| | Copy | Compare, and copy if different | Copy, saved pages adjacent | Compare, saved pages adjacent |
|---|---|---|---|---|
| Query worker, 19 pages | 4.3 | 5.1 | **3.8** | 4.4 |
| Executor, 46 pages | 6.5 | 7.5 | **6.2** | 6.8 |

Nearly all pages are unchanged, so comparing looked certain to win by writing nothing. It lost, in a loop too.

## Patching the engine for speed

Once [the engine was patched](engine-patches.md) anyway, two of the rejected ideas had cheap, exact forms. In prototype figures, the heap
reset cost the executor 0.8 µs of a transfer and 2.7 to 3.6 µs of a dispatch write, and converting rows 0.8 to 1.0 and 2.0 to 2.5 µs.

10. **The snapshot's values are immortal.** Nearly every restored page was written only by a reference count that went up and down again.
    Before the snapshot each count is set to 2^30, and the engine's hot paths leave such a count alone. Any path that was not patched
    still changes it, which is harmless: it stays far from zero, and its page is restored as before. Isolation therefore does not
    depend on this change. By `strace`, `getJob` restores 3 pages in place of 9, and a transfer 4 in place of 11.
11. **`-fno-semantic-interposition`**, so that GCC inlines the engine's public functions. It looked certain, because `JS_FreeValueRT` and
    `js_malloc_rt` were high in the profile. It gained nothing, and was not kept. `cc` already passes `-O3`.
12. **The engine tells a native function what becomes of its result.** If the next instruction drops it, `ctx.db` builds no object. If the call
    ends a chain of tail calls from the handler, the stored bytes go straight into the result. No code can run in between, so nothing
    can tell. The bytes are the same too: a whole float becomes an integer, and nested values and tables with numeric column names still
    pass through objects. A first design inspected the stack frames instead of passing a flag. It was wrong, because the engine calls
    a proxy's getters without a frame.

`cargo run --release -p curlew-script --example measure_calls`, without LTO, on the same machine at a load average of about 110. All four
builds shared one core in each of three runs, and the times are medians of thread CPU time. **Compare figures at the same position.** Sharing
a core on that machine makes each about 1.7 times that of the best undisturbed run. They include the transaction, but no commit.

| µs per call | Before | Change 10 | And change 11 | And change 12 |
|---|---|---|---|---|
| `getJob` | 3.2 / 3.7 / 3.7 | 2.8 / 3.1 / 3.0 | 2.8 / 3.2 / 3.1 | 2.1 / 2.4 / 2.4 |
| `listOpenJobs`, 20 rows | 31.7 / 32.4 / 28.5 | 30.0 / 30.7 / 26.8 | 29.4 / 30.8 / 26.8 | 16.9 / 17.4 / 15.3 |
| `acceptJob` | 23.8 / 23.4 / 20.8 | 20.5 / 20.8 / 18.8 | 20.7 / 20.6 / 18.5 | 20.6 / 20.8 / 18.5 |
| `updateLocation` | 12.3 / 12.4 / 10.6 | 9.5 / 9.5 / 8.6 | 9.6 / 9.5 / 8.6 | 9.0 / 9.0 / 8.2 |
| Transfer | 7.1 / 6.5 / 7.3 | 6.6 / 6.1 / 6.5 | 6.5 / 6.0 / 6.5 | 6.2 / 5.8 / 6.2 |
| Empty handler | 1.4 / 1.2 / 1.5 | 1.2 / 1.1 / 1.3 | 1.2 / 1.1 / 1.3 | 1.2 / 1.1 / 1.3 |
| Rejection | 8.1 / 8.0 / 4.4 | 6.0 / 5.9 / 3.3 | 6.0 / 5.8 / 3.3 | 6.0 / 5.9 / 3.3 |
| Nested objects, read and returned | 21.8 / 13.1 / 13.9 | 19.6 / 12.2 / 13.1 | 19.6 / 11.8 / 13.2 | 20.1 / 11.9 / 13.5 |
| Scan of 1,000 rows | 804.3 / 456.6 / 460.4 | 806.1 / 431.9 / 439.2 | 798.4 / 447.7 / 456.6 | 295.0 / 138.2 / 139.5 |
| Write, 300 procedures | 10.6 / 15.6 / 12.2 | 9.1 / 12.9 / 11.2 | 9.4 / 13.3 / 11.3 | 8.5 / 13.2 / 10.6 |
| Rejection, 300 procedures | 10.7 / 6.3 / 7.9 | 6.6 / 4.1 / 4.7 | 6.9 / 4.0 / 4.9 | 6.9 / 4.0 / 4.9 |

## A table that grew in every call

On separate machines `memmove` was the top symbol of the executor and of its workers. `/proc/PID/maps` showed 32 writable pages in each snapshot of the dispatch
application, where 4 to 9 were expected. I guessed that reference counts had been missed by change 10. `perf record -e page-faults` showed that 27 of the
pages were written by one instruction in `js_new_shape2`: the table of shapes was almost at its threshold, so each call that created a few shapes rehashed it, and
the reset undid that. Any application can be that unlucky, and the tables of atoms have the same cliff.

13. **The tables get headroom before the snapshot** (`snapshot-table-growth.patch`). Their thresholds move and their sizes stay, since a larger table would spread
    a call's insertions over more pages. A dispatch call now restores 5 pages in place of 32, and rehashes nothing. The time that this saves was not measured alone.

## Not built

| Idea | Why not |
|---|---|
| Lazy rows | An exotic object differs from a plain one in ways that applications can see. Change 12 gets the gain where a handler returns rows unread. |
| Keeping the shapes of object literals from the parser on, with a fast path for their fields | It was tried after change 12. In three paired runs `acceptJob` took 21.2 / 21.3 / 20.5 µs without it and 19.7 / 20.2 / 19.5 with it, but calls of builtins and rejections took 2 to 10% longer. That did not justify a patch to the parser that leaks on purpose. |
| Checking the heap once for many calls | Unsound: one call can set a variable, and the next read and clear it. |
| A checksum of each page instead of a copy | It makes isolation probabilistic. |
| Skipping the reset of handlers that are proved not to write | The proof must cover getters, coercions and every builtin, and run on the node. It would save 1 to 2 µs warm and 4 to 6 µs cold. |
| A write barrier inside the engine | It is the only way to reach the 2 cache lines, and would touch every store in the engine. After change 10 a simple call restores 3 or 4 pages. |
