# Compiled handlers

QuickJS, its reset and the conversion of values took 42 to 55% of a write in a profile of 46df65c. A prototype compiled seven straight-line procedures from
the syntax tree, and halved their cost (prototype figures: `acceptJob` from 11.6–12.4 to 5.4–6.0 µs, both on a lean host API). It had no loops or classes, and
assumed that the top level changes no builtin. [The manual](../docs/guide/compiler.md) describes what was built.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Input | One dump of the heap after the top level, written by a patch in C. The compiler is then safe Rust that never sees a pointer. | Reading QuickJS's structs from Rust, which needs a mirror of each. |
| Types | Tags that each instruction checks, shapes with inline caches, and constants folded from the top level. | The prototype's partial evaluation to static shapes. It must inline everything, so each new style of code is a new gap. |
| Registers | One file for the program, with a fixed window for each function. Constants are registers, and only recursion saves a window. | A frame on a stack, which needs a second kind of operand for constants. |
| A write to a top-level *variable* | A register that is reset after the call. | A bail-out. The prelude's `ctx.auth.roles` caches in such a variable, so most access functions would bail out. |
| Sorting, number formats, regular expressions | QuickJS's own sort and formatter, and an interpreter of its matcher's bytecode. | Rust's. An inconsistent comparator shows the algorithm, and the `regex` crate captures differently in loops. |
| Closing a generator when a loop leaves it | The loop takes the generator, so any other use bails out. | An instruction on every exit of every loop, exceptions included. |
| A handler that often bails out | 1,024 calls in QuickJS, and then another try. | A permanent decision, which one caller's bad arguments could force for everyone. |
| The recheck's state | The version that was committed when the call ran. | The call's exact state, which includes uncommitted records and exists only on the executor. So a recheck can take another path than its call. |

## What failed

- **Holding `console` lines until the call can no longer bail out.** A slow call then logged nothing until its end, and dozens of tests that advance a clock from the log failed. Lines are now
  written at once, and the rerun skips as many.
- **`JSON.parse` on a `serde_json` visitor.** Another crate enables `arbitrary_precision`, so `1.5` arrived as a map. The 22nd generated program found it.
- **`object["10"] = 1` added an array index to a shape,** so `Object.keys` had the wrong order. The first 5,000 programs found it.
- **Counting the rechecker in the limit on a top level's memory.** It refused deploys that 46df65c accepts.
- **Comparing with `CURLEW_NO_COMPILE=1` on an idle machine.** The launcher removes `CURLEW_*` variables, so both sides ran compiled code. Pass `--node-argument=--no-compile`.

After those fixes, two runs of a million programs each showed no difference: seeds from 1,000 on a stand-in for the column API, and from 20,000 on the final code. Compiled code finished
86.9% of the second million for at least one set of arguments. The others throw an engine's error or bail out, which many of the grammar's rules do on purpose.
The generator also found that the bundler emits an empty bundle for `-(~1n)`.

Three applications were written afterwards in different styles, by the compiler's author, a model. They needed custom iterables, `Object.setPrototypeOf` in an error's constructor,
indented JSON, methods of sets and iterators, `btoa`, and writes past an array's end. Other authors will find other gaps.

## One call

`cargo run --release -p curlew-script --example measure_calls`, with and without `CURLEW_NO_COMPILE=1`, alternately. It uses 1,000 rows and commits nothing. The machine was a 32-core Xeon
with a load average of 60 to 100 from other work. Each cell has the medians of three runs, in µs of CPU time. Both engines use the column API.

| Call | QuickJS | Compiled |
|---|---|---|
| Empty query | 0.49, 0.51, 0.52 | 0.24, 0.25, 0.25 |
| `AppError` | 3.4, 4.8, 3.5 | 0.81, 1.4, 0.80 |
| `getJob` | 1.1, 1.1, 1.7 | 0.69, 1.0, 0.98 |
| `listOpenJobs` | 8.4, 8.5, 10.9 | 7.9, 10.2, 8.3 |
| `transfer` | 2.9, 2.9, 4.2 | 1.5, 2.7, 2.4 |
| `updateLocation` | 4.7, 4.7, 6.8 | 2.3, 2.4, 4.1 |
| `acceptJob` | 10.0, 9.8, 15.4 | 5.8, 5.8, 6.0 |
| A rest pattern and a spread of a row | 3.3, 3.1, 3.2 | 0.88, 0.87, 0.87 |

A list gains nothing, because QuickJS already returns scanned rows without creating objects. Lazy column indexes and cached spread plans are included, and were not measured by themselves.

## Live nodes

The same busy Xeon, three nodes with `--speculation-threads=0`, a million rows, and one binary with and without `--no-compile`, alternately. A time is the threads' CPU time over 4 s, divided by the rate.
No run had a violation. QuickJS has one time fewer, because the sampling script failed in its first runs.

| Load | Figure | QuickJS | Compiled | Budget |
|---|---|---|---|--:|
| `peak --link-load --scale 0.05 --calls-per-s 150000` | Executor, µs per write | 22.3, 21.1, 19.7 | 15.6, 18.1, 15.7, 15.9 | 4 |
| The same | Query workers, µs per read, with their links | 19.5, 19.1, 20.2 | 18.9, 18.0, 17.8, 18.8 | 7 |
| `national --link-load --scale 0.05 --multiple 6` | Executor, µs per write | 15.9, 17.1, 13.0 | 9.6, 11.2, 11.2, 10.3 | 2 |
| `transfer` | Thousands of Zipf transfers a second | 171, 138, 171 | 202, 188, 242 | 714 |

On an idle 32-core EPYC with five nodes, before the spread plans, six runs of compiled code took 9.0 to 11.3 µs per write of `peak` at 40,000 a second, and 12.8 to 15.1 µs per write of `national` at 57,600.
With speculation, `transfer` reached 152,000 to 209,000 a second on Zipf keys.

**Every budget is missed.** The compiler saves 3 to 6 µs of a write, which is a fifth to a third. The executor's profile under `peak`, compiled:

| Share | Where |
|--:|---|
| 26% | The compiler's crate: 15% in the instruction loop, and the rest in encoding, rows and builtins |
| 22% | Tree lookups, nearly all in `TreeView::get` |
| 14% | The overlay and the record |
| 12% | Schema checks, keys and packing |
| 8% | Entering a call, and allocating its result |
| 6% | Scheduling |

A query worker spends 2% in the compiler's crate, and 44% in the kernel.

An instruction loop that cost nothing would leave 13 of 15.7 µs, so a JIT would not reach the budget. A live write costs about three times the same handler in the loop above, where everything is in the cache.
Cache misses are the likely cause, but no hardware counters were available to show it. The next steps are prefetching a batch's rows, and writing events in their declared order, so that they are not encoded,
checked and packed in three passes.
