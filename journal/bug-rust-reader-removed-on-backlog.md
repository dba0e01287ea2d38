# A Rust subscription with a fast reader was removed on a resume

**Found by** an independent model tester of the clients.

**How it showed.** A reader that only counted resumed into 150,001 events, and got `Removed` with `overloaded` after 65,920 to 96,486.

**Cause.** The client's task queued thousands of events in one poll, while tokio's budget let the reader take 128 in one of its own. A Python reader empties its queue in each turn, and TypeScript has no queue.

**Open.** The fix below was undone. An independent model tester of the clients suspected that a slow reader would block the client's task, and a run on three nodes confirmed it: with 1 ms of work for each of 200,000 events on a current-thread runtime, replies took up to 18.6 s, against 0.4 s without the fix. A removal is explicit and affects one subscription, so it is the lesser bug. A time limit on the yields has not been tried.

**Undone fix.** At a record's end, the task yields while the queue is at least half full and the reader keeps taking items. It continues after three yields without a read, so a reader that awaits a reply still gets it.
Waiting with a timeout instead would let a slow reader delay every reply of the connection.

**Cost.** Three yields for each record while a stalled reader's queue is half full. A reader that is slower than a backlog for longer than the queue lasts can still be removed, as documented.

**Test.** `reader_that_keeps_reading_gets_a_backlog_larger_than_its_queue` in `crates/curlew-client/tests/network/websocket.rs`, which is expected to fail.
