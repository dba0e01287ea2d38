# The pending overlay and the record

## Problem

The leader executes a call before earlier calls have committed, so it must read their writes. If its
view ever differs from what applying the records produces, a record fails to fit on every node.

## Options

These were compared by reasoning, not by measurement.

1. **A private copy-on-write clone of the trees.** Reads need no merging, and rollback is dropping a
   clone. But every write copies a path, the clone never shares memory with later committed versions,
   and [the final tree](ordered-map.md) has exactly one writer.
2. **A write set for each transaction, merged into the overlay at commit.** Rollback is free, but
   reads merge three layers and each write is inserted twice.
3. **One layer of pending writes, with an undo log.** A transaction writes straight into it. Only a
   failed call pays for rollback.

## Decision

Option 3. Each pending write carries its record's sequence number and enters a queue, so advancing
to a new version visits only the writes that were applied.

Rows with their index entries, tasks and outcomes are written by functions that are generic over the
store. The transaction calls them on the overlay, and the applier on the committed trees.

The overlay leaves out what execution never reads: the history, the expiry index and the byte counts.
That is safe only because admission compares an entry's expiry time with the call's time and does
not care whether the entry is still there. See [outcome retention](outcome-retention.md).

A record lists its effects in the order in which the call made them, so the transaction encodes each
at once and commit copies one buffer. A row that one call writes twice appears twice. Coalescing
would need a map for each call, to save bytes in a rare case.

A record carries rows, not index entries, which each node derives. It carries resolved tasks, not
"retry" or "recur" commands, so applying needs no policy and no calendar.

## A log instead of ordered maps

The first overlay kept an ordered map for each tree, with a boxed value for each write. A write searched the map twice, once to
enter it and once to be pruned, although most trees, such as indexes, are never read by a mutation. Since `638ecfb` a write is
appended to one buffer and indexed by a hash table, and a tree's keys are sorted only while mutations scan it.

`execute_cost 0 500000` before and after, side by side three times, on a 32-core AMD EPYC virtual machine that was **busy** (load
average about 45). The figures are µs for a record, with the interpreter:

| | Ordered maps | Log |
|---|---|---|
| Transfer, uniform | 19.9, 11.2, 16.6 | 14.9, 7.5, 7.9 |
| Transfer, Zipf | 14.8, 12.6, 13.0 | 12.5, 7.3, 7.9 |
| Transfer, one account | 9.2, 9.9, 12.6 | 9.6, 5.9, 8.2 |
| Dispatch mix | 30.5, 30.2, 29.4 | 31.5, 22.0, 24.2 |
| Timer burst | 16.4, 22.7, 17.6 | 16.3, 14.9, 14.9 |

The log won 13 of the 15 pairs, but the noise is as large as the gain.

## A trap

Finding the next due task means merging the committed time index with the pending deletions. In a
burst, every pending occurrence is a deletion at the front of that index, so each search would step
over all of them. The overlay keeps a lower bound on the first live key instead.

## Reading old records

The log's JSON needs the table and field names of a record's own time. Putting schemas in each batch
would cost bytes on every write. Instead the state keeps the last 1,024 distinct catalogs, keyed by
the sequence number of their deploy.
