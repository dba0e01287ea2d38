# A session's backlog pauses on an idle leader

**Found by** the simulator: seed 45675 at `c5b35f0`, one of 100,000. A session built a backlog during an outage, and still had calls pending 60 s after the last fault.
It committed about three a second throughout. The trace shows no lost call and no wrong answer.

**Cause.** The seed lets the leader park 8 mutations behind their predecessors, and treats every call as slow. A real leader parks 131,072, or 64 MiB.

1. The session sends its whole backlog. The queue's fair order mixes its procedures, so later calls fill the parked table and earlier ones get `overloaded`.
2. Each refusal names a delay of 250 ms to 2 s, and the client keeps the longest for the procedure.
3. During that backoff, only a call of the same procedure that ends with a stored outcome lets a held one go. Without one, the first held call stops the session.
4. The parked calls cannot run without it, and keep their entries for 2 s. The next round commits about five calls.

The lease for internal records has no part in this. In a temporary build without the table's count limit from second 10 on, the seed's requests ended at 22 s, and it passed.

**Still open.** The check is right, and is unchanged. Neither candidate was built, for lack of time to test it under overload:

| Candidate | Risk |
|---|---|
| A full table evicts the session's last parked call for an earlier one. | The queue's own limit still leaves gaps, and the client still waits out each backoff. |
| The client resends its first held mutation whenever its predecessor ends. | It weakens the backoff under a real overload, in three clients. |

**Test.** `a_session_backlog_over_the_queue_limit_commits_without_a_pause` in `curlew-sim` is expected to fail. It passes with a large limit.

**Fixed later** by [the table of calls](../table-of-calls.md#the-delays).
