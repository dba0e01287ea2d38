# A token with an issue time in the future survived revocations (V5, K14)

An independent model reviewer found V5, with `iat` in milliseconds. K14, an issuer whose clock is ahead, was a caveat in security.md.

## Cause

A revocation covers the tokens issued by `ctx.now`, and nothing compared a token's issue time with the present.

## Fix

A token is not used before its issue time, so a revocation covers every token that was used before it. A request waits for up to 3 s, and
gets `unavailable` if the time is further ahead. An issue time after `exp` is `invalid_token`. The present is the later of the process's clock and the cluster time.

| Option | Why not |
|---|---|
| Clamp the issue time to the first use | Only one connection would remember it. |
| A margin on each revocation | A login straight after a logout would get a token that never works. |
| `invalid_token` from 5 minutes ahead | Built first. In 8 of the simulator's 10 blocks of seeds, a gateway with a slow clock that had not yet heard the cluster time refused good tokens for good. Only a verdict that needs no clock may be final. |

## What remains

A token that was issued within the issuer's lead before the revocation, and not yet used, has the same claims as one that a correct issuer made just after it.
No check can tell them apart, and `a_revocation_covers_an_unused_token_from_a_fast_clock` is expected to fail. Cluster time can also trail a gateway's clock by some milliseconds.

Extending each revocation by the 3 s that a request may wait was weighed again, and rejected. Take two runs with a revocation at time T. In one, an issuer that is 2 s ahead signs at T, and the token is first used at T + 2 s.
In the other, a correct issuer signs at T + 2 s. Every process receives the same bytes at the same times, and the first token must be refused while the second must work.
Any margin only chooses which run is wrong. It would refuse, with a final error, the login after a password change, as [Entra's backdating](entra-login-after-revocation.md) did, and an issuer that is further ahead would still pass.

Margins were then built and run on a real node, and removed again:

| Margin | An unused token from an issuer that is 5 s ahead | A correct login 1.1 s after the revocation |
|---|---|---|
| None | Works | Works |
| 3 s | Works | `token_revoked`, for good |
| 6 s | `token_revoked` | `token_revoked`, for good |

A margin would break every login after a logout, with correct clocks, to cover one token from a wrong clock.

## Cost

A new token from a clock that is ahead, the command line's included, works only after that lead.

## Tests

`tokens::websocket_token_takes_effect_at_its_issue_time`, `tokens::http_token_takes_effect_at_its_issue_time` and
`a_used_token_is_revoked_even_if_the_issuers_clock_is_ahead`. The last replaces `a_caller_revokes_its_own_token_even_if_the_issuers_clock_is_ahead`, which
required tokens from 50 s and an hour ahead to be accepted, and so asserted the bug.

## Delayed reports to the leader

An independent model tester of [the floors](slow-clock-among-two-voters.md) delayed the packets from both followers to the leader by 150 ms, with correct clocks. A follower accepted a new token, the leader revoked its subject at once, and the token kept working. 0.4.0 does the same.
A delay lowers a report, so the leader's cluster time is behind a follower's by the difference of their delays. The token must be issued, used and revoked within that difference. In those runs the leadership soon moved, which ended it.

A floor does not help, because it cannot tell delayed reports from a fast rate of the node's own clocks. The leader now extends a revocation by its lag. It takes the difference between its own clock and its estimate,
within the shortest and the longest round trip to a majority of the last 700 ms.

| Option | Why not |
|---|---|
| The longest round trip alone | After one late heartbeat, the revocation would reach into the future, and refuse the next login. |
| The leader's own clock alone | A fast one would refuse logins for as long as it is ahead, and a slow one would cover nothing. |
| Correcting cluster time itself | A fast leader would run tasks early. |

The record is the `RevokeThrough` that 0.4.0 already has. On links below 1 ms nothing changes. On longer ones, a token that is issued while the revocation commits may be refused. A leader whose clock is
fast can refuse a login for up to its longest recent round trip. In its first 100 ms or so, a new leader has measured nothing.
The tests are `a_revocation_covers_a_used_token_while_the_reports_to_the_leader_are_delayed` and `a_revocation_behind_delayed_reports_covers_a_used_token_whatever_the_leaders_clock`. Both also require that a later login works.

The same tester stepped one node's clock by up to an hour in both directions, while nodes were killed, paused and restarted, once beside a node of 0.4.0. In four runs of 110 s, `ctx.now` was never ahead or over 1 s behind, and a cron task never ran twice in a second.
