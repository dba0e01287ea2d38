# The leader's fast clock stopped every write through gateways with a credential

An independent model tester of the core found it. With the leader's clock an hour ahead, 37 of 37 mutations with new tokens got `token_expired`, while every other clock and cluster time were right.

## Cause and fix

A node verifies each token of such a gateway again, and did so by the later of its own clock and cluster time. A client can leave a gateway whose clock is fast, but no gateway can leave the leader.
A node now checks a delegated token by cluster time alone, once it knows that. This covers calls, joins, watches, access checks, presence reports and the gateway's own token checks. The gateway still applies its own clock.

## Cost and test

While cluster time is behind, the thief of a credential can use an expired token for that long, even on a node whose clock is right.

`node_with_a_fast_clock_accepts_a_delegated_token_until_it_expires_by_cluster_time`.
