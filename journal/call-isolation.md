# Resetting the interpreter between calls

## The problem

One QuickJS runtime serves many calls, and nothing may carry over between them: a module variable that one caller set
would leak to the next, and would differ between nodes. The reset must keep ordinary code and npm packages working, and
cost about 5 µs or less in an application of 300 procedures, because one thread runs every mutation.

## Options

Prototype figures are from throwaway code on the same kind of machine.

| Option | Cost per call | Verdict |
|---|---|---|
| A fresh context | 133 to 614 µs (prototype) | Too slow. |
| Freeze the intrinsics and the module's objects | None, after 5 ms once (prototype) | Unsound: closures, `Map` contents and private fields stay mutable. It also breaks memoization, and `this.name =` in `Error` subclasses. |
| Freeze, and run the top level again | 1.4 µs for a small module, 70 µs for 255 functions (prototype) | Needs a tree-shaken copy per procedure, and still rebuilds every lookup table and schema that the procedure uses. Not built. |
| Prove at bundle time that a module is stateless | None when it succeeds | No npm package of any size would pass, so it needs one of the others too. Not built. |
| Snapshot the heap and copy all of it back | Empty call, median: 31 µs at 168 pages, 52 µs at 548 | Sound, but grows with the bundle. |
| **Snapshot the heap and copy back the pages that calls write** | Empty call: 0.5 to 1.5 µs. See below for a mixed workload. | Chosen. |

With a custom allocator, all of a runtime's state is in one mapping, so restoring its bytes is sound whatever the code did.
No builtin is frozen, pending promise jobs vanish, garbage needs no collection, and a runtime that hit a limit needs no
rebuild. Every call also starts from the same heap, which suits the simulator.

To find written pages, the snapshot is read-only and a `SIGSEGV` handler saves and unprotects each page at its first
write. The page then stays writable and is copied back after every call, so a steady workload takes no fault and makes no
system call. After 500,000 page copies all pages are protected again, so one call that wrote everywhere does not tax the
following calls for long. The price is a process-wide signal handler, and that debuggers stop on it by default.

## Measurements

`cargo run --release -p curlew-script --example measure_calls` on a 32-core AMD EPYC virtual machine, shared with builds
at a load average of 50 to 110. Runs differed by up to 2×, and by more for the shortest calls, so page counts are more
reliable than times. Each time is the fastest of 5 runs of 10,000 calls, in each of three processes. It includes the
transaction on 1,000 rows in memory, and no commit.

| ns per call | 5 procedures | 300 procedures |
|---|---|---|
| Empty handler | 1,167 / 1,208 / 1,491 | 498 / 510 / 1,145 |
| Point read of 8 fields | 4,001 / 5,694 / 8,668 | 3,424 / 3,643 / 5,943 |
| List of 20 | 24,383 / 25,586 / 43,229 | 20,438 / 24,733 / 45,212 |
| Write: 2 reads, 2 updates, a task, an event | 9,722 / 10,674 / 14,721 | 8,937 / 10,516 / 14,909 |
| Rejection with `AppError` | 4,748 / 4,850 / 9,518 | 5,363 / 7,703 / 7,740 |
| Pages restored in a mix of all five / pages in the snapshot | 48 / 168 | 63 / 548 |

The empty call runs first, so it restores few pages. Copying everything took 95 to 185 ns a page, which puts the restore
of the mixed workload at an estimated 6 µs or more under this load. It was not timed alone; a whole rejection, which
follows the write and inherits its pages, took 5.4 µs at best. A write at 9 µs caps one executor near 110,000 a second,
which misses the 150,000 that it will need. Loading a bundle took 8 to 34 ms.

With zod 4.7 imported, the snapshot has 1,150 pages and the mix restores 72, so other procedures cost about the same.
`schema.parse` of a two-field object takes about 31 µs. Anything that a package initializes lazily is initialized in every call.

## What each change gave

- **Not counting a reference to the handler.** The first version took 2,945 ns for the empty call with 300 procedures
  against 605 with 5, because each handler's reference count dirtied another page. Borrowing it removed the difference.
- **Filling the arenas' holes before the snapshot.** The guess was that this mattered for every application. It changes
  nothing for small ones (45 pages without, 48 with), and helps only when loading leaves garbage: with zod, 82 pages fall to 60.
- **Keeping the shapes of declared objects alive.** The best list of 20 went from 24.4 to 20.4 µs, which is within this
  machine's noise. It stays because the prototype measured a similar gain (37.0 to 31.6 µs).

## Since then

The figures above are those of the first version. [interpreter-speed.md](interpreter-speed.md) took the arenas out of the
snapshot, cut the pages of a typical mix by a third, and tried comparing pages instead of copying them.
