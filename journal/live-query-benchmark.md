# Checking and timing live queries under load

## Problem

A live query sends states, skips some, and sends nothing while its result is unchanged. The history checker compared only what arrived, so it
could not see a change that was never sent. It also had no notion of what a watch is owed.

## Checking

| Option | Result |
|---|---|
| Treat each result as a read at its `seq` | Not built. It finds wrong results, but no missed change and no delay. |
| Run the query again on the cluster, and compare | Not built. It adds load, cannot read a past `seq`, and trusts the system under test. |
| Compute every version of each query from the replayed history | Chosen. One list of versions gives the check of each result, the check of the unchanged results at each live cursor, and the owed changes. |

The replay only sorts row changes by query. The versions are then computed for all queries in parallel. Checking a run with 31,500 watches,
45,000 writes and 182,000 reads took 1.0 s in all.

A watch that silently misses its last change gets no later cursor, so nothing would contradict it. After the load, each client therefore starts one more
watch. Its first result carries a cursor for all of that client's live watches.

A change that a later one undoes needs no frame. Both count as shown at the later one's scheduled time.

## The size of a dashboard's query

Zones are skewed: at scale 1 the mean zone has 16 drivers and the busiest about 5,200. A zone's rows and its rate of changes both grow with its share,
so reruns of whole zones would read an estimated 3.8 million rows a second on each node that serves them. The default limits each of the two scans to 50 rows, as a page would.
That makes the default cheaper than whole zones, so `--board-rows 10000` measures those too.

## First runs

These are single runs of `live-queries --scale 0.12 --rows 800000 --gateways 2`, for 16 to 20 s. The nodes were a release build of 710c906, and the generator a debug build.
The 32-core machine had a load average of about 80 from other work, so the latencies are only indicative. No run had a violation.

| Further flags | `node_cores` | Followers' `watch-worker` cores | Late outside the kill | Recovery |
|---|--:|--:|--:|--:|
| None | 1.35 | 0.21 | 0 | 1.6 s |
| `--board-rows 10000` | 2.03 | 0.78 | 2.0%, generator saturated | 0.4 s |
| `--multiple 4` | 2.22, and 1.62 for `peak` | 0.57 | 1.2%, generator saturated | 1.3 s |

## Recovery time

The first definition took the last watch that was not live in the 10 s after a fault. Gateways that rebalance move clients in that time, and
one move would have set the figure. The time now covers only the intervals that start within 2 s of the fault, or before the earlier ones have ended.
