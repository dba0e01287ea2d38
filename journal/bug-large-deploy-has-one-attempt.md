# A deploy of over 9.8 MB had one attempt

**Found by** an independent model tester of the gateways. `curlew deploy` failed whenever its first URL was down. a382b02 has it too.

**Cause.** `HttpClient` sent no retry whose upload at 32 KiB/s would end over 5 min after the first attempt, whose outcome could have expired by then. At that size, the upload alone takes longer.

**Fix.** While no attempt may have run, it retries for the client's timeout at any size. `large_deploy_is_retried_after_an_attempt_that_did_not_run` fails without the fix.

**Open.** After an attempt that may have run, it still ends with an unknown outcome. A gateway of a382b02 ignores `Curlew-Sent-Ms`, so only this limit keeps a slow retry from committing again there.
`large_deploy_is_retried_after_a_lost_response` is expected to fail.
