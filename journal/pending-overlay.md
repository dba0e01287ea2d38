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

## A trap

Finding the next due task means merging the committed time index with the pending deletions. In a
burst, every pending occurrence is a deletion at the front of that index, so each search would step
over all of them. The overlay keeps a lower bound on the first live key instead.

## Reading old records

The log's JSON needs the table and field names of a record's own time. Putting schemas in each batch
would cost bytes on every write. Instead the state keeps the last 1,024 distinct catalogs, keyed by
the sequence number of their deploy.
