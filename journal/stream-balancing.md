# Spreading the gateways' streams over the followers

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
