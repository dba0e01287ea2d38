# A sudden round trip of 600 ms interrupted the service

**Found by** a model developer who [delayed the links](../packet-loss.md#open) between all nodes. Followers lost their proof of a majority, and one audit saw elections.

## Causes and fixes

| Cause | Fix |
|---|---|
| The leader's proof is two round trips old on arrival. A follower used its own probes only once the leader had measured a long round trip, which takes over one and a half of them. | The follower goes by the age of the proof in each heartbeat. It also probes often while it has no leader, so the first answers are under way early. |
| Acknowledgements pause for a whole round trip, and the leader stepped down after 600 ms. | It waits for 1 s while a majority's other messages arrive, which pause for half as long. |

A timeout of 1 s in every case was rejected. It would delay the replacement of a leader that receives nothing by 400 ms.

## Cost and limits

Followers probe every 40 ms during an election. The 1 s of a proof is unchanged. A step to over about 800 ms can still let one proof expire: the last one lasts 1 s, a follower notices the
silence after 100 ms, and its next probe takes a round trip. Covering that would take frequent probes on every cluster at all times.

## Tests

`nodes_stay_ready_when_the_round_trip_rises_to_660_ms`, now with steps of 300 to 800 ms and no change of the term, and `follower_that_reaches_a_majority_stops_within_a_second_of_the_last_heartbeat`, in `consensus`.
