# Calls failed on round trips just below 1 s

**Found by** an independent model tester of consensus, as a lead: every query failed at 930 ms, in one run. A model developer repeated it on three nodes behind a delaying proxy, and found the second cause by reading.

## Reads failed from about 940 ms

**Cause.** A proof of a majority held for 1 s from its request. It is one round trip old on arrival, and the next arrives up to two heartbeats later. With `--election-timeout-ms 400` it therefore
lapsed from 840 ms on followers and from 920 ms on the leader, and with the defaults from about 940 ms. Each lapse refused the waiting reads, and a barrier takes one to three round trips, so none finished.
[The earlier fix](long-links-not-ready.md) had left that margin.

**A fix that was undone.** On a link whose usual round trip was over 750 ms, a proof counted as later by the excess, up to 250 ms (301fa83). Nodes then stayed ready at 996 ms.
But a node that lost only its outgoing messages served for up to 1.25 s, and P5 was reworded to allow that. P5 is released, and a382b02 did not serve on such links either, so the fix was
reverted and P5 says 1 s again. An earlier version, which lengthened the timeout itself, broke P5 for a follower with a far leader and a near peer.

**Fix.** A node learns that its messages are lost one round trip and one request interval after the loss begins. To stop within 1 s of that, and never otherwise, it needs an interval below 1 s less
the round trip. The interval of heartbeats, and of a follower's probes, is now at most a third of that remainder, and at least 1 ms. The round trip is the shortest recent one to a majority, so a brief queue changes nothing.
From 999 ms no interval would help, and the usual one returns. So the extra traffic cannot drive a congested link further.

A follower also counts its probes when their answers arrive, and not only at the next heartbeat. It does so whenever the leader's proof is 500 ms old on arrival, which covers a follower near a distant leader.

**A second fault.** With the shorter interval, `node_on_long_links_stops_within_a_second_of_losing_its_outgoing_messages` failed: a node noticed the expiry only at its next tick. It had passed because 1 s is a
multiple of 20 ms. A node now sets a timer for the expiry itself.

**Cost.** With the default timers, nothing below 880 ms. At 970 ms there are 100 heartbeats and probes a second for each peer, and at 997 ms 1,000. A real link's jitter must still fit into the remainder.

**Tests.** `nodes_stay_ready_on_round_trips_just_below_a_second`, `nodes_stay_ready_on_long_links_with_a_long_election_timeout` and `follower_near_a_leader_that_is_far_from_a_majority_stays_ready`.
The test of lost outgoing messages fails with the undone fix.

## Followers refused mutations from about 670 ms

**Cause.** A gateway closed a link that was silent for 2 s, counted from its opening. The TCP connection, the handshake and the first status take three round trips. So a follower's gateway never reached the leader.
A plain proxy hides the first of them. With one that also delayed connections, every mutation on a follower got `unavailable` at 800 ms.

**Fix.** A link has 3.5 s for its first message. A connection and a handshake still fail after 2 s each.

**Cost.** A node that completes a handshake and then sends nothing is dialed again 1.5 s later than before.

**Test.** `links::a_link_whose_first_status_takes_three_seconds_stays_open`.

## Not run

Links of unequal length on real nodes. With packets delayed by 485 ms each way, three real nodes were ready at every poll of 8 s, once [the sudden rise](sudden-round-trip.md) was 18 s past. By reading, a relayed link, which only a gateway that cannot reach the leader needs, must still open within 1 s.
