# Fan-out: shard threads, shared room buffers and paced writes

This entry ends at the first complete design. hot-room.md continues it.

## The problem

One process should deliver 5 million events a second (10,000 listeners, 500 events a second) on 1.5 cores with a p99 of
100 ms, hold an idle WebSocket in 2 KB, and keep each connection's events in commit order across its rooms.

Prototype figures: one core makes 70,000 to 124,000 socket writes a second over loopback, nearly independent of their
size from 100 B to 5 KB. One write per delivery would therefore take about 50 cores. In the same prototype runs
uWebSockets delivered this load on 3 cores at a p99 of 138 ms with 0.5 KB per connection, and NATS reached 0.24 to
0.36 million a second. The number of writes is the whole cost, so the design is about making few of them.

## Roofline

An event with 100 bytes of data is a MessagePack frame of 190 bytes, so the load is 950 MB/s.

- **System calls.** A p99 of 100 ms needs a write to each listener at least every 95 ms or so: 105,000 writes a second,
  and 125,000 at 80 ms. A C loop over 2,500 loopback sockets (32-core AMD EPYC virtual machine, load average 35, one run
  each) took 11 to 14 µs per `send`, for 100 B and 6 KB alike, and 15 µs for 38 KB. On loopback that includes the
  receiver's TCP input. So the floor is 1.2 to 1.5 cores at 95 ms and 1.4 to 1.75 at 80 ms, before the node's own work.
- **Copies.** One into the kernel is unavoidable without `sendfile`. We make two more in user space (the merge and the
  batch), and `memmove` is 1.7% of the profile.
- **Bytes.** They matter with TLS, which encrypts each listener's copy, and with 1 KB events (5.4 GB/s).

## Options

| Option | Cost | Verdict |
|---|---|---|
| A task and a queue per connection | A queue push and a possible wake-up per delivery. A stalled listener's queue grows. | Built later, and lost: see below |
| Mark each listener on each event, then sweep | 5 million marks a second, each on another connection's memory | Rejected on this estimate, not built |
| Park caught-up listeners in the room, and unpark them on the next event | One step per write | Built |

- A listener's only offset is its stream position, and a binary search finds its index in each room's buffer. An offset
  per membership would save the search, but would need repair after every join, history page and eviction.
- A write copies the frames into one scratch buffer. That costs far less than the write, and lets one code path merge
  any number of rooms. Assembling changes no state, and only what the socket accepted is committed, so a stalled
  listener holds the rest of one frame.
- Pacing is per connection, not per room: a FIFO with a budget of writes and a deadline. That spreads a sweep
  evenly, and a connection with a reply simply moves to the urgent queue and takes its hot-room events along.
- hyper parses HTTP, then gives the socket to a shard. An event stream's body ends with the connection rather than
  being chunked, so that its listeners can share bytes too.

## The first version (120,000 writes a second, then 70 ms)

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
assumed.

18,000 authenticated WebSockets, each in a room of its own, added 1,292 bytes of resident memory each, including the
model node's subscription.

## Ways to write

`examples/write_strategies.rs` (added in 2625eb3, removed in 3d59c41) wrote 500 frames a second to 10,000 sockets from 4
threads for 3 s, without the rest of the gateway, and checked every listener's order. Three alternating rounds ran on
the same machine at a load average of 42 to 58. That load makes the latencies meaningless (82 to 1,070 ms at p99 with an
interval), and the cores comparable only within a round.

| Strategy | Cores, 170 B frames | Cores, 1,100 B frames |
|---|---|---|
| A tokio task and queue per connection, writing at once | 2.57, 2.45, 3.73 | |
| The same, sleeping 80 ms after each write | 2.12, 1.83, 3.12 | |
| Sweeps of 70 ms, `send` from the shared buffer | 1.72, 1.79, 1.93 | |
| Sweeps of 80 ms, `send` from the shared buffer | 1.51, 1.67, 1.97 | 1.94, 2.07, 2.36 |
| ... copied to a scratch buffer first | 1.62, 1.68, 1.77 | 2.13, 2.12, 2.38 |
| ... `writev` with one slice per frame | 1.85, 1.98, 1.98 | |
| ... `sendfile` from a memfd, without any copy | 1.66, 1.92, 2.04 | 1.97, 2.04, 2.29 |
| ... io_uring, one call per batch of sends | **1.26, 1.51, 1.62** | |

