# Live queries on a node

The node had to keep 200,000 watched queries current at 5,000 writes a second, and let a gateway show all of a connection's queries at one
cursor. A slow query was to delay only its own watchers. [Another entry](watch-delivery.md) covers the gateway.

Unless marked as idle, figures are from one 32-core Xeon machine under heavy load from other processes. Each has its load average. Options without figures were reasoned about, and not built.

## A common cursor under constant writes

A result that was computed on version `v` is valid until the first write to its read set. A query that every write touches is valid at `v` alone. Two such queries that each
run on the newest version never share a cursor.

| Option | Why not |
|---|---|
| Rounds on one version, each of which waits for all of its reruns | One slow query sets everybody's latency. |
| Fast rounds and slow rounds | A query of 50 ms waits for a stranger's of 400 ms. |
| The node knows the connections, and picks a version for each | It costs a message for each watcher, and a shared query runs once for each version that was picked. |
| **Nested levels** | Chosen. |

An evaluation's level has a period of 8 ms times a power of two, and a round of one level is a round of all lower ones. A fixed grid of times would make a rare change of a slow query wait
for a whole period, so a level's round starts on demand. The link reports an interval of validity for each result, which stays open until a message closes it.
An untouched watch so costs nothing. An access function is a second evaluation of the same watch, so "access holds at each result" needs no mechanism of its own.

Level 0 first had a fixed period too. Each of a client's consecutive mutations then took 8 to 9 ms in place of 1.5 (debug build), because it waits for its watches. A finished round
may now be followed after 200 µs for each of its records, jobs and links. That needed one more rule: a fast job that is queued late holds its round open, or two such jobs could keep missing each other's versions.

## One read set

Speculation, reservations and access checks had three types. They now share one `ReadTracker`, one sorted `ReadSet`, and one check against a log of writes. Speculation still sends the tracker's
unsorted lists in one allocation, and builds a `ReadSet` only for a reservation. Keys are 64-bit hashes with a secret seed.

The old index reduced a scan to its common prefix. Keeping that as a first filter would put every scan of a time range in one bucket, so intervals are in a treap. A write *takes* the entries that it
matches, so a hot key costs nothing while its readers wait for their reruns.

Nanoseconds for each record, alternating, before and after the commit "Keep watched queries current on the node", at a load of 60 to 130:

| Command | Before | After |
|---|---|---|
| `execute_cost 4 1000000 dispatch`: the mix | 6567, 7144, 5432, 5309, 5545, 5834 | 6443, 5840, 6218, 6114, 5619, 5761 |
| The same: the timer burst | 5304, 5830, 4524, 4557, 5180, 5842 | 6277, 4724, 6664, 5166, 5008, 5493 |
| `apply_cost 1000000 100000`: batches of 128 | 7078, 7544, 7304 | 7004, 7033, 7273 |
| The same: locations | 2880, 3255, 3480 | 3145, 2946, 3194 |

The differences are within the noise, which is about 15%.

Dropping the widening of access verdicts to whole trees was a mistake: a small node then kept the verdicts of 149 requests, where its test demands over 200. Verdicts are widened again under memory pressure. Live queries never are.

## Rooms' access checks

A notice of an expired verdict must precede the later events on its link, but matching left the router's lock. Holding each version back in the router would have given joins, probes and history reads a second version to think about.
Instead, the router's responses for a link that has asked for a check pass through the subscription machine's mailbox, behind the versions. That costs those links one thread hand-off, and
couples them to the machine's longest step. Most of its work is therefore cut into steps of 512 items. A deploy, and a write that invalidates very many evaluations, are not.

## Isolation

`watch_cost contended` adds 20,000 private queries that every write invalidates, and 20 endless ones, to 200,000 drivers' lists. These are the drivers' latencies in ms:

| Version | Load | p50 | p99 | p99.9 |
|---|---|---|---|---|
| Fair queues before the workers | 54 to 106 | 250, 277 | 408, 506 | 588, 805 |
| At most 128 finished runs wait for the machine | 78 to 94 | 115, 27, 50, 24 | 979, 184, 1,600, 139 | 1,300, 507, 1,800, 173 |
| Each run is also charged 25 µs | 71 to 90 | 24, 23, 20 | 59, 43, 41 | 459, 56, 52 |

The wrong guess was that workers are the scarce resource. A small query runs in 13 to 19 µs, and costs the machine 26 to 34 µs, spread over the lookups in its maps and the treap. Eight workers filled the machine's mailbox,
which is not fair. The machine's thread bounds a node at roughly 35,000 such reruns a second, by extrapolation. Sharding it is the next step, if that is ever needed.

Three more changes came from tests and reviews, all model-labelled:

- With three lanes, a query of 80 ms shared one worker with endless handlers, and had a p50 of 1.5 s. There are now four lanes. Queries over 200 ms still share the last.
- The first run of a query is shared until it reads its caller. One caller's slow run so delayed the others' first results. A run that passes its lane's limit now reports that it has read its caller.
- First runs now have one share together, so that the watches of a failed node do not queue ahead of reruns. The gain of that alone was not measured.

## Results

`target/release/examples/watch_cost SCENARIO`, one run each at a load of 58 to 64. One node leads and serves 16 links, without gateways. Latency runs from the write's send time.

