# Links to the leader

## Problem

A mutation went from its gateway to any node, from there to the leader, and back the same way. Each node's router handled every call, and each
call was its own write to a socket. At eight times `peak`, most deliveries were late.

## Design

- A gateway keeps a link to each node, and sends mutations to the leader, which answers on the same link. A node that does not lead redirects.
- A gateway that cannot reach the leader has another node relay a link. The fault tests showed that embedded gateways need this too.
- Standalone gateways stream events from followers and send queries there. Link threads route calls without the router.
- A node tells its gateways a [batch interval](#longer-batches). A
  connection that makes one call after another is exempt.
- The executor's batch is one replication round. It holds calls while the applier is over 10 ms behind, so that the backlog is where
  [credits](credits.md) see it.

The simulator found one bug: an HTTP query that a deploy overtook was routed as a mutation. It is now redirected.

## The first measurements

They cover this change together with the credits, parallel apply and the
executor's pipeline. No figure is this change's alone. With the same generator, machines and arguments, one run each:

| `capacity --multiple` | Commit | Late share | Failed calls | Write p50, ms |
|--:|---|--:|--:|--:|
| 4 | 4f74857 | 0.61%, and the run passed | 0 | 24 |
| 8 | 4f74857 | 62%, with the generator saturated | 950,200 | 135 |
| 8 | ce0480d | 0.79% | 0 | 28 |

At ten times, no thread was out of CPU: the executor used 0.7 cores, the applier 0.4 and a gateway thread 0.3.

| Mean at ten times | ms |
|---|--:|
| A mutation on the leader | 26 |
| Of that, in the executor's queue | 9 |
| A replication round | 7.6 |
| Applying a batch, elapsed | 3.1 |
| A query on a follower | 0.1 to 0.6 |
| A query at the client, median | 18 |

So reads spend nearly all their time outside the nodes. A follower still sends 50,000 to 87,000 segments a second into a tunnelled network,
so batching its replies is the next thing to try. The leader's apply stage took 19 s of 20 while its thread used 0.36 cores. That suggests
that it waits for its helper threads to wake, and then holds the executor back. The next section corrects the first
guess: those segments include the tunnel's own, and a follower sends only 11,000 to 16,000 packets a second.

## Longer batches

The first interval held all links together to 10,000 batches a second, and was at most 4 ms. At ten times `peak` the leader then reached
65,000 to 78,000 calls a second against 50,000 offered, so the backlog of a failover took a second to clear. Each row is one run of 30 to 40 s
with 2 million rows and a killed leader. The rows of one table share their machines, and each row adds its change to those above.

| 40 gateways, `c3f357c` | Late seconds | Other late share | Write p50, ms | The leader's packets out, a second |
|---|--:|--:|--:|--:|
| Two shards each | 1.55 | 3.5% | 37 | 23,000 |
| One shard each | 0.91 | 0.10% | 27 | 15,000 |

| 32 gateways, `e9ad1f0` | Late seconds | Other late share | Write p50, p99, ms | Failed reads |
|---|--:|--:|--:|--:|
| As it was | 0.44 | 6.4% | 42, 526 | 48,562 |
| Reno in place of BBR | 0.36 | 0.083% | 25, 133 | 19,890 |
| Answers held for 1.5 ms, 64 queries a worker, and the allocator's purge delay at 60 s | 1.02 | 1.0% | 32, 418 | 12,683 |
| **4,000 batches a second, and at most 8 ms** | 0.07 | 0.083% | 25, 73 | 0 |

Only the last change was kept (`c6fd257`), as an interval that grows with the load, so that `peak` pays nothing. Reno looked like a gain, but a
cluster's first run was its worst in most sets, and BBR's pacing rate on these links was 3.7 Gbit/s or more. Which machine became the leader
mattered more than the third row's settings. The failed reads were refusals by a follower whose host withheld one or two of its cores.

## Straight to the leader, or relayed

`f693dec` lets each follower merge its gateways' mutations into one link to the leader, every 2 ms and under the same credits. `f0601ff` removes it.
With 60 gateways at ten times `peak`, in this order on the same machines:

| | Straight | Relayed | Straight |
|---|--:|--:|--:|
| The leader's packets out, a second | 11,000 | 7,000 | 11,000 |
| The leader's process, cores | 3.65 | 3.81 | 3.58 |
| A follower's packets out, a second | 9,000 | 16,000 to 18,000 | 9,000 |
| A follower's process, cores | 2.2 to 2.7 | 2.5 to 3.1 | 2.0 to 2.7 |
| Write p50, ms | 35 | 38 | 36 |
| Late seconds | 0.78 | 0.99 | 0.61 |

Relaying saves the leader's link threads 0.13 cores and costs every follower more. The comparison is not clean: the leader saw few links, so its
rounds were three times as frequent, which cost all nodes. Even without that, two more hops would buy a twenty-fifth of the leader's time. With
an interval of 8 ms, 60 links are cheap, so mutations go straight to the leader.

## Identities

An outside login's claims often take a kilobyte. Such an identity now crosses a link once, and later calls name its slot (`aeefc4f`). Identities with
claims under 256 bytes still travel with each call. That threshold is an estimate: a connection calls about once a second, so its slot, its subject and
its roles are all cache misses, while decoding them touches fresh memory.

With eight roles of 60 bytes in each token, at six times `peak`, the leader then received 13 MB/s in place of 36, and a follower 9 in place of 38 to 44.
Their CPU did not change measurably. That is one run of 20 s each, and in the second a gateway's machine stalled, so their latencies do not compare.

## What got worse

After a kill on one machine, the write stall rose from 53–61 ms to 75–79 ms. [failover-timeline.md](failover-timeline.md) has what was found.

## Not built

Credits count calls and not bytes. A lower priority for query workers was dropped: their waits for a core, up to 1.2 s a second, occurred with three
of eight cores idle, so they are probably the time that an idle virtual core takes to wake.
