# A removed key kept its connections while another issuer published it

**Found by** an independent model tester of access rules, on 0.4.0. HTTP refused the token, while its WebSocket got events and committed mutations.

**Cause.** A connection remembers its key by a fingerprint, which covered only the key's material. Any issuer could vouch for it. A gateway with a credential rechecks one token for each fingerprint, which could be the other issuer's.

**Fix.** The fingerprint covers the issuer too, which fixes both.

**Cost.** None. Nodes of two releases give one key two fingerprints, and a gateway then rechecks a token of each.

**Test.** `a_removed_key_closes_its_connections_although_another_issuer_publishes_it`, on both kinds of gateway.
