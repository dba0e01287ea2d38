# The console's test of an expired token failed when it ran fast

**Found by** one failed CI run of "an expired token clears the page while the node is silent", in `sdk/typescript/test/cluster/console-answers.test.ts`.

**How it showed.** The sign-in form did not appear within 90 s.

**Cause.** The test minted a token for one hour, and fixed the page's clock at one hour from the present. `exp` is rounded up to a whole second. If the steps between took less than that rounding,
the clock stood before `exp` for good, and the console rightly kept the page. With the token minted at the start of a second, those steps took 502 to 900 ms, and 12 of 12 runs failed.

**Fix.** The test sets the clock two hours ahead, and 12 of 12 such runs pass. Its assertions and timeouts are unchanged. The only other browser test that sets a clock passes the console's
limit for a resend, which is not rounded.
