# One caller without a token stopped its address group

The limits page admitted it, and a model review listed it. One address could fill the stored outcomes of the callers without a token, and a sixteenth of all other addresses were then refused for up to two hours.

## Cause and fix

Past the share of all such callers, outcomes were counted only for 16 groups of addresses. From cluster version 2 on, a call's record and its outcome also hold 16 bits of a hash of its address, its *network*. When its group is full, a
network may still hold 1/256 of the share. That only admits calls that were refused before.

| Rejected option | Why |
|---|---|
| More groups | Each may take a part of the share, or one large result, so the parts would be useless or their sum unbounded. A group is also a caller of the queues, where more groups would crowd out subjects. |
| Each address as a subject | One IPv6 allocation has enough networks to shrink every subject's share to a kilobyte. So networks get nothing once that share has halved more than five times. |
| A hash of 32 bits | It would reveal an IPv4 address to anyone who reads a backup. |

The network travels in the label of the call's address group, so no message has a new layout. Queues still take a group as one caller.

## What remains

Callers behind one proxy have one address. A node cannot tell a new visitor there from a new session of the flood, so no rule can admit one and refuse the other:
`a_caller_without_a_token_leaves_outcome_storage_to_others_behind_its_proxy` is expected to fail. Hundreds of addresses together can use up the networks' parts, and the groups' rule then applies alone.

## Cost and tests

Two or three bytes for each such record and outcome, a count for each network that has outcomes, and an identity of its own for each such call on a link.

`a_caller_without_a_token_leaves_outcome_storage_to_its_own_address_group`, `one_network_stops_no_other_of_its_group_and_all_networks_stop_no_subject` and
`a_mutation_without_a_token_names_its_network_from_the_second_cluster_version_on`.

An independent model tester of the fix sent requests through a rolling upgrade from 0.4.0, its way back and its finalization, and found no wrong answer.
