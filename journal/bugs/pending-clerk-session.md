# A pending Clerk session passed as a login

**Found by** an independent model tester of outside services, on 0.4.0. A user who still had to set up a second factor passed `access: ["member"]`.

**Cause.** Clerk signs a token for such a session, with `sts: "pending"`, and nothing read that claim. Clerk's guide to session tasks says that a pending session counts as signed out by default.

**Fix.** A token of any outside service with that claim gets `invalid_token`. A setting for required claims was rejected, because every existing set-up would have stayed open.

**Cost.** An application cannot serve a pending session, except as a caller without a token. No token of the real service was tried.

**Test.** `a_pending_clerk_session_is_refused`.
