# With two voters and one slow clock, cluster time stood still and then jumped

**Found by** an independent model tester who recorded runs under faults, on 0.4.0. The manual admitted the delay and the expired tokens.

## How it showed

One of three voters had a slow clock, which had no effect until another voter stopped. Then:

- A task with a delay of 3 s had not run after 25 s.
- A timeout of 20 s fired after 0.2 s, when the third voter returned.
- The slow node's gateway committed a mutation under an expired token.
- A revocation got a time before the issue time of a token that was in use, and missed it.
- An archive dated a whole period's writes alike, and added a base after each write.

## Cause

The estimate was the [lower median of the last second's reports](../cluster-time.md), with no memory. So it fell to the slow clock, although every node had just seen that clock outvoted.

## Fix

The estimate that 0.4.0 replaced had a memory too, and ran tasks early: each node continued its own estimate and took a peer's higher one, so one node's fast rate spread.
This one keeps the lower median, and corrects its inputs. Under one wrong clock, any lower median of wall clocks is a lower bound of the true time, whatever the delays.
Each node continues the highest on its monotonic clock, as its floor. With two voters, the estimate is the lower of the two nodes' `max(wall clock, floor)`.

| Fault | Why the estimate stays right |
|---|---|
| A wall clock is slow, steps back or stops | Its node's floor replaces it. |
| Both clocks of a node run fast | The other node's value is lower. Floors rise only from wall clocks, so they cannot raise each other. |
| Reports are delayed | The estimate is low only meanwhile. A floor falls only after 10 s of agreement. |
| All clocks are set back | The faster wall clock bounds the estimate. |
| The slow node restarts | For its first second, it takes a peer's estimate as its floor, and the peer assumes the same. That estimate has run on one monotonic clock during the outage, so it counts only if the wall clock is further behind than a drift of 10% explains. |
| Both restart | A clock that is behind the last record is the wrong one, and its node follows the other. |

Rejected, by argument:

- **Storing each clock's offset.** It is wrong in the usual case, where the clock was reset or corrected while the node was down. A corrected clock plus its old offset is a fast clock.
- **Bounding the rate of the catch-up.** New tokens would be refused for many times the error.
- **Checking `exp` against the latest clock.** One fast clock would then refuse every token on every node.

## Cost

A member's report has one more optional field, which 0.4.0 ignores. If both voters restart, one clock is behind the last record and the other is fast, the time follows the fast one. That takes two wrong clocks, and 0.4.0 stood still there.

## What remains

Both voters restart at once after 30 s, and one clock is 20 s slow. The nodes have the same disks and reports as after an outage of 10 s with one clock 20 s fast, so no rule is right in both runs.
Likewise, a node whose monotonic clock is slow too looks exactly like a correct node beside a fast one. The estimate takes the slower reading, and the effects above are then bounded by that error.
`after_a_restart_of_all_voters_a_clock_that_is_slow_by_less_than_the_outage_does_not_count` is expected to fail.

## Tests

`cluster_clock::tests` runs three voters through each row above. In the simulator, `a_slow_clock_accepts_no_expired_token_among_two_voters` and `a_revocation_covers_a_used_token_while_one_of_two_voters_has_a_slow_clock`
were expected failures. `a_wrong_clock_among_two_voters_neither_delays_a_task_nor_advances_it` replaces a scenario that asserted the delay. The tests of `router::members` now stand for peers of 0.4.0, which report no floor.
