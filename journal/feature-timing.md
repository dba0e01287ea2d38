# Timing every feature

## Problem

All tuning had followed the dispatch workload: small rows, integer keys and the Rust client. `scripts/time_features.py` times the
other features and sizes through each client. Every figure here is from a busy 32-core machine (load average 50 to 90) without LTO.
The current tables are in docs/reference/feature-timing.md.

A driver for each client times rounds by itself. Sending each call through the conformance drivers was rejected on paper: their
JSON Lines would cost more than a 60 KB call.

## Gaps, worst first

| Gap | Before | Change | After |
|---|---|---|---|
| A deploy of 300 procedures with Zod stalls writes at the peak | 400, 351 and 339 ms | The leader keeps the runtime in which it described the bundle, instead of running the top level again | 182, 229 and 205 ms |
| `curlew log` of a million rows, which `export` prints in 0.3 s | 4.9 s | Lines are serialized without a tree of `Value`s, and the catalog is found once for a record instead of for each row | 1.9 s |
| TypeScript with MessagePack, a scan of 1,000 rows among 16, which took 1.1 to 1.7 ms in JSON | 5.2 ms | Decoded objects are restored in place instead of being copied | 2.7 ms |
| Python, copying arguments of 1,000 rows (best of 15) | 9.4 ms | No recursion or error path for plain scalars and keys | 2.5 ms |

The deploy's runs alternated, with three query workers on each node. The older binary also lacked some unrelated commits. The
other rows are one run each.

## The deploy

The first measurement had a slowest write of 927 ms, and after the change 1,136 ms, so the change seemed useless. Five nodes on one
machine each start 16 query workers, and all 80 load the bundle at once on 32 cores. With three workers each, which is the default
share of a machine of its own, the slowest write took 270 ms and the gain showed. The script now uses that share.

A load takes about 110 ms on an idle node, and its profile is flat: the interpreter's main loop, scope resolution in the compiler and
one garbage collection lead it. Cached bytecode would remove only the compiler's part.

What remains is one run of the top level on the executor, and one on each query worker, which the change does not help: the slowest
read took 236 to 402 ms with either binary. Removing it needs every interpreter to load the bundle, one at a time, while the old
application still serves, and the switch to wait for that. A runtime cannot move between threads. This was not built.

## Beside the peak

| Work | Write p99 before and during, ms | Slowest write, ms | Late share |
|---|---|---|---|
| An import of a million rows, in 3.2 and 3.3 s | 11 and 29; 12 and 21 | 90; 37 | 0 |
| Four slow queries at a time | 11 and 12; 8.0 and 7.6 | 21; 17 | 0 |

The first run of each had 16 query workers on a node, and the second three. Neither starves the calls. A first attempt showed a p99 of
110 ms and a late share of 1.2% beside the slow queries. Its action began with the deploy of the slow procedure, and separating the
two removed the effect.

## Stored outcomes

An HTTP mutation stores 96 bytes plus its result, or 118 with a UUID as its key. With a key and a 200-byte result, one subject fills its
share at 5,200 calls a second and all subjects the table at 10,500, which confirms the estimate in outcome-retention.md. With a 60 KB
result, 28 calls a second are enough. The result dominates, and the promise is to return it for ten minutes, so no encoding changes the
order of magnitude. It was left, and documented.

## Left as they are

- A published row costs 12 to 15 µs against 2.4 for a plain update, because `publish` runs for its old and its new value.
- A task that runs costs about 10 µs: each is a record of its own.
- An update by 200-byte keys with a unique string index costs 8 µs.
- Python takes 14 µs for each event when 1,000 rooms get one each, since each is then a WebSocket message of its own.

## Rolling restarts

`curlew-bench rolling-restart --rows 200000 --tasks 50000 --connections 10000` at 25,000 calls a second needed no fix. No run had a
failed call, a gap or a violation.

| Clients connect to | Restarts | Late share | Longest write stall |
|---|---|--:|--:|
| The nodes | 5 nodes in 20 s | 0.0002% | 30 ms |
| Three standalone gateways | 5 nodes in 20 s | 0 | 20 ms |
| Three standalone gateways | 5 nodes and 3 gateways in 24 s | 0 | 14 ms |
