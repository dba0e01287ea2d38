# `--jwt-audience` accepted a token without `aud`

**Found by** an independent model tester of access rules, on 0.4.0. A token whose `azp` or `client_id` equalled the audience passed. 0.3.0 refused it, as the manual says.

**Cause.** The flags became an ordinary entry of `--login-file`, which has that fallback for Clerk and Cognito.

**Fix.** The flags' entry requires `aud`.

**Cost.** Whoever relied on the fallback moves to `--login-file`, with `"subjectPrefix": ""`.

**Test.** `the_audience_flag_requires_the_aud_claim`.
