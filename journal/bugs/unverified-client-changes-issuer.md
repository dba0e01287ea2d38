# A client that changed its issuer ran its calls as the store's owner

**Found by** an independent model tester, by reading. Another model tester reproduced it with the TypeScript client. On a staff user's store, a provider gave a driver's token with an equal `sub` while the client was
offline, and later the staff user's. The driver's mutation committed as the staff user. Without a store, the client closed with `invalid_token`.

**Cause.** A token of another issuer is accepted once the cluster's subject is known, because the next `welcome` compares the two. But that subject came from the store, and no node had seen the first token.

**Fix.** Until a client [has proved to own its store](unverified-client-uses-store.md), a token of another issuer than its first closes it, as it does without a store. TypeScript and the Rust core both do this.

**Cost.** If an issuer is renamed between two tokens of such a client, it closes, and its own mutations fail as `not_executed`.

**Tests.** "another service's mutation does not run with a later token of the owner" in `saved-subject.test.ts`, and `another_services_mutation_does_not_run_with_a_later_token_of_the_owner`. The conformance drivers have no store.
