# An idle leader that loses large incoming packets stalls large writes

**Found by** an independent model tester of the core, once, as a stall of 27 s. A model developer repeated it on three real nodes with round trips of 100 ms, by dropping the leader's incoming packets of over 1,400 bytes.

## How it showed

Calls of 4 KB through a follower stalled for 24 s in one run, and for all 35 s of another. With small calls, the leadership moved and the longest stall was 1.5 s.

## Cause

Padded pings would have shown the fault, but nodes sent them only while the log grew. No large call reached the leader, so it did not. Heartbeats and their answers are small, and arrive.

## Fix

An idle voter sends one padded ping a second to every other. While a padded ping is unanswered for 500 ms past the path's distance, it pings as under load, and the usual comparison moves the leadership.
Followers do so too, so that a leader does not prefer a successor with the same fault. Pinging always was rejected, since scheduling noise could then move the leadership of a healthy idle cluster.

On three real nodes, the longest stall fell from 37 s and 12 s to between 1.7 and 5.1 s in three runs. An idle cluster pays 3 KB a second in each direction between two voters. Release 0.4.0 answers these pings.

Tests: `idle_leader_that_loses_large_incoming_packets_hands_over` and `idle_leader_stays_while_a_follower_or_every_node_loses_large_packets`.

The extra messages changed the seeded schedule of `old_disk_loses_no_entry_whose_stalled_holder_does_not_know_of_its_commit`, which failed. It read a follower's applied index at the moment of the leader's commit, before the
follower could know of it. Without the pings, 14 of 200 seeds failed the same way, and each had applied the entry 20 ms later. The test now allows those 20 ms.

The simulator's `a_zone_whose_entries_do_not_arrive_elsewhere_stops_leading_after_one_handover` required two terms for a large record. The other zone's pings now move the leadership there in one, after 2.4 s.
That case now allows one term and a stall of 12 s in place of 31 s. A new case blocks only one direction, and keeps the old bounds.
