# A review of the seams between crates

A model that had written none of the code read the replica, the node without its transport, the state, the interpreter,
the gateway's core, the protocol logic of both clients, and the row, key and deploy logic. The findings and their
ranking are model-labelled. The figures are single runs of a development build on loopback, on a shared 32-core machine
with a load average of 40 to 500. They show that a bug exists, and are not benchmarks. "Before" is d7e51a9, or
bdb9670 for the two bugs in the interpreter's limits.

## Confirmed on a running node

| Bug | Before | Cause | Fix | After |
|---|---|---|---|---|
| One HTTP mutation committed twice. | A proxy trickled a gateway's link for 75 s. One call raised a counter to 2. | The node stamped the call when it arrived. The gateway's resend had committed, and its outcome had expired after 70 s, so the late attempt looked new. | The gateway stamps each attempt with cluster time. | The counter is 1. |
| Application code aborted the node. | A chain of 200,000 `iterator.map(..)` overflowed the executor's stack. Such a call is forwarded to each next leader, and such a task is never consumed. | QuickJS calls its own iterators' `next` without a stack check. | Those methods are wrapped, so they are called like any other function. | `stack_limit_exceeded` |
| A slow recurring task starved calls. | 32 callers got 61 answers and 6 timeouts of 10 s. | Calls and tasks alternated one by one. | They share the executor by time. Tasks are owed at most 10 ms, so one slow call does not stall the next ones. | 915 answers in 4 s, the slowest in 0.39 s. |
| A task that rescheduled itself for now flooded the log. | 72,590 records a second. | Nothing paced it. | A task that a task schedules, and a retry, wait at least 1 ms. | 330 a second on the busy machine, and at most 1,000. |
| A failing task with a 1 ms interval flooded the node's log. | 867 lines a second. | Each attempt logged a line. | Ten lines and a notice in each second. The records keep every failure. | 15 a second over a window of 2 s. |
| A slow join leaked a running thread. | Three joins of 2,000 rooms took 4 query threads to 7. | Each room's access function has its own time limit, and an abandoned worker ran all the rest. | Abandonment interrupts the interpreter. | 4 threads. |
| An error in an `async` callback was lost. | `[1].forEach(async () => { throw .. })` committed. | Only a returned promise was checked. | A waiting callback or a rejected promise fails the call. The top level's callbacks run before the snapshot. | `procedure_failed` |
| Getters that call `ctx` passed the memory limit. | One call took the process to 1.5 GB. | Each level held an encoded value outside the interpreter's memory. | At most 8 levels. | A test expects `stack_limit_exceeded`. |

## Found by reading, and covered by a test

- **Two tasks that hang stopped all writes.** The first one's failure record waited in an open batch, and was lost with
  the overlay when the second hung. The first then ran again. That record is now proposed before anything else runs.
- **A token provider that changed its subject across a reconnect could run a mutation twice.** `welcome` now carries the
  subject, and both clients close with `invalid_token`, as they did for a refresh on an open connection. Starting a new
  session instead would have sent one user's queued calls as another user.
- **A deploy's record could exceed the 64 MiB of a peer message,** because nested defaults multiply. A catalog is limited to 4 MiB.
- **So could a link's `Events` message,** because a delayed router did not count unsent events against the window.
- **The status showed a dead leader as a second, ready one** for a second after a failover.

Two bounds were tightened without a test. The executor took 256 inputs in a step that can last a second, so its mailbox
could grow, and its queue did not count tokens' claims.

## Loading a bundle ahead of need

A load takes 8 to 34 ms, which a new leader paid in its first call. Now the router asks the executor to load each new
bundle, at its next tick while the node is available. Loading at every applied deploy was rejected: a node that replays
its log would load each old bundle, and the simulator's nodes would evict one another's from their shared interpreter.
The effect on a failover's stall was not measured.

## Wrong guesses

- A link that is simply cut cannot cause the double commit: the transport closes it after 3 s of silence. The first two
  attempts to reproduce it failed, and it needed a link that kept delivering a byte each second.
- Forwarded calls share a connection with Raft, but 32 callers with 4 MB arguments caused no election on loopback.
- 96 callers of a query with an 8 MB result did not overflow a standalone gateway's link on loopback.
- Reading found no fault in the snapshot's write tracking, the allocator, the key encoding or the scan bounds. About 50
  programs that recurse or allocate inside builtins, some chosen from the cycles in the engine's call graph, found one crash.

## Open

- A crash inside the engine still aborts the node, and the same call or task would abort the next leader. Only a separate
  process for the interpreter would contain it.
- A builtin that never returns, such as `reverse` on an object whose `length` getter lies, leaves its abandoned thread
  running, with one version of the state pinned.
- Nothing limits one caller's share. By reading: 17 session calls of 4 MB that wait for a predecessor fill a node's
  pending mutations for 10 s without a token, and slow queries fill its workers.
- The two loopback results above may not hold on a slow network, where a large entry also delays heartbeats.
- A failed task without a key is kept for ever, and a recurring one cannot be cancelled, except by a deploy that drops it.
- The router validates HTTP arguments on its own thread, and a deploy builds an index inside one apply.

## A second review: where the newer features meet

Another model that had written none of the code read speculation, staged deploys, the history, the outcome table, exports,
imports, backups and the pin cap. Its findings are model-labelled. It read code and ran unit tests, and started no cluster.

| Bug | Cause | Fix | Evidence |
|---|---|---|---|
| A stalled or killed `curlew export` stopped a node under heavy writes. | An idle export held its version for 300 s. At the pin cap the applier pauses, and stops the node after 120 s. | Open exports check the cap every 50 ms, and end when it is reached. | `stalled_export_releases_its_version_at_the_pin_cap` failed before the fix, with a pause of 300 s. |
| A checkpoint or a backup that needed more than 120 s after reaching the cap stopped the node. | The applier took any holder to be stuck. A large state on a slow disk takes that long. | Each step of a checkpoint at the cap restarts the 120 s. | Found by reading. A test covers the applier's side, and none the checkpointer's message. |

The first fix has a cost: an export of a large table fails if writes reach the cap before it finishes. Waiting for it would
let a client's speed stop the node's writes.

Ruled out, by reading only:

- **Speculation.** Cascades, reference checks, published rows, unique checks, serials and revocations all read through the
  tracked store. An unkeyed task pins its record's number. Applying a deploy replaces the overlay, which refuses every older
  speculation. Imports and deploys are never offered.
- **Backfill.** Its progress is in the trees, so a checkpoint holds it. Deferred index writes are flushed before it reads.
  Of two conflicting rows, the later to enter the index finds the other.
- **History.** Every removal raises the floor or leaves a marker, and a room outlasts its sealed chunks.
- **Outcomes.** A call at or below its session's highest number never runs, whether or not its outcome spilled.
- **Slow clients.** A backup's reader pins files, and no version. A verification times out after 10 s.

Open:

- Writes wait while a checkpoint finishes at the cap, however long that takes.
- A restore resumes a staged deploy that the backup holds, or rolls it back if its call can no longer be admitted. This review did not run that.
- The `unsafe` code of the tree and of the interpreter binding was not reviewed, nor was the import command's side of an interruption.
