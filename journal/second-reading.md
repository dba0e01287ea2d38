# Second reading of the second design's unsafe code

This review is model-labelled. A model that wrote none of this code read it at fef6c28. It built and ran nothing, so the
review is no substitute for Miri, a sanitizer or a stress test. **It found no unsoundness that the product can reach,
and no wrong answer.**

## What was read

| Code | Why it holds |
|---|---|
| The lifetime transmute in `apply/pool.rs` | Each job runs under `catch_unwind`, and the caller clears the reference only when no job waits or runs. The one early return precedes the transmute. The two table jobs cannot deadlock on their row lists. |
| `Node::overrides`, `as_node_at`, `NodeWriter::new`, `copy_node`, `link_node` | Overrides are aligned atomics outside a node's bytes, and allocating and freeing both count them. Every forest moves past a joint snapshot's version, so a later override stays hidden under relaxed ordering. A replaced child is retired by its own birth, so each snapshot that reaches it pins it. |
| `follow_path` | A hint holds only child indexes, which are clamped and followed from the current root. The leaf is accepted only if its keys enclose the key. |
| "A child is no newer than its parent" | It now holds only for a leaf and its parent's last change. `is_range_unchanged` stops early only at that height, and reclamation does not rely on it. |
| `SignalMask` | A runtime stays on its thread, and no other code of the product changes a thread's mask. |
| `JS_MakeImmortal`, `BlockHeader::count_references` | Every use of `JS_REF_COUNT` in the patched engine was listed. A test for a sole owner treats an immortal value as shared. Direct changes make a count drift, but an overflow needs 2^30 of them in one call, and each call starts from the snapshot. |
| `JS_CallHandler`, `Value::call_handler` | The result flags pass only through a call that is directly returned or dropped. Constructors, generators, proxies and bound functions do not pass them on. |
| Credits of parked calls (778201e) | Each attempt returns its credit once, also after a late or repeated `Parked`. The next reply with a queue delay shrinks a window that parked calls have enlarged. |
| Expired mutations (df1fa39) | A younger successor waits at most 2 s, is refused as overloaded, and is sent again with a new `previous`. |
| Messages behind `hello` (31a0792) | They keep their order through a token's verification, and count against the input pool. |

## What was found

The review changed no code.

1. `run_waiting_jobs` drops the payload of a round's second panic. A payload whose destructor panics would unwind the caller
   while other jobs still run. No job has such a payload.
2. `begin_closing` keeps the messages that wait for `welcome`, up to 16 MiB of the input pool, until the connection is removed. Since fixed.
3. A WebSocket close frame that arrives before `welcome` discards the waiting messages. None of them was acknowledged.
4. `credits.rs` referred to a journal file that did not exist. Since written.

# Second reading of the changes after c3f357c

