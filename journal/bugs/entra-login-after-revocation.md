# A revocation refused Entra's logins of the next five minutes

**Found by** an independent model tester of outside services, on 0.4.0. A token that was issued 3 s after "sign out everywhere" got `token_revoked`.

**Cause.** Entra sets `iat` to 300 s before the time of issue. No page of Microsoft's was found that says so. Reports from 2015, 2018 and 2026 agree on it
(psignoret/aad-sso-wordpress#34, openid/AppAuth-iOS#264, keycloakify/oidc-spa#162).

**Fix.** For Entra's two issuer hosts, the verifier adds `iat_ms` with the true time. Every check, 0.4.0's too, already prefers that claim. A token still waits for that time, so a revocation covers every token that was used.

If Entra stopped backdating, the correction would delay every login by five minutes, and let tokens outlive a revocation. So a token whose `iat` is under 150 s old turns it off in that process.
Deciding for each token by its age was rejected: a revoked token would get a later issue time once it was old enough. An offset in `--login-file` was rejected, because existing set-ups would have stayed wrong.

**Cost.** `ctx.auth.claims` has one more claim. Should Entra change, a process that has seen no fresh token since its start accepts a token that was issued up to 300 s before a revocation.
Entra's national clouds and B2C are not corrected, for lack of evidence. No token of the real service was tried.

**Tests.** `only_entra_issue_times_are_corrected_and_only_until_one_is_exact`, and `an_entra_login_after_a_revocation_is_accepted`. As an expected failure, the latter presented a token a minute before its issue time, which must be refused.
It now logs in after the revocation, and also requires the earlier token to be refused, on both kinds of gateway.
