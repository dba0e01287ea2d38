# The interpreter binding and its limits

## The binding

Prototypes took 11.6 µs for a typical write through the safe `rquickjs` API and 6.6 µs through raw FFI with interned
atoms, and the safe API silently rounds integers above 2^53. Luau was faster (3.6 µs), but would not share types with
dashboards. So `curlew-script` uses only the FFI of `rquickjs`, behind a small safe layer in `src/engine`.

Reading the engine's source showed two traps. `JS_NewAtomLen` looks UTF-8 up as Latin-1, so the key `é` could become `Ã©`;
non-ASCII names go through a string. `JS_NewObjectFrom` assigns instead of defining, so `__proto__` would set a prototype.

## Limits that cannot be caught

QuickJS polls for an interrupt every 10,000 calls or branches, and reports a stack overflow or a failed allocation as an
ordinary exception. The first limit that is passed is therefore recorded outside the engine and decides the outcome. The
rest is about ending the call soon.

| Problem | Measure |
|---|---|
| A stack overflow can be caught before anything sees it. | The engine converts `Error.stackTraceLimit` to a number for every new error. It is an object whose `valueOf` is a class call hook, the only kind of function that runs on a full stack, and that hook checks the depth. |
| `new Promise` swallows the interrupt. | After a limit, the engine's stack size is 1 byte. Every call fails, and the outer loop reaches the poll. |
| With a full heap, the interrupt's error cannot be allocated, and a catchable `null` is thrown. | Each interrupt adds 16 KiB to the allowance. |
| A loop around a slow builtin runs 10,000 times between polls. | The allocator reads the clock every 64 KiB, which covers builtins that allocate. Array, typed array and string methods that do not are wrapped in a native guard that charges their input's length. |
| `sort`, `reverse` and others on `Array(1e9)` run for minutes. | The guard refuses a length that no dense array within the memory limit could have. `flat` and `flatMap` are JavaScript loops. |
| A substring search is quadratic. | The guard refuses one that could need more than 2^33 comparisons. |

The first version let stopped code keep allocating from free lists. A loop of 200,000-bit multiplications then ran on until
the next poll, and its test was killed after two minutes. Now only arena-sized requests succeed after a limit.

Slow operators that neither allocate nor call, such as comparing two huge strings in a loop, and searches just under the
threshold can still overrun by many seconds. The node's watchdog abandons that thread. Unwinding from the fault handler
after another thread revokes access to the heap would stop all of them, but needs `longjmp`, and was not built.

## Since then

[engine-containment.md](engine-containment.md) abandons the engine from a signal. That replaced the last four rows of the table,
the refusal of large allocations after a limit, and the watchdog.
