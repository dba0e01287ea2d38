# Valkey as the peer

## Problem

`max-writes` must reach twice Valkey's maximum in the same run. A peer that does less work, or is set up badly, makes that
comparison worthless in one direction or the other.

## Decisions

**The same traffic and checker.** The Lua functions return MessagePack and a sequence number, and the generator gives them the
types of Curlew's client. A separate small driver would have been less code, but nothing would show that the functions do the
same work. Now the model checks every row and event of theirs, and a test requires no violation on a single server.

**Doubts go Valkey's way.** Clients share pipelined connections, replicas serve queries and events without waiting for a
majority, and retries are not made safe. docs/internals/benchmark.md lists them all.

## Tuning

Single runs of 1.5 to 3 s on a busy 32-core machine, five servers, data on tmpfs because the disk was shared. Only the large
differences mean anything.

| Load | Setting | Result |
|---|---|---|
| 12,000 writes/s, rows as maps | 1, 4, 32 connections for each of 4 workers | write p99 31, 27, 48 ms |
| 16,000 writes/s, rows as arrays | 1, 2, 4 `io-threads` | write p99 3.6, 14, 14 ms, on 2.2, 7.4, 9.3 cores |
| `transfer` | 40 × 100 and 8 × 500 in flight | 54,000 and 62,000 a second |
| `transfer`, 40 × 100 | 4 `io-threads` | 77,000 a second, on 9.6 cores |

So the defaults are 4 connections and one thread, and `transfer` should also be run with `--peer-io-threads 4`.

The search reached 15,300 writes a second on tmpfs. On the shared disk it ranged from 900 to 9,700, probably because
Valkey syncs a growing file on its main thread. A comparison needs a disk that nothing else uses.

## What was wrong at first

- A lone `WAITAOF` took half a second on average. Apparently a replica answers the request for its offset before it syncs, and
  reports again only each second. Under load the next client's request hides that. One connection now keeps asking.
- Rows were maps with field names, as Curlew sends them. 12,000 writes a second then had a p50 of 10 ms. With arrays, 16,000 had 1.4 ms,
  in a quieter moment.
- In one `peak` run with 4 `io-threads`, before the first fix, 3,586 calls were never answered. The cause is unknown, and it did not
  recur in five later runs. A batch now times out after 30 s.
