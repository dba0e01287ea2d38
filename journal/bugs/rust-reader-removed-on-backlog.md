# A Rust subscription with a fast reader was removed on a resume

**Found by** an independent model tester of the clients.

**How it showed.** A reader that only counted resumed into 150,001 events, and got `Removed` with `overloaded` after 65,920 to 96,486.

**Cause.** The client's task queued thousands of events in one poll, while tokio's budget let the reader take 128 in one of its own. A Python reader empties its queue in each turn, and TypeScript has no queue.

**Fix.** When a queue is full, the client's task waits until half of it is free. All such waits share 200 ms for each second of other work. A queue that is still full ends its subscription, as before.

**Failed attempts.**

- The task yielded while a queue was half full and its reader made progress. A slow reader then throttled the connection: with 1 ms of work for each of 200,000 events on a current-thread runtime,
  replies took up to 18.6 s, against 0.4 s. An independent model tester suspected it, and the fix was undone.
- The same yields with a time limit. On a loaded multi-thread runtime, three yields passed before the reader's thread ran.

Three nodes, a resume into 200,000 events, `max_buffered_items` of 8,192, and debug builds. With the default of 65,536, this load removed no fast reader even without a fix.

| Fast readers that got every event | Current-thread runtime | Four threads |
|---|---|---|
| No fix | 0 of 3 | 0 of 3 |
| Yields with a time limit | 3 of 3 | 0 of 3 |
| The fix | 3 of 3 | 3 of 3 |

**Cost.** Replies wait up to 200 ms before a removal. In that setup, a reader with 1 ms of work for each event was removed, and the slowest reply took 0.6 s.

**Tests.** `reader_that_keeps_reading_gets_a_backlog_larger_than_its_queue` and `slow_reader_is_removed_and_does_not_throttle_the_connection`, in `crates/curlew-client/tests/network/websocket.rs`.
The first fails without the fix, and the second with the first attempt.

## A fast reader beside an unread subscription

An independent model tester showed that an unread subscription spent the whole budget, so a fast reader beside it was removed in 6 of 6 runs. A plain
budget for each subscription had been rejected, because 100 unread ones would delay replies by 20 s.

Now each subscription has a budget, and a wait is charged to every subscription that still has unread items at its end. A fast reader empties its
queue during another's wait, and keeps its budget. Unread subscriptions that fill together spend theirs in the same 200 ms.

**Cost.** Subscriptions that overflow one after another, each from an empty queue, cost one wait each: 200 ms for every `max_buffered_items` events.

A reader whose thread stalls for 200 ms with a full queue is still removed. Until it continues, it looks like one that never reads again, and the
client must bound both its memory and the delay of replies. That is the documented limit.

`fast_reader_gets_its_backlog_beside_an_unread_subscription` fails without the fix. It now runs on a paused clock, because a test that must pass
cannot depend on the machine's load. `unread_subscriptions_that_fill_together_share_one_wait` bounds the delay.
