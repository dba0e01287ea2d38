# Live queries in the gateway

A node reports each result once for each link, with the interval of `seq` in which it holds. The gateway must advance each connection's watches together,
for 50,000 watchers of one query as for 200,000 separate ones, and hold no backlog for a slow client.

## Decisions

The rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| When a frame is made | When the socket can take it. A round only queues the connection, and takes the watch off its evaluation's list until that write. Rounds between two writes then cost nothing for each watcher. | At each round: 5 million steps a second for 50,000 watchers of 100 changes, and a queue for each slow client. |
| Where results wait for a slower query | In their evaluation, for 1 s. A connection takes the newest `seq` that all of its watches cover. | A staged copy in each connection: the gateway cannot know at which `seq` the slow result will be. |
| The base of a patch | A reference to the last result that entered the outbox, counted against the budget | A look-up among the last second's results: a client whose first result takes over 1 s to arrive would get whole results for ever. |
| A new token or another node | The watch starts again under a new id, after the old link's cursor. The gateway compares the first result with the client's, so a move sends a patch or nothing. | A message to transfer a watch: a second path on the node. |
| Past the memory budget | Drop superseded results, then patch bases, then the largest results | Refusing new watches: one caller's large results would refuse everyone's small ones. |
| When a late watch rejoins | When its result is under 0.5 s old | At 1 s: a query of 0.7 s would delay its connection, drop out, and do so again without end. |

A new watch whose first result is ahead of its group waits for the group, and does not hold it. Otherwise a series of new watches would stop a connection with
one slow query.

## What the first version missed

A model-labelled review found four faults after its tests had passed. Each now has a test.

- Watchers share a result, but each has its own copy in a frame. One connection with 4,096 watches of an 8 MiB result would have allocated 32 GiB.
- A watch that no node answered waited for ever, and its event stream had no response head.
- Rounds can be ahead of the event stream. A rollback that lost only those records went unnoticed by the stream's own check.
- A token refresh starts the new id before it stops the old one, so a subject at its budget lost its watches.

Five bugs were planted by editing the code: ignoring an interval's end, taking the newest result at an older `seq`, forwarding the node's patch against another
base, settling a watch too early, and forgetting an owed frame. The tests failed for each. The random test passed 1,200 seeds, of which 60 run by default.
Its first version reached "behind, and then live with the same result" only 12 times, so it got a fault in which all nodes catch up.

## Measurements

All ran on a 32-core Xeon that other builds kept at a load average of 20 to 55, so the tails are upper bounds. Ranges are over three runs.

One shard without sockets, with `cargo run --release -p curlew-gateway --example watch_delivery_cost -- CONNECTIONS QUERIES ROWS CHANGES_PER_S`:

| Arguments | Writes a second | Time for each | Share of a core | Memory for each watch |
|---|--:|--:|--:|--:|
| `50000 50000 3 10000` | 11,347 | 5.4 to 7.9 µs | 6 to 9% | 2.1 kB |
| `50000 1 20 100` | 398,728 | 1.3 to 1.4 µs | 51 to 56% | 0.5 kB |
| `1 1 10000 100` | 100 | 1.3 to 1.4 ms | 13 to 14% | |
| `1000 1 10000 100` | 11,112 | 25 to 30 µs | 28 to 33% | |

With glibc's allocator the first row took 10 µs. The long list's time is two passes over its 903 kB, to apply the node's patch and to find its
`fieldTypes`. Keeping each result's item offsets would remove the first, and has not been tried.

Five nodes and one standalone gateway for each 12,500 connections, on loopback, with a temporary Python generator, for 10 s. The time is from sending a mutation to
the first frame that reflects it. The generator compared a sum over each sampled result with the committed writes, and found no difference.

| Watchers | Changes a second | p50, ms | p99, ms | p99.9, ms | Gateways' cores |
|---|--:|--:|--:|--:|--:|
| 50,000, each of its own 3 rows | 5,000 | 7 to 9 | 14 to 18 | 24 to 34 | 0.3 |
| The same, and the busiest follower is killed | 5,000 | 7 to 11 | 13 to 139 | 48 to 235 | 0.3 to 0.4 |
| 4 of one list of 10,000 rows | 100 | 5 to 8 | 8 to 21 | 11 to 28 | 0.2 |
| 1,000 of that list | 100 | 51 to 55 | 142 to 450 | 162 to 580 | 0.6 to 0.9 |
| 50,000 of one list of 20 rows | 100 | 60 to 100 | 154 to 239 | 188 to 271 | 1.8 to 6.6 |

The slowest sampled change after the follower's death took 284 ms. The last two rows miss 100 ms. Their watchers are paced as a hot room's listeners are, which alone
takes up to 90 ms. Those runs were not profiled.

A connection without a watch has no new field, and each write to it makes two look-ups in a table. With
`curlew-bench peak --rows 100000 --tasks 5000 --connections 8000 --gateways 1 --duration-s 15`, run alternately, the gateway of 46df65c used 0.45, 0.48 and 0.45 cores, and
this one 0.43, 0.42 and 0.49.
