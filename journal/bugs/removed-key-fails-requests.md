# Removing a key failed requests through a gateway with a credential

**Found by** an independent model tester of the clients. In rotations that did not wait for the old tokens to expire, 41 to 241 mutations of ten clients failed with a final `invalid_token`,
although their provider had a valid token. So did joins. None had run. a382b02 has it too.

**Cause.** A node verifies the token of each request of such a gateway. The gateway notices a removed key up to 1 s later, and only then closes the connection with `token_expired`.
Clients fetch a token and repeat a request only if its reply is `token_expired`.

**Fix.** The node answers `token_expired` if a forwarded token fails verification, as a gateway with the secret does. That also covers released clients. A forged token of a stolen credential gets the same code, and is refused as before.

**Test.** `a_stolen_gateway_credential_claims_no_identity_whose_token_it_lacks` now expects that code for a token whose key the node lacks, and fails without the fix. The finder's script passes.
