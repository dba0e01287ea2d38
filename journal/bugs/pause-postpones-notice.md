# A gateway's pause postponed the notice of silent nodes

**Found by** the audit on an overloaded machine ([final-audit.md](../final-audit.md#the-final-runs)). Listeners must be told of a lost majority within 2 s, and one notice took 3.2 s.

**Cause.** A gateway tells its listeners after 1.5 s without a node, and does not count the time for which it was paused. After a pause of 1.2 s, it waited for 2.7 s in all.

**Fix.** A pause postpones the notice to 1.9 s at most, provided that 300 ms are left in which to hear a node.

A longer pause is still discounted in full. Its links may have timed out, and a new one takes three round trips. A notice before that would disconnect every listener of a healthy cluster after each long pause,
and a process that is paused for 2 s cannot meet the deadline anyway. A node that answers, and says that it has no majority, keeps its 600 ms after a pause too, because it was probably paused as well.

**Cost.** If a gateway is paused for 0.4 to 1.6 s, and its nodes stay silent until 1.9 s, its clients reconnect where they used to wait.

**Tests.** `listeners_are_told_of_silent_nodes_within_2_s_across_a_pause`, which was expected to fail before. `listeners_stay_if_their_node_is_heard_soon_after_a_pause_of_any_length` guards the other side.

## Statuses that waited through the pause

**Found by** an independent model tester of the fix, on real processes. Three nodes stopped 200 ms into a gateway's pause of 1.2 s, and the notice came 2.5 s later, three times of three.

**Cause.** The gateway read their last statuses after its pause, and counted the 1.9 s from then. In the tests, the node had fallen silent before the pause, with nothing in flight.

**Fix.** A status is dated by its cluster time, against the last one that had not waited. If it is over 250 ms old, the 1.9 s count from that date. A pause of over 1.6 s is discounted in full, as before.
Ignoring every status that follows a pause was rejected: nodes that had run throughout would get only 300 ms to be heard again.

**Cost.** A link that delivers a status over 250 ms late, and then nothing, also brings the notice forward, to no less than 300 ms after that status.

**Test.** `statuses_that_waited_through_a_pause_do_not_postpone_the_notice_of_silent_nodes`. Pauses of 0.5 to 1.8 s of a gateway, of a node and of all processes disconnected no listener of a healthy cluster.

## A pause of over 1.6 s (open)

The promise of 2 s makes no exception for pauses. If the nodes fall silent as such a pause begins, the notice comes 1.5 s after its end.

**Attempt.** The deadline of 1.9 s was kept across every pause. The notice then came in time after pauses of 1.7 and 1.9 s, but `listeners_stay_if_their_node_is_heard_soon_after_a_pause_of_any_length` failed at 1.7 s:
the gateway disconnected its listeners although its node answered 190 ms after the pause. Each long pause of a gateway could so make all of its clients reconnect, on a machine that is overloaded already. The change was undone.
It would not keep the promise either, because a process that is paused for over 2 s tells nobody.

**Test.** `listeners_are_told_of_silent_nodes_within_2_s_across_a_long_pause` is expected to fail.