This review is model-labelled too, by a model that wrote none of the product. It ran no Miri and no sanitizer. **It found no unsoundness, wrong answer,
loss or leak by reading.** The one defect of this round, a livelock of the executor, came from a run of [the audit](independent-audit.md#the-audit-of-moves-heavy-tasks-and-large-tokens).
The reader had been through that code minutes earlier, and had not seen it.

## Unsafe code

| Code | Why it holds |
|---|---|
| Cells in `curlew-btree` | A slot is reused only if no snapshot lies between its version and the next slot's. A reader's own slot therefore never changes, and every other slot loses with its old and its new version. A blob is retired by its own birth. A cell leaves the index before it is retired, and a removed tree's cells leave it before the tree's id is reused. |
| `hold_in_private_table` | The thread unshares its table before it closes anything, blocks all signals, and then uses only its socket. |
| `lower_priority` | The system call reads one `int` from the stack. |
| `SendRing::send_all` on write threads | A batch owns its sockets and bytes until the call returns, and each ring stays on its thread. |
| The lifetime transmute in `apply/pool.rs` | The spin only precedes the wait. The running count still changes and is last read under the lock. |
| `JS_PostponeTableGrowth` | It changes only the counts that trigger growth of two chained tables. |
| The patches `for-await-close` and `parameter-shadowing` | Only `for await` emits the opcode whose stack slot the first clears. The second adds each shared parameter to a closure once. Both were read without the surrounding compiler. |

## Durability and order

| Change | Why it holds |
|---|---|
| The log with `O_DIRECT` | Every frame is still followed by `fdatasync`. A write repeats only the bytes of its first block, as the page cache did, and reads them again after a failure. Adoption reopens the active segment. |
| Deferred syncs of followers | An acknowledgement is held until the write that covers it. A change of term, vote or base ends the deferral. |
| The peer loop | A connection is disarmed while one thread reads it, and a machine's outputs are delivered under its lock, so both keep their order. |
| The exit watch | It only closes connections. A false alarm costs a reconnection or an election. |
| Batches applied together | Expiry runs for each batch, and a deploy, a size limit or a verify marker ends the group. |
| Slow and overtaking tasks | The task is compared again before its result commits. Writing its position again, or resuming it, undoes the skip. |
| `call_skipped` and held refusals | The answer comes from a committed version of the same epoch. A held refusal becomes final only when no attempt is left in the queue, the window or the slow calls. |
| Stream moves and hedged queries | A move holds every watched membership at the frontier until the new node has checked it. A hedge keeps its cursor and identity, and only an answer with a cursor counts. |
| Identities on a link | A weak reference keeps an address from being reused, a failed send closes the link, and a refreshed token is a new identity. Nodes still check revocation for each call. |
| Moves in the three clients | The old socket is closed and its open record discarded before the new one resumes. Unanswered attempts still count as possibly run. |
| Write threads | A lent socket is absent from the shard, so no second thread can write to it. Its last frame is written before a graceful close. |

## Changed tests

| Change | Is the new one as strict? |
|---|---|
| One stream checker for the simulator and the benchmark | Yes. Each old assertion has a counterpart. |
| The simulator's model takes a task's run time from its record when there are slow calls | **No, slightly.** It is needed, because a worker sees an earlier time. It applies to quick tasks too, so those worlds accept an interval task that fails to coalesce. The other worlds and the audit still check that. |
| The simulator accepts `call_skipped` for a call that may be skipped | Yes. It does not require that a later call has run, which the audit now does. |
| The audit accepts `call_skipped` for a refused call's resend (6a87c5e) | Yes: it had accepted any `unknown` there. Both were too lax, and the audit now needs a later call that may have run, and accepts no `call_expired`. |
| The clients' probes end in a standby socket, and 300 ms later in a close | Yes: exact, and changed on purpose |
| The gateway's spread over followers | Replaced on purpose, by a test of advice and the simulator's `stream_balancing` |
| One heavy caller becomes 1, 2 and 5 | Stricter |
| The export test writes 4,000 rows, not 3,000 | Yes. The rows only have to reach the pin cap, which it asserts. |
| A hanging task is aborted on a worker, and on the executor of a node without workers | Yes: both threads are covered, with exact counts |
| The planted bug `change-cell-under-snapshot` became `lose-update-of-full-cell` | It is another bug. No planted bug now shows that the simulator notices a snapshot that reads a later value of a cell. The B+tree's oracle compares snapshots with cells. |
| The B+tree's oracle, the transport's handler, and the new fields of frames | Yes: the same assertions |

## What remains

1. A socket that is lent to a hot room's thread is not read either. Those threads run in `SCHED_IDLE`, so on a machine whose cores other work fills, that
   connection's calls wait too.
2. `run_blocking_steps` runs the driver for as long as it has inputs, ahead of a pending step of the log writer.

The reading ends at a73bf96, and includes the fix of the livelock and the heap reserve. Not read: the load generator and the benchmark's profiles, the clients'
liveness timers and backoffs, the Rust client's driver, the reformatted engine patches, and the tests that were only added.

# Second reading of the changes from a73bf96 to 27abcde

This review is model-labelled, by a model that wrote none of these changes. It built nothing, and ran none of their tests.
**It found no unsoundness in the product, no wrong answer and no weakened test.**

## The allocator's option

| Question | Answer, from the source of libmimalloc-sys 0.1.49 |
|---|---|
| Is 15 `mi_option_purge_delay`? | Yes, in the bundled 3.3.2 and 2.3.2. The function also checks the index's bounds. |
| Does the call do only what its comment says? | Yes. It stores one `long`, without synchronization. |
| Does it take effect after the allocator has started? | Yes. An option that the environment does not set is "defaulted", which the call overwrites. Each purge reads the option again, and a negative value disables it. A valid `MIMALLOC_PURGE_DELAY` wins. |
| Has a thread started? | No. Only the parsing of arguments precedes the call, and mimalloc starts no thread. The release binary's `.init_array` has only `frame_dummy`, Rust's capture of the arguments and `mi_process_attach`. |

## The handicap

The figures come from a throwaway Python copy of `plan_moves` and `Handicap::update`, in which moves are instant. They are not measurements.

| Question | Answer |
|---|---|
| Does a plan end? | Yes. A move between followers needs weights that differ by 2 or more, so it lowers the sum of their squares. In 626,416 combinations of counts and handicaps on four followers, a second plan moved nothing. |
| Can all streams leave a follower? | Not from an even spread, in any of those combinations, because the handicap is at most the mean. From an uneven one, a follower with few streams can lose them all, which is harmless. Every move has a ready follower as its target. |
| Can streams oscillate? | **Yes, slowly.** The handicap decays, streams return, and the node falls behind again. If the node is behind only above some count, this repeats about once a minute. With four followers and a mean of 3 streams, that was 117 moves an hour. With a mean of 12 it was 357. Each cycle has a second or more of waiting queries. A node that stays behind keeps a constant count. |

## Changed tests

| Change | Is the new one as strict? |
|---|---|
| The test of `GET /v1/log` writes its six large records over HTTP | Yes. Every assertion remains, and each call must return a result. The comparison with `curlew log` no longer covers records of a session or acknowledgements, which it never required. |
| `a_peer_is_reported_when_its_exit_watch_alone_closes` refuses redials | Yes. The proxy leaves the open connections alone and a failed dial closes none, so only the exit watch can cause the report. The test no longer covers a false alarm of a live peer, whose report a quick redial can suppress. That needs no report. |

## Findings at 27abcde

1. `docs/internals/architecture.md` says that a slow machine gives up "up to two thirds of its share". With F followers the bound is (F - 1) / F: a half with three nodes,
   and three quarters with five. The sentence also omits that the node must start 5,000 queries a second, so a node that is slower than that gives up nothing.
2. `allocator.rs` and `heap_reserve.rs` cite `journal/heap-reserve.md`, which does not exist. `handicap.rs` cites `stream-balancing.md`, which does not mention the handicap.
3. No document says that a node's heap now stays at its peak, or names `MIMALLOC_PURGE_DELAY`. The trees map their own segments, so they cannot reuse that memory.
   The memory figures in `docs/reference/fleet.md` and `docs/reference/performance.md` predate the change, and this reading did not check the sizing rule against it.
4. The comment on `PERIOD` says that it is longer than the balancer takes to settle and move. That takes up to 1.5 s, so a handicap can grow again before its moves have ended.
5. `retain_freed_memory` is a safe function whose soundness depends on its caller. Its own test meets the condition only in a process of its own, as under nextest, and not under `cargo test`.
