# Containing crashes and timeouts of the engine

## The problem

Two procedures showed that [the cooperative limits](interpreter-limits.md) were a list of special cases.

- Freeing a `WeakMap` chain of 300,000 symbols recurses in C without a stack check. In a recurring task it stopped one
  leader after another, so the deploy that would have removed it never committed.
- A missing property of an object with 300,000 prototypes costs milliseconds, and the engine polls for an interrupt after
  10,000 branches. The watchdog replaced the thread, but the old one kept its core. Large sorts, `normalize()` and
  comparisons of long strings did the same.

## Options

| Option | Cost of an ordinary call | Verdict |
|---|---|---|
| More guards around builtins, and patches to the engine | One more native call for each guarded builtin | It covers only the cases that somebody has found. |
| A child process for each interpreter | See below | It also contains wild writes, but makes a write several times slower or needs twice the cores. Not built. |
| Abandon the whole coroutine from the signal handler | One stack switch | It skips the Rust frames between nested calls (`ctx.db.insert` runs a getter). That leaks up to 64 MiB of buffers, and leaves `RefCell`s borrowed. Not built. |
| **Jump out of the innermost call into the engine** | One stack switch, and one jump point for each call into the engine | Chosen. |

A child process has no access to the transaction, so the call and each function of `ctx` is a round trip. A typical write
has seven. A throwaway C program exchanged 64 bytes 5,000 times between two processes, on a 32-core AMD EPYC virtual
machine at a load average of 150:

| Round trip, three runs | p50 | p99 | Added to a write of 6 µs, at p50 |
|---|---|---|---|
| Pipes | 6.8 / 7.2 / 7.2 µs | 14 / 36 / 53 µs | 50 µs |
| Shared memory, both sides spinning | 0.60 / 0.59 / 0.58 µs | 0.85 / 0.85 / 0.81 µs | 4 µs, and a second core for each interpreter |

## The design

- Each runtime has a 4 MiB stack with a guard of 256 KiB (`corosensei`). The limits no longer depend on the thread's stack.
- Each call into the engine sets a jump point (`sjlj2`, four stores), and each callback clears it while it runs. A signal
  jumps only while one is set, so it skips only C frames. The Rust frames above see an ordinary exception and return, and the
  callback that contains them jumps again.
- No callback starts below the first 2 MiB of the stack, so the allocator and `ctx` never hit the guard themselves.
- One timer thread reads each runtime's entry counter every 25 ms, and sends `SIGURG` to a thread whose counter has not moved.
  A short call only writes that counter twice. A tick that finds a callback running waits for its return.
- The engine's own interrupt still comes first, because it gives the error a stack trace. The third tick past any limit
  abandons the code, which is at most 100 ms after the limit.
- An abandoned runtime is dropped, and the next call loads the bundle again. Restoring the snapshot would be enough after a
  timeout, but a fault may have damaged the arenas or the saved pages, and one rule is simpler than two.

`nm` lists the C library functions that the engine imports. Three groups lock or allocate. `malloc` is reached only through
default allocators that the runtime replaces, the mutexes only through `Atomics`, which the prelude deletes, and `localtime_r`
through `Date`. The prelude hid that too, but it picks a date's format with `RegExp.prototype.test`, which an application can
replace. A patch now removes the call.

This deleted the guards around builtins with their two limits, the JavaScript versions of `flat` and `flatMap`, the
allocator's clock, the watchdog, and the code by which a new executor took over from a stuck one. The watchdog had a second
job that was easy to miss: it bounded a join of 2,000 rooms, each with an access function. `run_with_shared_limit` does that now.

**What it does not contain.** The engine shares the node's address space. A memory bug that writes to mapped memory outside
the runtime raises no signal. An earlier note therefore concluded that any native crash must stop the node. But stopping
does not undo such a write either, and it turns one bad procedure into the loss of every leader.

## The cost of a call

