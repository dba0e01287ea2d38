# The cost of a query on its node

## Problem

The budget is 7 µs. With compiled handlers, a dispatch query still took 16.6 µs of its follower's query workers at 200,000 a second, and the handler was a small part of that.
The workers' profile had 12% in wake-ups, 10% in the allocator, 8% in copies, 6% in shared metrics and 5% in the shared queue. The workers ran each other's jobs, so requests moved between cores.

## Changes

**Metrics (c559ec93).** Each query updated seven shared counters and histograms. Each thread now sums its own, behind a lock that only a scrape contends for, so a scrape is still exact.
Flushing whenever a worker is idle was rejected, because that happens after every batch.

**Batches of jobs (95722fd2).** A worker takes up to 48 waiting jobs of one link at once, so it usually runs the batch that it has read, and wakes no helper. A private list was rejected, because
one slow query would hold up the rest for a second. Any thread takes back a batch that is 0.5 ms old. Jobs of slow callers are never batched. Neither were those in fair order, [until later](executor-core.md#why-reads-failed).

The cost: if nothing else arrives, up to 48 more queries of one link can wait behind a slow one until the next tick, within 100 ms. Before, up to 16 did.

## Results

`curlew-bench peak --link-load --rows 300000 --tasks 60000 --connections 15000 --calls-per-s 250000 --duration-s 6 --nodes 3`, alternately on a 32-core virtual machine with a load
average near 100 from other work. The figures are the followers' query workers' time for one query, with the kernel's.

| Commit | µs |
|---|---|
| a32e77b3 | 14.9, 15.9, 15.3 |
| c559ec93, with local metrics | 14.7, 14.6, 15.0 |
| c559ec93 with batches of jobs | 10.7, 11.7, 10.6 |

**The budget was missed** on that machine, and no idle one was measured. The profile now has 15% in the kernel, 14% in searches of the state, 10% in copies, 8% in the allocator, 4% in encoding rows and 2% in the handler's instructions.
An answer has about 880 bytes, and is copied into its payload, the link's buffer and the socket. Packing queries' results would about halve those bytes, and move the work on names to the gateway. It was not tried.
