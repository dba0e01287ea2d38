# A connection closed if its token expired before the next one's issue time

**Found by** an independent model tester of the gateway, with an issuer whose clock was ahead by more than the old token had left ([the first part](issue-time-and-clocks.md)).

**Cause.** Neither token may be used in between: one would outlive its `exp`, and the other a revocation. The gateway closed the connection, and the client's reconnects got `unavailable`.

**Fix.** The connection is suspended until the issue time, as [during an upload](upload-outlasts-token.md). Its calls wait, and it then gets the events that the new token may read.
That was first rejected because the connection would look alive. Heartbeats have since learned to say `behind` for whatever a connection is owed.

**Cost.** Calls wait in the gateway for up to 5 minutes, within the existing limit on waiting bytes. A client without the feature `progress` is still closed. A new connection still gets `unavailable` until its token's issue time is within 3 s.

**Test.** `refresh_keeps_the_connection_if_the_issuers_lead_exceeds_the_old_tokens_lifetime`.
