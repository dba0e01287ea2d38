# Fan-out: shard threads, shared room buffers and paced writes

## The problem

One process should deliver 5 million events a second (10,000 listeners, 500 events a second) on 1.5 cores with a p99 of
100 ms, hold an idle WebSocket in 2 KB, and keep each connection's events in commit order across its rooms.

Prototype figures: one core makes 70,000 to 124,000 socket writes a second over loopback, nearly independent of their
size from 100 B to 5 KB. One write per delivery would therefore take about 50 cores. In the same prototype runs
uWebSockets delivered this load on 3 cores at a p99 of 138 ms with 0.5 KB per connection, and NATS reached 0.24 to
0.36 million a second. The number of writes is the whole cost, so the design is about making few of them.

## Options

| Option | Cost | Verdict |
|---|---|---|
| A task and a queue per connection | A queue push and a possible wake-up per delivery. A stalled listener's queue grows. | Rejected on this estimate, not built |
| Mark each listener on each event, then sweep | 5 million marks a second, each on another connection's memory | Rejected on this estimate, not built |
| Park caught-up listeners in the room, and unpark them on the next event | One step per write | Built |

- A listener's only offset is its stream position, and a binary search finds its index in each room's buffer. An offset
  per membership would save the search, but would need repair after every join, history page and eviction.
- A write copies the frames into one scratch buffer. That costs far less than the write, and lets one code path merge
  any number of rooms. Assembling changes no state, and only what the socket accepted is committed, so a stalled
  listener holds the rest of one frame.
- Pacing is per connection, not per room: a FIFO with a budget of writes and a deadline of 70 ms. That spreads a sweep
  evenly, and a connection with a reply simply moves to the urgent queue and takes its hot-room events along.
- hyper parses HTTP, then gives the socket to a shard. An event stream's body ends with the connection rather than
  being chunked, so that its listeners can share bytes too.

## Measured

A throwaway harness on a shared 32-core virtual machine with a load average of 10 to 13: release build, 4 shards, the
tests' model node in the same process (polled every 2 ms), JSON events with 100 bytes of data, clients in a second
process on loopback, 5 s per run, the two settings alternated. Cores count the shard threads only. Latency runs from the
commit to the client's read, on every 50th listener. Each run delivered 25,000,000 of 25,000,000 events; the harness
counted them and did not check their order.

| Setting | Cores | p50, ms | p99, ms |
|---|---|---|---|
| Paced (the default) | 2.55, 2.11, 2.27 | 43, 39, 40 | 88, 77, 78 |
| No budget: write as fast as possible | 4.10, 4.05, 3.96 | 23, 20, 23 | 48, 48, 64 |

Pacing by itself saves about 1.7 cores for about 30 ms at p99. The target of 1.5 cores is **missed**. The deadline
forces about 140,000 writes a second of about 6 KB, so a write costs 15 to 18 µs here, not the 10 µs that the estimate
assumed. No profile has been taken yet. Still to try: MessagePack's smaller frames, a longer deadline, and io_uring.

18,000 authenticated WebSockets, each in a room of its own, added 1,292 bytes of resident memory each, including the
model node's subscription.

## What failed

The first version assumed that a room with an unparked listener has a buffered event or needs the history. A listener
that resumed ahead of the frontier breaks that: an event before its position unparks it, and is evicted before the
flush. The seeded test hit the resulting panic in its first run.
