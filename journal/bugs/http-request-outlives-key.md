# An HTTP request ran with a token whose key had been removed (TG2)

**Found by** an independent model tester of the gateway.

**How it showed.** A request whose body trickled in through a rotation of the secret committed a mutation, and read the log, as an admin.

**Cause.** The token was verified only when the head arrived, and a body may take many minutes.

**Fix.** Calls and admin requests verify it again after the body, which also covers its expiry. No other route reads a body.

**Cost.** One more lookup in the cache of tokens for each request. An upload that outlasts its token is refused.

**Test.** `tokens::http_request_is_refused_if_its_key_is_removed_while_its_body_arrives`.
