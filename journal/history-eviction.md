# Which events leave the history

## Problem

The history is bounded by time and by bytes. One hot room must not push out the other rooms' events,
a reader must be told whenever something may be missing, and a node that loaded a checkpoint must
evict exactly what the others do. The options were compared by reasoning, not by measurement.

## Options

1. **Oldest first.** Simple, but a hot room shortens everybody's history.
2. **A fixed quota for each room.** It truncates a busy room while the history is nearly empty, and
   many rooms at their quota still exceed the total.
3. **Evict from the largest room.** Max-min fair, and it uses all the space. It needs a ranking of
   rooms by size, which changes with every event if it is exact.

## Decision

Option 3, with rooms ranked in steps of 1/65,536 of the limit (16 KiB by default). The ranking changes
about once in a hundred small events, and rooms below one step are not in it. If no room is ranked,
the oldest event goes. Power-of-two steps were considered and dropped: a room with half the hot
room's bytes could share its rank and be evicted first.

An evicted event leaves a marker at its position, which replaces the room's previous marker. Readers
of that room who start before it get a notice that names the room. The marker expires like an event,
so the state for notices is bounded by the history itself. Expiry raises one floor for all rooms: a
reader who starts below it is told that any room may have lost events, even a room that had none.
Being exact there would need an entry for every room that ever existed.

A page cannot know whether its reader was told before, or whether more was evicted since. So each page
that starts before a marker or the floor repeats the notice.
