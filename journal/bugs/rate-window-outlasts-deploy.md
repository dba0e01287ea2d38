# Shortening `windowMs` locked callers out for up to a day

**Found by** an independent model tester who followed an application through its deploys, on 0.4.0. After a change from 1,000 calls a day to 5 a second, the sixth call got `retryAfterMs: 86390155`.

**Cause.** A window stores its end, and the new count applied until that end.

**Fix.** A window has ended if its end is further ahead than the current `windowMs`. No window of the current limit can be, because a call's time is never before a record that it sees. Storing each window's length would have changed a format.

**Cost.** An old window with less than the new `windowMs` left keeps its count until it ends.

**Test.** `a_deploy_that_shortens_a_rate_limits_window_ends_the_longer_one`.
