# One caller without a token uses up the outcomes of all such callers (K16, open)

docs/limits.md said so, and an independent model tester of overload reproduced it: after 61,000 calls in new sessions, a visitor from another address got `overloaded`.

The outcome table counts bytes by subject, and all callers without a token are one subject. Neither a record nor an outcome holds the caller's address group.

I worked through a fix on the leader alone, and did not build it. It would keep the last quarter of the share for address groups that have added little. But a session's
outcome grows and is freed while records are applied, so the leader cannot tell whose bytes remain. Charging only new sessions lets a caller open small ones and then grow them sixfold. Charging every call
throttles all visitors' existing sessions. Each new leader would also forget the counts.

A real fix stores the address group with each record and outcome, but outside the outcome's key, because a retry may come from another address. That changes the stored format. It would still refuse the sixteenth
of the visitors that share the caller's group.

The other half of K16, that over 200,000 subjects can fill the table, needs each of them to hold its whole share. An ordinary session counts for 192 bytes.

`size_limits::a_caller_without_a_token_leaves_outcome_storage_to_other_addresses` is expected to fail. It uses the budget of large outcomes, which has the same cause and fills in four calls.
