# Links to the leader

## Problem

A mutation went from its gateway to any node, from there to the leader, and back the same way. Each node's router handled every call, and each
call was its own write to a socket. At eight times `peak`, most deliveries were late.

## Design

- A gateway keeps a link to each node, and sends mutations to the leader, which answers on the same link. A node that does not lead redirects.
- A gateway that cannot reach the leader has another node relay a link. The fault tests showed that embedded gateways need this too.
- Standalone gateways stream events from followers and send queries there. Link threads route calls without the router.
- A node tells its gateways a batch interval, which holds all links together to about 10,000 batches a second, and is at most 4 ms. A
  connection that makes one call after another is exempt.
- The executor's batch is one replication round. It holds calls while the applier is over 10 ms behind, so that the backlog is where
  [credits](credits.md) see it.

The simulator found one bug: an HTTP query that a deploy overtook was routed as a mutation. It is now redirected.

## Measured

`docs/fleet.md` and `docs/performance.md` have the current figures. They cover this change together with the credits, parallel apply and the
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
that it waits for its helper threads to wake, and then holds the executor back. Neither was tested.

## What got worse

After a kill on one machine, the write stall rose from 53–61 ms to 75–79 ms. The generators differed too. Most of the stall was [the kernel freeing the leader's memory](failover-timeline.md#a-kill-is-noticed-late).

## Not built

Identities sent once for each link, credits for bytes, and a lower priority for query workers.
