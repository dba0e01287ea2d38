# The event history as a ring

## Problem

The history was six trees. Each event updated its room's entry, a twentieth also inserted a chunk, and expiry swept all rooms. That was 21% of applying a dispatch record
([profile](cells.md)), and a position of `national` has two events. A checkpoint pinned every event that expired while it ran. And by calculation the fixed 1 GiB held under 30 s of
`national`, which needs 90.

## Options

Only the last was built. The others were compared by calculation.

| Option | Against |
|---|---|
| Keep the events in a tree, and index each sealed range of them by room | It needs no new concurrency, but still encodes, copies and rereads each event: an estimated 250 ns. |
| A ring with one table of rooms, and a link from each event to its room's previous one | Each event misses the cache in that table. Evicting a hot room moves events, which breaks the links, and paging forward through backward links is quadratic. |
| **A ring of 2 MiB segments, each with its own 64 KiB index** | A reader searches every segment since its cursor. Each link holds a filter of 11 bits, so that is mostly one independent load for each segment. |

The writer touches only the end of one segment and that segment's index. There is no table of rooms to sweep, and a whole segment expires without being read. Full segments are huge
pages from the trees' pool, so another thread takes their page faults. A segment that closes more than a sixteenth empty is copied to its exact size. Otherwise small and large events in turn would double the memory.

## The history is no longer replicated exactly

Nodes upgrade at different checkpoints, so they replay different batches under the new rules, and their segments end at different events. Keeping the history in the state hash would
have needed the old eviction code for old batches. A listener needs only each event or a notice, from whichever node it uses. So each node decides by itself, and `curlew verify` no longer covers events.
That is a loss: a bit that flips in a stored event goes unnoticed.

In return, a version reads the live ring up to its own record, and pins nothing. A checkpoint writes the floor and the markers after the events, so they cover whatever left meanwhile.
The stored form of an event is unchanged, so one loader reads all formats. Three nodes of 46df65c, only one of them with a checkpoint, had equal hashes after the upgrade. Each resumed an old cursor with the same events and no gap.

## Hot rooms

Exact sizes of rooms were the table that had to go. Each segment instead samples about 64 events at irregular byte offsets. Evicting rewrites a segment without the hot rooms' events, so it must free
enough to repay the copy. It starts when the largest hot rooms hold a quarter of the history, and takes the oldest segment of which they have an eighth.

So a flood can now push out the oldest quarter of a full history, where [the old rule](history-eviction.md) held it to a 256th. A first design evicted from every room above a 256th. On paper that made a
moderately busy room lose everything up to the flood's eviction point, so only the largest are taken.

## The limit

Reserving 3 GiB would have lowered the data limit of a 32 GiB node from 15.3 to 13.5 GiB, also for clusters that are near it. So 1 GiB stays reserved, and the history borrows what the data and the outcomes leave of their
limits, up to an eighth of the memory and 3.5 GiB. The sum that the sizing rule covers is unchanged. `national` emits about 260,000 events a second, so 3.5 GiB hold 90 s if an event has at most 160 bytes, of which 24 are its header.
That is a calculation: no run at full scale was made.

## Result

See [the steps' measurements](state-in-place.md#measurements). In a profile of all nodes' peer loops and appliers under `national`, appending events is 2.6% of the samples.

## Floods, again

The quarter above confused two things. A rewrite repays its copy if the hot room has much of *that segment*, whatever its share of the whole history. So each closed segment now knows its *dominant* room, which has a quarter of it.
A room is evicted from once its bytes in the segments that it dominates pass a 256th of the limit. Requiring several segments keeps one unlucky sample from selecting an ordinary room.
In `flood_into_a_full_history_evicts_under_a_hundredth_of_the_other_rooms_events`, the other rooms keep over 99% of their count. A flood that is spread over more than four rooms still falls under the rule of a quarter.
The added time of applying was not measured.

## Verifying events

A running hash of all emitted events would be replicated exactly, but it would cover what was applied and not what is stored, and every event would pay for it. Agreeing on a floor first would need a second round.
So each node hashes its stored events in windows of the last 1, 2, 3 and more records, each an eighth longer, as far as it has removed none. `curlew verify` compares the longest window that all have.
That covers about 8/9 or more of the common records, costs applying nothing and changes no format. A hot room's eviction ends the windows too, so during a flood only the latest events are compared.
