# A recovery right after a start ignores running members on slow links

**Found by** an independent model tester of forced recoveries.

**How it showed.** With round trips of 0.8 s, `recover` on a node that had just started used that node's log, although the other members ran. The new epoch had 0 of 20 acknowledged rows.

**Cause.** A connection, a handshake and a probe take three round trips, which is more than the 2 s of the survey.

**Fix.** While a member is silent, the survey also lasts until the node has run for 4 s since its start, or since a pause of 1 s or more.

**Cost.** Such a recovery takes up to 2 s longer after a start, and up to 4 s after a pause.

**Test.** `recovery_waits_for_links_to_reconnect_after_a_start_or_a_pause` in `consensus`.

The simulator's `a_silent_majority_loses_its_write` expected this very loss: its command came 0.5 s after a start, and the silence lasted 3 s. That schedule is now
`a_majority_that_is_silent_right_after_a_start_loses_nothing`. The three older scenarios give the command after 2.5 s, so that the silence still outlasts the survey.
