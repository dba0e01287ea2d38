# Presence reports stalled a gateway's mutations

An independent model tester of access and integrations found it. After a change of leader, the mutations of a gateway with a gateway credential and 15,000 ES384 tokens waited for 27 s.

## Cause

A shard sent up to 40,000 subjects a second, and the node verifies each token on the thread that reads the link. Calls waited behind the whole list.

## Fix

A shard has one report on its link at a time, with at most 64 tokens if the node verifies them. Credits of size 0 follow each report, and every node returns credits in order, so this also works with a node of 0.4.0 and through a relay.
Verifying on other threads was rejected: it would need a queue and its own flow control, and would let one gateway use more cores.

A slow list could then outlast the 30 s in which a new leader expects it, and connected subjects would go offline. So a report says for how long its shard has had a backlog, in an optional field, and the leader adds the longest backlog to
every grace period, up to 10 minutes.

## Cost and tests

A list takes one round trip for each 512 subjects, or for each 64 with a gateway credential. `onOffline` is late by as long as a list takes.

`a_call_commits_within_3_s_while_the_node_verifies_a_long_presence_list`, `a_node_that_verifies_tokens_gets_few_at_a_time` and `a_list_that_is_still_arriving_extends_the_grace_period_by_up_to_ten_minutes`.

An independent model tester of the fix found that [one subject could keep the backlog growing](token-refreshes-stopped-presence.md).
