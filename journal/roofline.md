# The roofline of the commit path

## Problem

100,000 durable writes a second on five nodes and their load generator, all on 32 virtual cores, leave 10 µs for each serial
stage and 320 µs of CPU for everything. This entry says where each stage stands. The stages' own entries have the details.

## The machine's limits

| Operation | Cost | Source |
|---|--:|---|
| Dependent cache miss over 8 GB | 0.4 µs | Prototype |
| Socket write, up to a few KB | 8 to 14 µs | Prototype |
| `fdatasync` of a zeroed file, five writers | 0.32 ms, and 65 µs of CPU | A throwaway program |
| The same with `O_DIRECT` | 0.28 ms, and 37 µs of CPU | The same; too small a gain at 1,000 rounds a second |
| Sequential write | 690 MB/s | `dd` |

## CPU for one write

Measured: the threads' CPU time over 4 s of `max-writes --rows 1000000 --connections 8000 --tasks 400000 --writes-per-s 55000` at
`e902c28`, divided by 53,861 writes a second. It is one run on a **busy** machine, without LTO. The rooflines are estimates. A record
has 560 bytes, and a write has about six deliveries.

| Stage | Threads | Roofline, µs | Measured, µs | What the gap is |
|---|---|--:|--:|---|
| Decode, reply and emit | Gateways | 30 to 80: a read, a reply, and up to six writes, which dashboards share | 84 | System calls; see [the hot room](hot-room.md) |
| Route and answer | Routers | 3: a session lookup, and five nodes' room lookups | 12 | Hashing, allocation, and data from other cores |
| Execute and encode, serial part | Executor | 2.2 | 17 here, and 6.5 to 10.5 under a backlog | It runs calls itself until they queue ([parallel execution](parallel-execution.md)) |
| Execute, parallel part | Speculators | 11 | 24 | Cold interpreters, and the losers of races run twice |
| Replicate | Driver, transport | 5: twelve messages for a round of 55, and their bytes | 27 | Calls are forwarded in small messages, each with a wake-up |
| Sync | Five log writers | 6: five syncs a round | 12 | |
| Apply | Five appliers | 28: seven random tree writes on each node | 76 | [The cost of applying](apply-cost.md) |
| Checkpoint and memory | | | 17 | |
| **Servers** | | **85 to 135** | **268** | |
| Load generator | | 30 to 80 | 94 | The gateways' system calls, mirrored |

So the machine's 32 cores allow about 88,000 writes a second, and the applier's thread, at 15 µs on a loaded machine and 10 on an
idle one, allows 65,000 to 100,000. A latency target needs slack below both.

## Latency of one write

A round is a sync and four hops between threads or processes, and rounds are 1 ms apart ([hand-offs](thread-hand-offs.md)). A write
waits half an interval on average. With the client's two hops and the forward to the leader, the estimate is 1.5 ms, against a
measured median of 2.7 ms, of which the generator's own send lag is up to 0.4.

## What would come next

- **Apply on two threads**, with tasks, outcomes and history in a second forest. It could take about 45% off that thread, by the count
  of tree writes. It was not built: it adds CPU, and the whole machine's limit is only a third higher.
- **Fewer bytes in a record.** Results and events repeat their field names, which [compression](log-compression.md) hides from the
  disk and the network, but not from the applier.
