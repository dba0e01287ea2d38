# Open connections outlived a removed key (K15, in part)

It was a caveat in security.md.

**Symptom.** After a leaked secret or login key was removed, connections with its tokens went on until those expired, at a time that the forger chose.

**Cause.** A token was verified once, and the connection remembered no key.

**Fix.** An identity holds a fingerprint of the key that verified it. When the verifier's generation changes, each shard closes the connections whose key is gone, and a
followed log ends at its next page. The code is `token_expired`, after which a client fetches another token. Keeping the tokens to verify them again would have doubled a connection's
memory, and closing all connections would have made each routine rotation a reconnection storm.

**Cost.** 16 bytes for each connection. A login service that publishes an empty key set closes its users' connections.

**Tests.** `tokens::connection_closes_once_its_secret_is_no_longer_accepted` and `a_removed_key_closes_only_its_own_connections`.

## Gateways with a gateway credential

Such a gateway has no keys, so the first fix left its listeners connected. A node now returns the key's fingerprint with each identity. For each fingerprint the gateway keeps
the verified token that expires last, and has a node verify it again every second. `invalid_token` means that the key is gone, and the same code then closes its connections.
Any other error changes nothing. A list of keys in each node's status was rejected: nodes fetch the login service's keys at different times, so a missing key proves no removal.

**Cost.** One verification a second for each key in use. The link format changes. A listener stays for up to about a second after the removal, and for as long as no node answers.
**Test.** `a_removed_key_closes_its_connections_to_a_gateway_with_a_gateway_credential`, which was expected to fail before.
