# A sudden round trip of 600 ms interrupted the service

**Found by** a model developer who [delayed the links](../packet-loss.md#open) between all nodes. Followers lost their proof of a majority, and one audit saw elections.

## Causes and fixes

| Cause | Fix |
|---|---|
| The leader's proof is two round trips old on arrival. A follower used its own probes only once the leader had measured a long round trip, which takes over one and a half of them. | The follower goes by the age of the proof in each heartbeat. It also probes often while it has no leader, so the first answers are under way early. |
| Acknowledgements pause for a whole round trip, and the leader stepped down after 600 ms. | It waits for 1.5 s if a majority's last answers were late, or its other messages still arrive. |
| TCP sends one burst in each round trip until its window has grown. Followers campaigned between two bursts, with timers that were shorter than an election. | A follower lengthens its timers as soon as a heartbeat's own transit time rises by 125 ms. |

The first two fixes passed in the test cluster, whose links have no window. Real processes then still went through five or six terms, which showed the third cause.

| Rejected | Why |
|---|---|
| A longer timeout for every leader | It would delay the replacement of a leader that receives nothing. |
| Longer timers after any long silence, or a late proof | They would delay a failover after a healed partition, or after the leader has lost its majority. |

Three real nodes had their round trip raised to 660 ms, on a busy machine with BBR. A script polled each node's readiness.

| Build | Runs | New terms | Polls that were not ready, first 10 s | Next 8 s |
|---|---|---|---|---|
| Before | 3 | 5 or 6 | 54 to 66% | 3 to 34% |
| After | 4 | 0 | 10 to 16% | 0 to 17% |

## What remains

Nodes still stop serving for moments. A heartbeat that waits for the window is answered after two round trips, which was 1,346 ms in one run, and a proof may be only 1 s old. The later lapses were not traced.
Only heartbeats outside TCP's window would help, and those were not built. `nodes_stay_ready_when_the_round_trip_rises_and_congestion_windows_are_small` is expected to fail.

## Cost

Followers probe every 40 ms during an election. On round trips of 250 ms or more, a leader that receives nothing steps down after 1.5 s, not 600 ms. The 1 s of a proof is unchanged.

## Tests

In `consensus`: `nodes_stay_ready_when_the_round_trip_rises_to_660_ms`, now with steps of 300 to 800 ms, `sudden_round_trip_with_small_congestion_windows_causes_no_election` and
`follower_that_reaches_a_majority_stops_within_a_second_of_the_last_heartbeat`.
