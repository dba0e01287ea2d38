# A majority that resumes within a round trip of a recovery is a rival (open)

**Found by** an independent model tester, on real processes. It is the cost of [dating the command as an interval](deferred-protection-lost-in-restart.md).

**How it showed.** Two of three nodes were paused with a write that the third lacked. The third was recovered and acknowledged a write. The two resumed at once, behind a delay of 350 ms, and became a rival without a new write.
The recovery's write vanished from all answers, but stayed on its disk. With a further 0.3 s before they resumed, they joined.

**Why the nodes cannot tell.** No wall clock is trusted, so a report gives only the command's age. The prober knows that the age was measured between its probe and the report's arrival, but not when.
Take a majority that has run since 0 ms, a probe sent at 1,000 ms, and a report that arrives at 1,350 ms with an age of 1,200 ms:

| Delay of the probe | Delay of the report | Time of the command | Correct verdict |
|---|---|---|---|
| 0 ms | 350 ms | -200 ms | There was no majority at the command. Join. |
| 350 ms | 0 ms | 150 ms | The majority ran during the command. Keep its writes. |

Both sides observe the same times in both cases, and further probes over the same links add nothing. Only a shorter round trip narrows the interval. A node waits 2 s for one, and then its verdict is final.

**Choice.** `may_have_outlived` counts any overlap with the interval, which keeps both histories. Using only the earliest time made a running majority give up acknowledged writes:
`late_report_does_not_date_the_command_before_the_majority_returned` shows that. Revising a final verdict once the link is faster was not tried.

**Tests.** `majority_that_resumes_within_a_round_trip_of_the_command_joins_the_recovery` in `consensus` is expected to fail. Its control is `majority_that_resumes_seconds_after_the_command_joins_over_slow_links`.