`cargo run --release -p curlew-script --example measure_calls` ran alternately before and after the change, three times each,
on the same machine at a load average of 57. The later build also has the engine's first patches. Times are each process's
best run with 5 procedures. Runs of one build differ by up to 2×, which hides any difference, so the table also has
Callgrind's instruction counts. Those include the restore of the snapshot, and average over both sizes of application.

| Call | ns before | ns after | Instructions before | Instructions after |
|---|---|---|--:|--:|
| Empty handler | 420 / 743 / 365 | 451 / 493 / 465 | 12,973 | 13,548 |
| Point read | 1,419 / 2,018 / 1,539 | 1,510 / 1,450 / 1,883 | 19,871 | 20,296 |
| List of 20 | 17,290 / 11,672 / 12,810 | 11,135 / 12,031 / 17,276 | 139,263 | 143,312 |
| Write | 6,226 / 9,171 / 7,583 | 6,440 / 10,290 / 6,966 | 62,050 | 63,698 |
| Rejection | 3,342 / 5,695 / 5,072 | 3,693 / 3,986 / 5,319 | 43,563 | 44,058 |
| Builtins that had guards | 3,493 / 3,667 / 3,229 | 2,746 / 2,932 / 3,967 | 32,612 | 31,769 |

So a call runs 1 to 4% more instructions, or fewer if it used the guards. Creating a string could skip its jump point, since
it runs no code. It does not, because its out-of-memory path releases the pending exception, which can be a chain of any length.

## A node that still crashes

A panic or a fault in Curlew's own code stops the node, and the same call would stop the next leader. A note on the crashed
node's disk reaches the next leader too late. So the crashed thread writes the id of its call or task to a pipe and sleeps for
250 ms, while another thread sends the id to the peers and appends it to `node-crashes`. For ten minutes, an executor commits that work as a
failure instead of running it. A signal to the whole process blames nothing, and `SIGKILL` runs no handler.

A task's id is its position in the time index. The first design used its key, due time and attempt, but `curlew task retry`
repeats all three, so a retry after a fix would have failed without running.

The report is best effort: if it is lost, one more node crashes. The next occurrence of a recurring task is other work, and
runs. Queries are not blamed, because no node repeats a query that another has started; a client that retries one can
still crash several nodes.

## A wrong test

The first tests of uninterruptible code advanced the fake clock at every reading. They passed, but the engine's interrupt
stopped most of them while they were still building their input. Now the code logs a line when it reaches the slow
operation, and only that advances the clock.

## A second reading of the unsafe code

This review is model-labelled. It covered `containment.rs`, `signals.rs`, `timer.rs`, `layout.rs` and the wrapped calls into the engine, the
changes to `curlew-btree` since 4f74857, and the gateway's `send_ring.rs`. It found three defects, all in the handling of signals.

- A tick could abandon the handler of another signal, such as `SIGTERM`, that had interrupted the engine. The jump skipped that
  handler's frames, lost the signal, and left it blocked. The tick now waits if the interrupted context blocks more signals than usual.
- A process that inherited a mask with `SIGURG` never abandoned anything. A runtime now unblocks its signals on its thread.
- Another signal could arrive during our handlers, on an alternate stack of 8 KiB that barely holds two AVX-512 frames. The handlers now
  block all signals but faults. This one has no test.

| Question | Finding |
|---|---|
| Does a jump skip a destructor, a lock or a borrow? | No. Only `Copy` closures and the callbacks' entry and exit run with a jump point set. |
| Is a lock of the C library held? | Only that of `abort`, for a few instructions before it raises its signal. The other imports are as listed above, with `strtod` and `vsnprintf`, which neither lock nor allocate for the engine's formats. |
| Is an abandoned heap used? | Rust frames that return still lower reference counts and read live objects. That memory stays mapped until they have returned, and no engine code runs. |
| Does a tick break a system call? | A tick can arrive just after a call ends. The shard's poll, its sockets and its ring all retry after `EINTR`, and the other calls restart. |
| The tree | The changes add no `unsafe` block. The new read of a value's length comes before its blob is retired. |
| The ring | It waits for every completion before its borrows end. A panic would unwind past entries that are queued, but nothing submits them before the process aborts. |
