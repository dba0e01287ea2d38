# Choosing paths by measurement

## Problem

A gateway left a silent node within 100 ms, but kept a slow one for as long as it was slow. Single runs of 46df65c in network namespaces, at a
tenth of `peak`, showed it (prototype figures):

| Fault | Effect | Cause |
|---|---|---|
| A follower has half its needed bandwidth | 23 to 34% of deliveries late | The watchdog reacted only to a quiet stream. The test for lag compared numbers within the node's own status, which hides the link. |
| A follower's packets take 100 ms more | 23 to 33% late | A stream that left was advised back within 0.8 s, because its node now had the fewest streams. |
| Three regions | Reads took 22 to 34 ms instead of 3 ms | Nodes were shuffled, and then balanced by count. |
| 20% loss between the leader and the gateways | 39% late, against 2% for a cut link | A relay opened only when the direct link was silent. |

Four mechanisms each had a part of the picture: the [watchdog and the survey](stream-moves.md), and the
[balancer's advice and the handicap](stream-balancing.md). None knew a path's delay.

## Design

The shard now has one measurement for each path, and makes every choice from it. [Architecture](../docs/internals/architecture.md#choosing-paths) has the rules. The survey, the test for lag, the
advice, its planner and the handicap are deleted.

The watchdog's rule for a stream that stands still remains, as `stall.rs`. A window of eight probes needs about 700 ms for a verdict, and silence must
cost under 100 ms. The rule has no probes or backoff of its own any more: it brings a round forward, and reads the same answers.

| Question | Options | Choice |
|---|---|---|
| Measure passively, from statuses? | It costs nothing, but sees neither the direction of requests nor large packets, and nothing in a cluster without writes. | Probes, only while the shard has traffic. One in four is padded: a link is ordered, so one lost probe delays the rest. |
| The time of queries | Only the streaming node gets queries, so their time at the gateway cannot be compared with another path's. A slow procedure would look like a slow node. | The round trip behind the replies, plus the mean wait that each node reports for all its queries. |
| The leader's delay | It applies first and gets few queries, so it would win whenever all followers are busy. | It counts with at least the best follower's lag and wait. It still wins by its round trip. |
| Balancing without advice | Shards that all react to the same counts overshoot. A plan on the nodes does not know which nodes are near a gateway. | Streams take turns. That no longer takes the fewest moves, and a node gives up at most five streams a second. |
| A purely relative margin | Between paths of 0.2 and 0.6 ms it would follow noise. | A quarter of the best delay, plus 5 ms. The constant bounds the difference, never the delay. |

Only the chosen options were built, so the others' verdicts are reasoning.

## Measured

Debug builds, five nodes and three gateways in network namespaces, 2,500 calls a second, and faults of 20 s. The machine had 32 cores, and other work held
its load average at 58 to 145. Each cell has two runs. The old version was not run alternately, so compare only roughly with the first table.

| Fault | Late share during the fault | In its last 10 s | What the gateways did |
|---|--:|--:|---|
| A follower has half its bandwidth | 1.08%, 1.15% | 0%, 0.30% | One move for `slow`, and no return |
| 20% loss between the leader and the gateways | 2.83%, 1.61% | 0%, 0% | Each relayed once, until after the fault |

That is 0.2 to 0.6 late seconds. The 0.30% misses the target of 0.1%. That run had a load average of 120 and no move in its last 10 s, and the cause was not found.
In three regions, the gateways' median reads with a cursor took 2.3 to 3.9 ms, after one move each.

The probes' cost in CPU was not measured. A busy shard sends each node ten a second, as many as it gets statuses, and about 4 KB a second each way.

## What failed

- **Dating records by the first report from any node.** A follower that lagged by 60 ms measured as 0, because the other nodes' reports are 100 ms apart.
  Interpolating between reports gave 12 to 23 ms, and still missed one seed: the lagging stream was the first to report most records. Only the
  leader's reports date them now.
- **Judging a stalled node by a timer.** With round trips of 100 ms and 1% loss, two retransmissions in a row looked like a node that applies nothing, and
  the existing scenario moved a stream. The verdict now needs the node's own answer to a second probe.
- **A trial of a relay that always ran for 2 s.** It kept a link open after one pause of the leader. It now ends once the direct path measures well.
- **Probing links that have yet to connect.** A listed node that was down got a probe at every attempt.

## Open: the other shards

Only the shards that left a slow node remember it. Balancing can send each other shard to the emptied node once, for about a second. The intended fix is that
a ready follower which loses a stream out of turn says so for 30 s, doubling, and attracts none meanwhile. A first version still let one stream of 13 move to a follower
that had paused for 300 ms.

Commit 5a4a636 completes that version, and passes a scenario with 13 gateways. It needs a second rule for a node that has missed a status, and it takes a gateway's
exit for a fault, which stops the balancing towards its nodes for 30 s. Commit f2785e5 therefore removes it. In [the version that stayed](packet-loss.md#streams-that-return-to-a-slow-follower), the shards say why they left.

## Slow queries are not a slow node

The first version counted any wait of a node's queries. One caller's 200 slow queries then made each node in turn look slow, and the stream moved every
second or two. In one run, 112 of those HTTP queries ended with 504 where they should be refused with 429. The fault test
`other_callers_overtake_the_backlog_of_one_that_sends_slow_calls` failed in one run of six. A node now reports the wait only at 5,000 queries a second or
more, which was also the condition of the mechanism that this one replaced.
