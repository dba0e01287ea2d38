# Events that a gap notice has replaced arrive after a reconnect

**Found by** an independent model tester of the clients.

A listener of two rooms got a gap notice for one, reloaded, and lost its connection. The gateway served the resume from its buffer, which still
had events that the node's history had evicted. The listener applied them to the reloaded state, half a transaction included. A second `joined`
of the room had the same effect on one connection.

**Cause.** The [bound of a notice](partial-record-after-gap.md) belonged to the room and the connection. A reconnect, a restart and another
subscription reset it, and a notice with a lower `seq` lowered it.

**Fix.** The TypeScript client and the Rust core keep the bound for each subscription and room, across connections, and a persistent TypeScript
client saves it in two optional fields. The Rust core saves no subscriptions. A new epoch and a notice with the reason `epoch_changed` or
`unknown_cursor` reset the bound.

**Still open.** A rollback of all disks to a record between the cursor and the bound reuses sequence numbers, and the resume gets no notice, since
its cursor is valid. Keeping the bound would lose the new records' events silently. The client sees only another branch, as after any election. So
when a later connection names another branch, the bound ends with the cursor's record, which the resume has verified. No part of a transaction
arrives then, but whole replaced ones can. Two alternatives were rejected without an implementation: repeating the notice cannot cover records that
have yet to commit, and a notice for each record would make every slow listener reload many times at a failover.

Server-Sent Events are unchanged. A gateway sends covered events on the same connection too, and an `id` has no field for each room's bound. The
references now say which events a reader of the raw stream ignores.

**Tests.** `conformance/gaps.test.ts`, with an expected failure for the open case, and `pending-gaps.test.ts` for the restart.

**A regression of that fix,** found by an independent model tester of the clients. If a persistent client ended while its `onGap` ran, the next one
repeated the notice with the cursor's `seq`, but dropped events through the saved bound. A listener that reloads only through the notice's `seq` lost
the events between the two. A repeated notice now lowers the saved bounds to its `seq`. The test is `pending-gaps.test.ts: after a repeated gap notice,
a subscription gets every event past that notice's seq`.
