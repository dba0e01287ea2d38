# A client that was offline through a rotation of the secret closed permanently (VL4)

**Found by** an independent model tester of the clients.

**How it showed.** Clients with a token provider queued a mutation offline, while the operator rotated the secret as documented. 26 of 40 closed with `invalid_token` when the network returned.

**Cause.** All three clients asked the provider only after `token_expired`. A token whose key has been removed gets `invalid_token`, expired or not.

**Fix.** After `invalid_token`, a client with a provider fetches one new token. It closes if no token is accepted between two such refusals, or if the token has no readable subject, since the next one might
then bind queued mutations to another user.

**Options not taken.** Checking the expiry before the signature would help clients of a382b02 too, but not after an urgent rotation, whose tokens have not expired. Allowing another fetch after any
failed connection would keep a misconfigured client open forever while one of its URLs is down.

**Cost.** A provider that signs with the wrong key is reported one connection later.

**Tests.** In `test/conformance/connection.test.ts`, for every client and codec: "a token whose key was removed during an outage is replaced, each time" and "a second invalid token in a row closes the client".
