# A Rust subscription with a fast reader was removed on a resume (VL2)

**Found by** an independent model tester of the clients, as the rest of L15.

**How it showed.** A reader that only counted resumed into 150,001 events, and got `Removed` with `overloaded` after 65,920 to 96,486.

**Cause.** The client's task queued thousands of events in one poll, while tokio's budget let the reader take 128 in one of its own. A Python reader empties its queue in each turn, and TypeScript has no queue.

**Fix.** At a record's end, the task yields while the queue is at least half full and the reader keeps taking items. It continues after three yields without a read, so a reader that awaits a reply still gets it.
Waiting with a timeout instead would let a slow reader delay every reply of the connection.

**Cost.** Three yields for each record while a stalled reader's queue is half full. A reader that is slower than a backlog for longer than the queue lasts can still be removed, as documented.

**Test.** `reader_that_keeps_reading_gets_a_backlog_larger_than_its_queue` in `crates/curlew-client/tests/network/websocket.rs`.
