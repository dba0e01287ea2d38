# Calls failed on round trips just below 1 s

**Found by** an independent model tester of consensus, as a lead: every query failed at 930 ms, in one run. A model developer repeated it on three nodes behind a delaying proxy, and found the second cause by reading.

## Reads failed from about 900 ms

**Cause.** A proof of a majority held for 1 s from its request. It is one round trip old on arrival, and the next arrives up to two heartbeats later. With `--election-timeout-ms 400` it therefore
lapsed from 840 ms on followers and from 920 ms on the leader, and with the defaults from about 940 ms. Each lapse refused the waiting reads, and a barrier takes one to three round trips, so none finished.
[The earlier fix](bug-long-links-not-ready.md) had left that margin.

**Fix.** On a link whose usual round trip is over 750 ms, a proof counts as later by the excess, which is at most 250 ms. It never counts as later than its arrival, so a node still stops within 1 s of the last message that it hears.
A first version lengthened the timeout itself. A follower with a far leader and a near peer would then have served for over 1 s after a partition, so it was dropped.

**Cost.** On such links, the majority behind a serving node may be 1.25 s old. Nothing changes on shorter ones.

**Test.** `followers_stay_ready_on_long_links_and_stop_within_a_second_of_a_partition` now also runs at 950 and 996 ms, and fails there without the fix.

## Followers refused mutations from about 670 ms

**Cause.** A gateway closed a link that was silent for 2 s, counted from its opening. The TCP connection, the handshake and the first status take three round trips. So a follower's gateway never reached the leader.
A plain proxy hides the first of them. With one that also delayed connections, every mutation on a follower got `unavailable` at 800 ms.

**Fix.** A link has 3.5 s for its first message. A connection and a handshake still fail after 2 s each.

**Cost.** A node that completes a handshake and then sends nothing is dialed again 1.5 s later than before.

**Test.** `links::a_link_whose_first_status_takes_three_seconds_stays_open`.

## Not run

Links of unequal length, and latency in the network itself instead of a proxy. By reading, a relayed link, which only a gateway that cannot reach the leader needs, must still open within 1 s.