| Scenario | The node's cores | p50, ms | p99.9, ms | All first results |
|---|--:|--:|--:|--:|
| `idle`: 5,000 writes a second | 0.48 | | | |
| `drivers`: also 200,000 watches, and 10,000 changes a second | 0.88 | 16 | 49 | 4.5 s |
| `contended` | 3.30 | 19 | 59 | 8.8 s |
| `shared`: 50,000 watchers of one query | 0.67 | 10 | 24 | 0.15 s |
| `list`: 10,000 rows, with 100 writes a second | 0.29 | 4 | 18 | 0.06 s |

Earlier runs of `drivers` had a p99.9 of 25, 61 and 245 ms, the last at a load of 100. A driver's watch takes 2.8 kB of resident memory.
The worker computes each patch, so the list sends 21 kB a second on each link.

`curlew-bench live-queries` adds gateways and clients, checks every result, and kills a follower:

| Flags | Load | Watches | Changes later than 100 ms | p99.9, ms | All current after the kill |
|---|---|--:|--:|--:|--:|
| `--scale 0.12 --rows 800000 --gateways 2 --duration-s 30` | 61 | 31,511 | 0 | 32 | No change was late. |
| `--scale 0.3 --rows 1000000 --gateways 5 --duration-s 24` | 158, 143 | 78,395 | 78%, 54% | 6,226, 4,768 | 11.2 s, 11.0 s |
| The same | 130 | 78,395 | 47% | 1,845 | 8.8 s |
| `--rows 2000000 --duration-s 30`, three runs of 4a6b3d5 on 32 idle cores | none | 262,475 | 0.8% to 1.0%, all around the kill | | 1.5 to 1.9 s |

No run had a wrong result. The runs at scale 0.3 measure a saturated machine: in the last, 40% of the rooms' events were late too.
On the idle machine, the watches took 3.5 more cores than `peak`, which misses the target of 3. That run was not profiled. At scale 0.12, the watch workers used about 60% of the time of the new threads,
and the subscription machine 40%. A longer period for level 0 would lower both, and would lengthen every mutation that waits for its watches.

## At full size

`curlew-bench live-queries --rows 2000000 --duration-s 30` ran three times for each commit, on an idle 32-core AMD EPYC virtual machine. No run had a violation.
The two commits did not run alternately.

| | 4a6b3d5 | 98d9bf7 |
|---|--:|--:|
| Cores of the nodes, beyond `peak` | 3.6, 3.4, 3.6 | 2.7, 3.2, 2.9 |
| Late seconds of the follower's death | 0.25, 0.23, 0.30 | 0.13, 0.42, 0.35 |
| Time until all watches are current, s | 1.9, 1.5, 1.8 | 1.3, 5.2, 8.2 |

The recovery got worse, and the cause is not profiled. Two changes between the commits could explain it: new watches now yield to reruns, and gateways
choose their nodes differently, where each move of a stream restarts all its watches.

## The recovery after a follower's death

`curlew-bench live-queries --rows 1000000 --tasks 100000 --duration-s 16` ran three times at 4e73db8c, on the idle EPYC machine. No run had a violation, a client's move, or a late change outside the kill.

| | |
|---|--:|
| Cores of the nodes, against 3.54 for one run of `peak` | 5.96, 5.99, 5.60 |
| Cores of the gateways, against 4.39 | 8.18, 8.22, 8.09 |
| Late seconds of the follower's death | 0.33, 0.30, 0.23 |
| p99.9 of all changes, ms | 750, 732, 660 |
| Time until all watches are current, s | 1.9, 1.9, **7.5** |

The gateways' added cost was not profiled. By calculation, the 200,000 clients' pings after 2 s of silence explain most of it.

**The measure of the recovery had a fault.** The run with 7.5 s had the fewest late changes. Each second 200 phones vanish for up to 10 s, and a change that became late just before its phone vanished counted until that phone returned.
Two smaller runs showed it: the slowest change took 5.5 and 5.2 s, but every client that stayed was current after 1.5 and 1.4 s. An interval now ends when its client vanishes. That probably also explains the 5.2 and 8.2 s
above, but the records of those runs were not kept, and the three runs in this table were not repeated.

The subscription machine limits the restart. In a profile on the shared Xeon machine, it was busy throughout the 200 ms in which about 10,500 watches started, at 20 µs for each, and the workers took 35 µs for each. The profile is flat: `memcmp` has 7%, and `memmove` 6%.
So the 65,000 watches of a dead follower need 0.4 s if three nodes share them evenly. Each shard chooses its next node by itself, so one node often gets half of them or more.

None of these changes is in the code. All ran on the shared Xeon machine.

| Change | Late seconds, before and after | Recovery, ms | Verdict |
|---|---|---|---|
| A gateway keeps at most 512 starts unanswered | 0.046, 0.010, 0.024, and 0.061, 0.044, 0.059 | 463, 276, 582, and 508, 513, 508 | Worse. |
| The most recently updated connections restart first, and the machine starts 64 watches in a step instead of 512 | 0.75, and 0.46 | 1,529, and 1,429 | Promising, but one pair of runs whose builds also differed by other commits. Watches that stopped being live rose from 5,038 to 7,595. |

The first used `--rows 500000 --tasks 30000 --connections 100000 --calls-per-s 12000 --duration-s 12`. The second used `--rows 400000 --nodes 3 --duration-s 5` with the same other flags.

The second is the one to try again. Dashboards have a quarter of the watches and nearly all changes. In `Watches::handle_link_change`, each watch gets its connection's idle time as its start time, which is due at once and orders the queue.
By reading, that order alone is lost on the node: a step starts 512 watches but takes at most 128 finished runs, so the backlog gathers in the fair queue, where a caller with 40 watches finishes last. The two halves were not measured apart.
