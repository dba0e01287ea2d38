# A test of `curlew dev` took a slow-call notice for a failure

**Found by** a CI run, in which it was the only failure of 1,285 tests.

**How it showed.** `local::dev_prints_console_output_and_the_bugs_that_users_do_not_see` expected the first notice that starts with
`[write]` to be the mutation's failure. It was `a slow call ran on a worker`, and the failure was the next one.

**Cause.** The test was wrong. A call's time limit on the executor is wall time, so on a loaded machine any mutation or task can pass it,
run again on a worker and be reported. That notice is documented, and was true.

**Fix.** The test skips that one notice, by its exact text. Any other notice before the failure still fails it.
