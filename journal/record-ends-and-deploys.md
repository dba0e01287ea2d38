# Keeping a live list equal to its query

A live list is now a [live query](live-queries-in-the-typescript-client.md). Record ends and the `$deploys` rooms remain for listeners of rooms.

## The problems

Each was reproduced through the public client.

| Case | What the list showed |
|---|---|
| A row moves between two rooms of one list | The row in neither, for one snapshot, 20 times of 20 in a browser. The removal and the insert are two frames, and a browser dispatches each in its own task. Node's `ws` dispatches a whole read in one, which is why the tests passed. |
| A deploy narrows `publish`, or renames the table | A deleted row for good, with the status `live` |
| The two newest of the `bigint` keys 8 to 11, in JSON | 9 and 8 |

Two more turned up on the way. A list with a `limit` showed one row too few while it queried for the next. After a gap, a list
applied later changes to rows that lacked the missed ones.

## Where a record ends

| Option | Why not, or why |
|---|---|
| A frame after each record | It adds about 20 bytes and a browser task to every delivery, although nearly all records have one event for a listener. |
| A count or a last-event flag in the item | Items are encoded once for all of a room's listeners, and which event is last depends on the listener's rooms. |
| One frame for a whole record | A stalled listener would hold a whole record, in place of one run of 8 KiB. |
| **`partial` on the frame** | Chosen. A frame's head and tail are already written for each listener, and the merge already knows the next position. The usual frame is unchanged, byte for byte. |

The flag costs one comparison for each run. A test checks that it adds no frame and no write. Its effect on fan-out throughput was
not measured.

A link message or a history page can stop inside a record, and the gateway then cannot know whether more follows. Ending pages only at
record ends would make a page as large as a record. So the gateway says `partial`, remembers that, and sends a heartbeat if nothing
follows. The same covers a resume from inside a record, and leaving the room that had the rest.

A heartbeat's cursor could be inside a record, although clients compare cursors by `seq`. It now has none there. Clients already had
to accept a heartbeat without a cursor, so that needed no feature.

The first plan was to assemble records in `LiveList`. Doing it in the client also covers plain listeners, several lists on one page,
the React hooks and the saved cursor. A client discards an unfinished record when its connection ends, and reads it again.

## Deploys

| Option | Why not, or why |
|---|---|
| A `gap` for every listener | It would repair the released client too, but every listener that reloads on a gap would query at once: 200,000 phones for the sake of 3,000 dashboards. A gateway cannot tell them apart, because phones join with a query too and a resume carries none. |
| The deploy emits the difference as changes | It would read every published row, and does nothing for a changed query. |
| A new frame, from a marker in the link's stream | The live stream, its replay, history pages and a switch of nodes would each have to carry the marker. |
| **An ordinary event in a built-in room** | Chosen. Order, history, resume, gaps and pacing all apply unchanged, and only the room's members pay. |

Reloading is not enough after a table is renamed: the query still works, and the changes no longer match. So each published table has
its own room, which exists only while the table is published, and the new join fails.

Failing the first join too broke programs whose list names a table that was never published. Such a list now falls back to `$deploys`,
and reloads after any other table's change in its rooms. It requires its table only once a load has found it.

Lists of the released client stay wrong after such a deploy until they reload. That is the cost of rejecting the first option.

Each list waits a random part of a window of 0.5 s plus 5 ms a row, up to 5 s. Lists of 900 rows or more on 3,000 pages then make
600 queries a second. These constants are estimates, and a deploy under that load was not measured.

## Order under JSON

| Option | Why not, or why |
|---|---|
| Guess from the text | The strings `"9"` and `"10"` are valid in a string field. |
| Send the table's schema | A view or a mapped event has no declared type. |
| Tag each value | It needs a third shared encoding in the gateway, and slows every client's decoding. |
| **`joined` names the types in its result** | Chosen. It reads the values, so it covers views, and events are untouched. |

A result without a value in some field says nothing about it. If a change then brings text that could be decimal or base64, the list
queries once more. It shares that mechanism with a full list that loses a row: the rows stay as they are until the next load.

## In the simulator

The simulator publishes a table, and checks a list that it rebuilds from the Rust client's events. Seed 1 caught the planted bug
`end-record-with-each-frame`, and seed 3 caught `omit-deploy-event`.
