# The reload after a gap notice reads a state from before the gap's end

**Found by** a second independent model tester of the clients.

A client of a standalone gateway got `history_expired`, and reloaded with a query. The gateway hedged that query to a follower that was 300 ms
behind. Eight to ten rows were then in neither the reload nor a later event.

A `gap` frame has no cursor, so the query's `after` was the client's last position before the gap, which any node satisfies. Now the TypeScript
client and the Rust core keep the end of the newest gap, and send reads without `after` until they have seen a position at or past it. Such a read
includes every commit.

Two other fixes were rejected. Setting the existing flag for a read barrier is not enough, because the reply to a query from before the notice
clears it. A cursor that the client builds from the notice's `seq` could name the wrong branch.

Reads between a notice and the next position past it cost a read barrier. Clients of 0.4.0 keep the bug. `conformance/gaps.test.ts` shows it for
all four clients.
