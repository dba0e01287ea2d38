# A gateway said `not_executed` of a call that had committed (K5, H8)

K5 was a narrowed promise. An independent model tester of recorded histories showed it, and found H8.

**Symptom.** The retry of a committed HTTP call got `unavailable` from a node without a majority, or `invalid_token` after a rotation, with the outcome `not_executed`.

**Cause.** Those refusals describe one attempt. Only the leader looks for the others.

**Fix.** With an `Idempotency-Key`, every refusal that precedes the leader's search has the outcome `unknown`, and keeps its code and status. The exceptions are
those that every attempt of the request gets: a bad name, key or JSON text, or its size. The Rust HTTP client reports `not_executed` again if it made the key
itself and every attempt was refused.

WebSocket replies are unchanged. Protocol 2 defines them for one attempt, and the three libraries count their attempts by them, so they already report the call's outcome.

**Cost.** A keyed call that never ran is `unknown` under overload, until a retry settles it. The Rust HTTP client of a382b02 then retries past its overload budget.
The audit now requires `unknown` of these refusals, and still requires that a call whose every attempt got 429 or 503 has no effect.

**Tests.** `server::refused_attempt_of_a_call_with_a_key_is_unknown_unless_every_attempt_is_refused` and the client's `overload_is_not_executed_only_if_the_client_made_the_key`.
