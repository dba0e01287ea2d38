# A keyed call was reported as `not_executed`, and then committed

**Found by** an independent model tester, whose checker compared a record of clients' requests with the log. It happened unprompted in 6 of 14 runs under faults.

## How it showed

A gateway's packets were dropped for a moment, and an HTTP call with an idempotency key timed out. Its retry on another node got `rate_limited`, `access_denied` or `paused`
with the outcome `not_executed`. The cause of the refusal ended, TCP delivered the first attempt, and it committed.

## Cause

The leader took a refusal for final if its own table had no other attempt. An attempt in a gateway, a socket buffer or the network is not in that table.
[An earlier fix](keyed-call-not-executed.md) had made only the gateway's own refusals `unknown`.

## Fix

| Option | Verdict |
|---|---|
| Commit a marker that refuses the key's attempts with an earlier `sent_ms` | Unsound. The gateway sets that time, so an attempt that is delayed before its gateway looks newer than the marker, exactly like a corrected request. Refused callers could also add records. |
| Store the refusal as the key's outcome | Sound, but a call could no longer be repeated under its key after a pause or with a new token, and refused callers could fill the outcome table. |
| Hold each refusal until older attempts have expired | That takes minutes. |
| **Say `unknown`, unless the caller states that this is the only attempt** | Chosen. Only the caller knows that. |

The gateway's core now gives every refusal of a keyed call the outcome `unknown`, apart from `idempotency_key_reused`. The code and the status stay.
With `Curlew-Only-Attempt: true` it stays `not_executed`. `HttpClient`, `curlew deploy` and the console send that header while no earlier attempt may run.
The rule moved from the HTTP routes into the core, which the simulator runs. Before, the simulator only checked each attempt by itself, and so could not see this bug.

Sessions needed no change: their clients count the attempts that may run, and the protocol says that a refusal covers one attempt. An endpoint's request has no key, and is its own only attempt.

**Cost.** A caller that sends a key without the new header gets `unknown` where it got `not_executed`. No format changes.

## Tests

`an_attempt_that_is_delayed_past_its_refused_retry_may_commit` holds the first request in the simulated network. The simulator's HTTP clients now take `not_executed` on a retry to cover every attempt,
in the random runs too, and the planted bug `refuse-retry-for-all-attempts` restores the old rule. `a_paused_procedure_is_refused_and_a_retry_gets_its_stored_outcome` shows both outcomes on real processes.
Existing tests of the leader's refusals now send the header, and keep their assertions. The audit expects `unknown` for a keyed `access_denied`.

## The console showed `not_executed` for a committed mutation

**Found by** an independent model tester of the fix, which had caused it.

**How it showed.** A TCP balancer closed the console's connection after the commit, and two of three nodes died. Chromium resent the POST by itself, as it does on a reused connection,
and again with `Curlew-Only-Attempt: true`. The third node answered `unavailable` and `not_executed`, so the console forgot the key. Release 0.4.0 showed `unknown`.

**Cause.** The header also applied to refusals for which nobody had looked for the key's outcome.

**Fix.** With a key, those refusals are `unknown` again, whatever the header says. It still applies to the leader's refusals, which follow that search. `HttpClient` counts its own attempts, so its results stay.
`refused_attempt_of_a_call_with_a_key_is_unknown_unless_every_attempt_is_refused` now also sends the header.

**Not covered.** If the first copy is delayed, and not committed, when the leader refuses the resend, the header is false and no node can tell. That was read and not run.

The same tester found that two of the audit's checks, `no_effect` and `honest_refusal`, no longer saw a keyed refusal, because they looked for `not_executed`. They now go by its status, and each has a planted violation for it.
