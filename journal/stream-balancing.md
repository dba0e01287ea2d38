# Spreading the gateways' streams over the followers

The advice and the handicap that this entry describes were replaced by [measured paths](path-selection.md).

## Problem

Each shard of a standalone gateway shuffled the nodes, and streamed from the first follower. Its queries go there too. With a dozen shards and
four followers, one follower often carried twice another's load, and the busiest follower sets the capacity.

## Options

| Option | Verdict |
|---|---|
| Consecutive followers for one gateway's shards | It is even only if the shards of a gateway are a multiple of the followers. A gateway usually has one or two. |
| A hash of the gateway's name | It is as uneven as the shuffle. |
| Nodes publish their loads, and each shard moves with some probability | It needs several rounds, and overshoots unless the probability is small. |
| Every node computes one plan from the same counts, and advises its own surplus to move | Built. It takes the fewest moves, and one round. |

The counts ride on the members' existing reports, so there is no new steady traffic. A node plans once the counts have stood still for 500 ms, and
spreads its moves over at most a second. Advice that a gateway cannot follow expires, and the next plan asks another shard.

The plan counts streams, not their traffic. Traffic varies from second to second, so a plan that followed it would never stop moving streams. Clients
spread evenly over gateways and shards, so streams are of similar weight unless gateways have different numbers of shards.

## Measured

In the simulator, 13 gateways on five nodes differ by at most one stream within 3 s of a start, of a leader's death and of its return, and then
none moves. A property test covers up to seven nodes with 200 streams each.

## Slow followers

Equal numbers of streams assume equal machines. In ten minutes at eight times `peak`, one follower's host withheld 2 to 3 of its cores for minutes. Its
queries waited 4 to 25 ms, against 0.1 ms elsewhere, and its applier was busy for 85 to 90% of the time. It never stood still, so no gateway left it, and
up to 6% of a second's deliveries were late. It also refused 16,690 reads.

| Option | Verdict |
|---|---|
| A lower priority for query workers | Not built. The host withholds whole virtual cores, whatever runs on them. |
| Gateways leave a node that is 50 ms behind | Not built. All its gateways would leave at once, and the balancer would send them back. |
| A node whose queries wait reports a *handicap*: streams that it counts as having | Built. The balancer is otherwise unchanged. |

The handicap is at most the followers' mean number of streams, so in an overload all reach the same one and nothing moves. It is gone after four minutes without
a wait. A follower that is just too slow therefore regains streams and loses them again: a model of the planner made 117 to 357 moves an hour.
Its own gain is not measured, since no host withholds time on request. Only unit tests cover it, because neither the simulator nor the audit reaches 5,000 queries a second.
