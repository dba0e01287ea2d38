# The correction of a slow clock expired valid tokens

**Found by** a model developer, as a [lead](../leads.md) from runs with clock steps.

**How it showed.** A single node's clock was stepped back by more than a token's lifetime, and then corrected. The next call with that token got `token_expired`.

**Cause.** A gateway checks `exp` against its system clock plus the lead that cluster time had at the last status. Until the next status, which comes every 100 ms, the corrected clock and the old lead counted the step twice.

**Fix.** The verifier also stores the difference between the system clock and the monotonic clock. If that has since grown by 1 s or more, the growth does not count towards cluster time (`verifier.rs`). The process's own
clock still counts. The check for a gateway credential had the same sum, and uses the same function. Limiting the extrapolation to a fixed time was rejected, because a paused process with a slow clock would accept expired tokens.

**Cost.** Two more readings of a clock for each check of an expiry. A suspension of the machine that its monotonic clock omits counts as a step, so until the next status only the process's own clock covers that time.

**Test.** `test_a_token_stays_valid_when_a_slow_clock_is_corrected_by_more_than_its_lifetime`, which failed before.
