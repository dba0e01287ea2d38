# Moving a stream when another node is clearly ahead

[Measured paths](path-selection.md) have since replaced this entry's rule for lag, and its backoff after silence.

## Problem

A gateway left a silent node after 250 ms, and only then dialed another. The same fixed limit moved a stream on every retransmission of a
long link. A node counted as lagging when it trailed the most advanced member, which under load is always the leader, so slow followers
would have sent all their streams to the busiest node.

## Design

A shard had two sets of links: one to choose the node of its stream, and one to find the leader. It now has one standby link to each node. The
stream takes one of them over without a handshake, and a new standby link is dialed in the background.

| Signal | Rule |
|---|---|
| The link closes | The stream moves at once. |
| The node says that it does not serve | The stream moves to a node that has answered since. |
| The stream is quiet for twice its longest recent gap, and for 30 to 140 ms | The shard probes every node. |
| The node has not answered after four round trips of the fastest other one, and at least 30 ms | The stream moves. |
| It has answered but applied nothing, while a follower's two answers show progress | The stream moves. |
| For 150 ms it lacks a record that most other members have applied | The stream moves if that lasts for four more round trips. |

Each move doubles the next wait for 10 s, and the bytes of an incomplete message count as progress. Otherwise a large event on a slow link
would move the stream from node to node for ever.

Two details came from cases that break a simpler rule. After a leader's death one follower may know of one more commit than another, so "is ahead"
alone would move every stream to it. And a status can be 100 ms old, so the first version moved a stopping leader's stream to a follower that had just
frozen. An existing scenario found that.

## Cost

Simulated scenarios assert that no stream moves and no election starts in three cases: random stalls of up to 30 ms, followers that all stall together, and round trips of 100 ms
with 1% loss. The last covers 300 s in all, and resends each lost segment once. Its first run moved the stream 31 times in 30 s, before the rule for lag waited four round trips and
before the election timeout followed the link. Real processes ran for 60 s at a load average of 47 without a move or an election. No run lasted 30 minutes.

Two planted bugs are caught: `hedge-without-cursor` by seed 48, and `move-stream-to-the-present` by seed 4.

## What a standby knows

| Standby | Steady cost | A move after the verdict |
|---|---|---|
| An open link (built) | None beyond the statuses that finding the leader already needs | One round trip, which carries the rooms |
| It knows the rooms | A second `Subscribe` and its answer for each join, and a lookup for each event on a second node | One round trip |
| It streams the rooms | Every event message twice, and every access watch twice | None, and no detection either |

**Only the first was built, so the other rows are reasoning, not measurements.** Knowing the rooms saves their transfer, but no round trip. Streaming
them would also hide a follower's stalls of under 60 ms, and doubles the packets that limit a cluster on separate machines.

## Hedged queries

A query goes to a second follower, with the same cursor, after four times the mean latency and at least 20 ms. That happens only if no later query
was answered meanwhile, since an overtaken query is slow by itself and would only cost twice. Thirty-two queries earn one hedge. Joins are never
hedged, because their answer must come from the node of the stream. Nor are HTTP calls, which the gateway cannot tell from mutations.

A new leader gets no further queries from standalone gateways from its first status on. Its streams follow within about a second.
