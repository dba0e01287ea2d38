# The correction of a slow clock expired valid tokens

**Found by** a model developer, as a [lead](../leads.md) from runs with clock steps.

**How it showed.** A single node's clock was stepped back by more than a token's lifetime, and then corrected. The next call with that token got `token_expired`.

**Cause.** A gateway checks `exp` against its system clock plus the lead that cluster time had at the last status. Until the next status, which comes every 100 ms, the corrected clock and the old lead counted the step twice.

**A fix that was undone.** The verifier also stored the difference between the system clock and the monotonic clock, and did not count its growth towards cluster time. An independent model tester of that fix suspended a standalone
gateway whose clock was 10 minutes slow, with a preloaded library that made the monotonic clock omit the pause. Tokens that expired during the pause then committed mutations, in 2 of 2 runs. Release 0.4.0 refuses them.

**Why it is open.** Until the next status, a process's clocks show the same for a correction as for a suspension, and no node checks the expiry of a mutation's token. A short refusal is the smaller harm. Limiting the extrapolation to
a fixed time has the same flaw. A complete fix would hold such a request until a fresh status arrives.

**Tests.** `test_a_token_stays_valid_when_a_slow_clock_is_corrected_by_more_than_its_lifetime` is expected to fail. `test_a_gateway_with_a_slow_clock_refuses_a_token_that_expired_during_its_suspension` failed with the fix.
