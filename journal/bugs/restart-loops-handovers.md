# A follower's restart makes the leader depose itself repeatedly

**Found by** an independent model tester of the core.

## How it showed

The leader's link had 4 to 8 Mbit/s, at 30% load. A follower returned after 30 s, and its catch-up filled the link. No write committed for up
to 26 s. In each of 8 to 19 terms the leader handed over, its successor lost, and the old leader won again.

## Cause and fix

| Cause | Fix |
|---|---|
| The successor's estimate counted the restarted node in its quorum, although that node does not vote until it has caught up. | A follower counts only the voters that report that they vote. |
| A slow leader made its successor campaign without the end of the log, even if the successor needed that leader's vote. | It does so only if the other voters are a quorum. Otherwise it waits for the log, or aborts the handover. |
| The count of recent handovers went only to the successor, so the old leader started again from 0. | A leader that wins again without having heard another keeps the count, and waits 5 s, 80 s and 10 min. |

The first version left the restarted node out of the leader's own estimate too. That node's first estimate arrives up to 250 ms before its
next report, so the leader seemed slow beside it and handed over. An existing test of removals showed that.

## Cost

A slow leader stays until the restarted voter has caught up, if no quorum exists without both.

## Tests

`consensus::slow_leader_does_not_hand_over_to_a_quorum_with_a_voter_that_is_catching_up` and
`slow_leader_whose_successors_lose_their_elections_backs_off`, which counted 41 terms in a minute before the fix.
