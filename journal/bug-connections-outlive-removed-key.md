# Open connections outlived a removed key (K15, in part)

It was a caveat in security.md.

**Symptom.** After a leaked secret or login key was removed, connections with its tokens went on until those expired, at a time that the forger chose.

**Cause.** A token was verified once, and the connection remembered no key.

**Fix.** An identity holds a fingerprint of the key that verified it. When the verifier's generation changes, each shard closes the connections whose key is gone, and a
followed log ends at its next page. The code is `token_expired`, after which a client fetches another token. Keeping the tokens to verify them again would have doubled a connection's
memory, and closing all connections would have made each routine rotation a reconnection storm.

**Cost.** 16 bytes for each connection. A login service that publishes an empty key set closes its users' connections.

**Tests.** `tokens::connection_closes_once_its_secret_is_no_longer_accepted` and `a_removed_key_closes_only_its_own_connections`.

**Open.** A gateway with a gateway credential has no keys, and nodes do not tell it of a removal. Its calls and joins are refused at once, but its listeners stay. That needs a new link message, and was not tried.
