# A second revocation let a revoked token read a later call's result

**Found by** an independent model tester of access rules, on 0.4.0. A token was revoked, a new token committed a keyed call, and the subject was revoked again. The first token then got that call's stored result.

**Cause.** A token may read the outcomes from before its revocation, because its own call may have revoked it. The state kept only a subject's last revocation, so the second hid the first.

**Fix.** At cluster version 2, a subject's entry keeps up to four earlier revocations. Beyond that, the oldest two merge into the earlier record and the later time, which refuses more tokens and never fewer.
An entry of version 1 says only that an earlier revocation existed, so all tokens that its last one covers are refused.
Storing the revocation time with each outcome was rejected: every call would pay for it.

**Cost.** Up to about 60 bytes more for a subject that is revoked repeatedly, which the size limit counts but never refuses. A retry gets `token_revoked` with the outcome `unknown` in place of its stored outcome
if five revocations have followed the call, or, before the upgrade is finalized, if its subject has been revoked twice.

**Tests.** `a_revoked_token_never_reads_the_stored_result_of_a_later_call`, and `later_revocations_hide_no_revocation_that_precedes_a_record` at both versions.
