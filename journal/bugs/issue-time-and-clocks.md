# The check of a token's issue time used the wrong clock, and stopped valid users (TG3, TG8, TG9, TE8)

**Found by** an independent model tester of the gateway. The failure of `init` came from rerunning an older reproduction.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| TG3 | With the issuer and a gateway both 60 s ahead, a used token survived its revocation. | The present was the later of the gateway's clock and the cluster time, and a revocation has the cluster time. | The present is the cluster time, once a node that serves has reported it. |
| | `init` failed on a node whose clock was an hour slow. | Without a cluster time, the node's clock made the operator's token look early. | Until then an admin's token is not delayed. |
| TG8 | With the issuer 20 s ahead, each refresh stopped a client for 20 s. | A refresh over 3 s ahead ended a connection whose old token was valid. | The new token waits for up to 5 minutes, while calls run under the old one. |
| TG9 | Commands with `--secret-file` failed on a host whose clock was 2 minutes ahead. | They dated their tokens by that clock. | The refusal names the cluster time, and the command reissues its token at that time. `listen` makes one HTTP request first to learn it. |

**Cost.** If most nodes' clocks are slow, new tokens wait for that difference. A new token also waits for the delay of the gateway's link, normally about a millisecond.
A caller that fetches a new token for each attempt, from an issuer that is over 3 s ahead, gets `unavailable` until the clock is corrected.

**The rest of TG3.** A gateway that has not yet heard from a node that serves has only its own clock, and holds the requests that it accepts. When a shard first learns
the cluster time, it now refuses with `unavailable` the connections and held calls whose tokens were issued after it. Nothing has run under them by then. Admins stay exempt, for `init` and `recover`.
`fast_gateway_clock_does_not_activate_a_token_before_the_cluster_time_is_known` shows it for a WebSocket, and `held_http_call_is_refused_if_its_token_is_ahead_of_the_first_cluster_time` for HTTP.

**What remains of TG8.** If the old token expires before the new one's issue time, neither may be used in between, and the connection closes: one would outlive its `exp`, or the other a revocation. The TypeScript client refreshes
at least 60 s early, unless a token lives under 4 minutes. `refresh_keeps_the_connection_if_the_issuers_lead_exceeds_the_old_tokens_lifetime` is expected to fail. The reproduction of TG8 has such a token,
and passes once that lives for 100 s. Suspending the connection, as for [an upload](upload-outlasts-token.md), would gain nothing: it could serve no call and no event in that time,
and would look alive to its user. It was [built later](refresh-after-expiry.md).

**Tests.** In `tokens`: `fast_gateway_clock_does_not_activate_a_token_ahead_of_the_cluster_time`,
`admin_token_from_a_later_time_is_accepted_only_until_the_cluster_time_is_known` and `old_token_serves_calls_until_the_distant_issue_time_of_the_new_one`.
`signer_with_a_fast_clock_reissues_its_tokens_at_the_cluster_time` has TG9. `a_used_token_is_revoked_even_if_the_issuers_clock_is_ahead` no longer repeats its revocation: a token that waits does so for 5 ms more, which covers the rounding of the estimate.
The minute of a self-revocation, which a request can no longer reach there, has a test in curlew-state's `revocations`. The tests' model of a cluster now reports a real time in place of a constant. The reproduction of TG3 required the early token to work at once, so its first call now retries until the issue time.

## What the fix broke (TR2, open)

An independent model tester of the fixes stopped three nodes for 10 s and restarted two, one with a clock that was 8 s slow. Both refused each new token with `unavailable`,
and the message blamed its issuer. With two voters the cluster time follows a clock that is slow by less than the last record's age (the rest of C8), and since the fix of TG3 that time alone decides about tokens.
It lasts until the clock is corrected or the third voter returns. A token that is kept works once the difference has passed.

No fix was tried. The gateway sees exactly what it sees in TG3: its own clock and the issuer's agree, and are ahead of the cluster time. Accepting the token would let it survive a revocation, which is worse.
The two voters cannot tell a slow clock from a fast one either.

`one_slow_clock_keeps_cluster_time_within_the_activation_delay_of_a_new_token`, in curlew-replica's `router::members`, is expected to fail. It tests the estimate, and runs no gateway.
[Floors](slow-clock-among-two-voters.md) later fixed all but a restart of both voters.

## TZ3: a small clock lead slowed bulk commands

An independent model tester of the last changes found that a clock 1 s ahead made an export 100 times slower. Each page had a new token, and the gateway waits for a token's
issue time. The first fix dated each token 5 s back. Another independent model tester broke it (TY1): with a clock 5 to 8 s ahead and a slow first request, no token was refused,
so the signer never learned its lead and every page waited. Bulk commands now keep one issue time for 10 minutes. Cost: revoking the signer's subject
ends a running bulk command. Test: `session_token_keeps_its_issue_time_for_an_interval`.

## UO4: a clock step during an import's check failed the import

An independent model tester of the operator's tools found it in the second fix of TZ3. The check's requests keep their issue time, so no refusal reported the new lead, and the commit's WebSocket
got a token from the future. Every WebSocket of a command now follows a probe of the cluster time. Cost: one more request for each, and up to 1 s if the first URL is frozen.
Test: `websocket_client_gets_tokens_of_the_cluster_time_without_an_earlier_refusal`. A clock that is stepped back by an hour during a command still fails it with `token_expired`, which is true.
