# A gateway with a credential had a removed node check its tokens

An independent model tester of the core found it. The gateway's connection for token checks led to a node that was then removed and kept running. After a rotation of the secret on the members, 20 of 20 new tokens got `invalid_token`.

## Cause and fix

A node answered token checks in every state, and the gateway keeps a connection that answers. A node that does not serve now gives no result. It waits up to 2 s, in case it is only in an election, and then closes the connection.
The gateway already asks another node after 150 ms, so gateways of 0.4.0 gain the fix too. Answering `unavailable` at once was rejected, because it would fail logins in every election.

## Cost and test

While no node serves, such a gateway accepts no token that it has not cached. Members that a forced recovery left out, and that still serve as a majority of their own, still answer.

`a_token_goes_to_another_node_when_its_node_stops_serving`.