The copy is within the noise, so it stays. `sendfile` was a wrong guess: it saves the copy and gains nothing. io_uring
was expected to gain nothing, since entering the kernel is about 1% of a write, and won every round. Why is unconfirmed;
a batch may keep the receivers that it wakes from preempting the sender.

## The product at 80 ms, with a frame for each event

`curlew-bench fan-out --duration-s 3 --workers 6` at 6581e01, on an otherwise idle 32-core AMD EPYC virtual machine, the
settings alternated three times. Cores count the whole node process. Every run delivered 4.93 million events a second
without a violation. The runs are short, and each default run was the first of its round.

| Setting | Cores | Delivery p99, ms |
|---|---|---|
| Default: 80 ms, io_uring | 1.91, 1.86, 1.69 | 87, 87, 89 |
| `--no-io-uring` | 2.03, 1.98, 1.88 | 86, 87, 87 |
| `--max-pacing-delay-ms 70` | 2.15, 1.91, 1.78 | 77, 81, 78 |
| `--max-pacing-delay-ms 90` | 1.83, 1.76, 1.68 | 98, 97, 97 |
| JSON | 1.96, 1.76, 1.87 | 88, 87, 88 |
| Server-Sent Events | 1.58, 1.35, 1.51 | 90, 89, 91 |
| TLS | 3.17, 2.93, 2.99 | 86, 85, 86 |
| 1,000-byte events | 3.20, 3.03, 3.14 | 90, 89, 106 |

The latency target is met, and the target of 1.5 cores is **missed**. By itself io_uring saves 6 to 10%, and 80 ms in
place of 70 saves 3 to 11%. 90 ms saves up to 5% more and leaves no margin, so the default is 80. Why Server-Sent Events
are cheaper was found later (hot-room.md).

A profile on the busy machine explains the miss. The kernel has 86% of the samples, and `tcp_sendmsg` 67%. More than half
of that (37% of all) is loopback delivering the packet to the receiver, which on a network is another machine's work. The
node's log writer, executor and applier have 9%. With TLS, AES-GCM is the largest symbol, at 11%. It explains only part of
TLS's extra core; the rest was not traced. Send buffer sizes and smaller frames were not tried, because a write's cost
hardly depends on its size.

The budget of writes fell from 120,000 to 40,000 a second, by arithmetic rather than measurement. Twelve gateways with
3,750 healthy listeners each would have spent all of the old budget, 1.44 million writes a second, where 560,000 meet the
deadline. Up to a second of budget now accumulates, so that a large room with rare events is not delayed for nothing.

## Memory and idle cost

18,000 authenticated WebSockets, each in its own room, connected 200 at a time to a standalone gateway; one run each.

| | Empty | 18,000 connections | Growth per connection |
|---|---|---|---|
| With the allocator's huge pages | 24.0 MB | 76.2 MB | 3.0 KB |
| Without (the default of `curlew gateway`) | 8.3 MB | 37.0 MB | 1.6 KB; 0.9 KB over the last 6,000 |
| Without, TLS, 6,000 connections | 8.3 MB | 48.1 MB | 6.8 KB |

A node keeps huge pages for its rows, and its process grew by 3.8 to 6.6 KB per listener in `fan-out`, which misses 2 KB.
An idle gateway wakes about 170 times a second with no connection and 190 with 18,000, for its ticks and its links'
statuses, and uses 1 to 3% of a core.

## Ordinary calls

At `peak` with 5,000 calls a second through one standalone gateway, the profile is socket calls and wake-ups. Each
message of events was acknowledged with a write on the link, and now 256 KiB are. A busy shard is no longer signaled.
Neither gain could be measured: one pair of runs on the overloaded machine gave 1.01 cores before and 1.00 after.

Letting the link's thread run the shard's turn (8d4c34a, removed in 85f34b1) should save a third of the wake-ups. In two
pairs of runs it used 0.45 and 0.49 cores against 0.44 and 0.35, on a machine whose load varied more than that. It needs a
lock around the shard, so it was removed; it deserves another try on a quiet machine.

## What failed

Closing an io_uring interrupts a blocking read on the thread that created it, so each shard creates its own on its thread.

The first version assumed that a room with an unparked listener has a buffered event or needs the history. A listener
that resumed ahead of the frontier breaks that: an event before its position unparks it, and is evicted before the
flush. The seeded test hit the resulting panic in its first run.
