# Executing once, on the leader

## Problem

Several drivers race for one job, so the busiest rows are exactly the contended ones. A mutation has to be
strictly serializable, and the cluster has to replicate its effects rather than its code: a record holds row
changes, events and task changes, with time and randomness already resolved.

## Options

The peers were measured with throwaway prototypes before the design, on a busy 32-core virtual machine, with
five nodes and a million jobs. They are prototype figures.

| Option | Example | What is known |
|---|---|---|
| Any node executes, and conflicts abort | Convex | A hot row turns into retries, which its users report as conflict errors. |
| Any node executes under a cluster-wide turn | ThingsDB 1.9 | 13,000 writes/s through one node without fsync, and it jammed when writes were spread. It stalled for over 42 s after the writer was killed. |
| One writer, whose state is visible before the quorum | Valkey 9.1 with `WAITAOF` | 24,500 writes/s, write p99 11.5 to 18.6 ms at 5,000 writes/s. A read or event can show an assignment that never commits. |
| One writer under Raft | Tarantool 3.3 | 15,900 writes/s, write p99 28 ms. |
| The leader executes, and waits for each commit | | At most one mutation for each round trip and sync: about 2,000 a second at 0.5 ms. Not built. |
| **The leader executes on a pending overlay** | | No aborts and no waiting. The serial executor is the limit. |

## Decision

The leader executes on committed state plus an overlay of records that are not yet applied. Committed trees
never hold a speculative byte, so queries, checkpoints and events need no care at all. The price is that the
overlay must be dropped whenever one of its batches might not commit.

Dropping is driven by a *permit*. The driver issues one when consensus becomes writable, names the log index that
must be applied first, and tags it with a counter. Batches carry the counter, so those that were in the queue
between the executor and the driver when the permit ended are discarded unseen. The counter is also the upper half
of every batch id, which makes an id unique within its term even when the overlay is dropped and the same sequence
numbers are executed again. Sequence numbers cannot serve as ids: after an aborted handover, a re-executed record
would fit behind a logged one that assigned the same job to somebody else.

The same permit handles a stuck executor. The watchdog starts a new one, which asks for a new permit from the last
proposed index, and commits the stuck call as a failure without running it.
