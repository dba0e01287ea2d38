# A page said "Live" while it was far behind (L8, W8, NL1, NL5)

Independent model testers of the clients and of the pages found it: the dashboard said "Live" while 43 s behind, on a link of 6 KB/s.

`StalenessMonitor` believed the `behind` of the next heartbeat. Events wait in four places that this flag did not cover.

| Where they wait | Fix | Test |
|---|---|---|
| In the client's link (L8, W8). The answer to a ping queues behind them, and describes the time at which it was written. | A `ping` has an `id`, which its heartbeat returns. An answer that takes 1.5 s is overdue. `sinceMs` is when the last good ping was *sent*. After a reconnect the monitor waits for an answer. | `a stream that keeps arriving 5 s late is reported…`; in Chromium, `the board says that it is not live while its messages keep arriving late` |
| At a node that has not accepted the resume after a move (NL1). The connection is in no room, so it is never behind. | No probe is sent before the resume, and an unsent probe becomes overdue too. | `a move is reported only if the next node does not resume the rooms` |
| In a standalone gateway's link, or behind that link's window (NL5). | A ping with an `id` makes the shard probe its node. The stream is late until the record that the answer names has arrived. | `a_stream_that_trails_its_serving_node_is_behind` |
| In the gateway's buffers, for a hot room's turn (up to 60 s), a join or an access check. Heartbeats overtake those events. Found while reading the code. | `behind` if an unsent event arrived over 1 s ago. | `a_listener_whose_buffered_events_wait_for_a_join_is_behind` |

Rejected: matching answers by count, because the gateway also sends heartbeats unasked, and each would answer a later ping early. Also the
age of `timeMs`, because a step of cluster time looks like a delay.

Watches in the other clients had the same fault, and now use the same probe. The Rust core sends one at a time, and only in a second in which frames arrived, or in place of
its ping after 2 s of silence. A silent link has no backlog, so idle watchers send no more than before. The conformance test is `a watch is not live while its link has a backlog`.

The fields are optional and independent of the codec, so the protocol's version stays.

Cost: at most five probes a second on a shard's link while a monitor is connected. A link with a round trip of over 1.5 s is never live.
A monitor needs a gateway that returns `pingId`, so servers are upgraded before pages. One test of the monitor expected "live" at the moment of a
reconnect, and now expects it after the first answer.
