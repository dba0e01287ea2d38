# Live lists in the client

[Live queries](live-queries-in-the-typescript-client.md) have since replaced the design in this entry.

## Problem

The dashboard had its own code to apply events to a snapshot and to join again after a gap, and every application would have
repeated it.

## Decisions

- **Reloading joins before it leaves.** The connection stays in the rooms, and the old rows stay visible. A gap that arrives while a
  join is pending needs no second one, because that join's result is later in the stream.
- **A limit needs a boundary.** The list knows nothing past the last row of a full result. It drops changes past that row, and
  queries again when it is one row short. Merely trimming to the limit would show a later row in place of an unseen one.
- **A move between two of a list's rooms** is a removal and an upsert in one record, in either order. The upsert wins.
- **Order is the index's,** UTF-8 bytes included, so that a list equals its query. The test compares the two after random changes,
  with titles whose UTF-16 order differs.

## The dashboard

Publishing `jobs` and `drivers` would add a call of `publish` and a second event to every write of the main workload, whose own
events already describe those changes. So only `zones` is published, and `mapEvent` turns the existing events into changes for
the other two lists. The cost of publishing them was not measured.
