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
