# Followers on long links are never ready (NC5)

**Found by** an independent model tester of the core, from a lead of an earlier review.

## How it showed

With round trips of 700 ms between peers, followers reported "waiting for a leader" under a stable leader. At 450 ms their readiness flapped.

## Cause

A node serves for 1 s after the last moment at which it can prove a majority. A follower got that proof from the leader, and it was two
round trips old on arrival: one for the leader's round, half for the heartbeat, and half for the bound between the two clocks.

## Fix

A longer timeout would weaken P5. Instead, from a round trip of 250 ms, a follower also proves the majority itself. It probes every 40 ms,
and takes the time of the latest probes that a majority of the voters has answered in its term. That proof is one round trip old. It counts
only when a heartbeat with a proof arrives, so a follower without a leader still stops.

## Cost

Six times as many probes on such links. Nothing changes on shorter ones. Above about 940 ms the proof still [expired between two probes](long-links-fail-calls.md).

## Test

`consensus::followers_stay_ready_on_long_links_and_stop_within_a_second_of_a_partition`

## A regression (UL4)

An independent model tester of the clients delayed only the link between the leader and one follower, by up to 8 s. The follower stayed ready and its pages live, because the other follower answered
its probes, and a heartbeat of any age let those count. They now count only if the heartbeat's own proof is under 2 s old, which is two round trips of the longest supported link. Test:
`consensus::follower_is_not_ready_while_the_leaders_heartbeats_fall_seconds_behind`.
