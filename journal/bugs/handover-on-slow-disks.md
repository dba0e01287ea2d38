# A handover failed or stopped the service on slow disks

**Found by** a model developer who [delayed every sync](../final-audit.md#the-proof-of-a-majority) of five nodes.

## How it showed

With syncs of 200 ms, `curlew leader transfer` timed out, and writes paused during each attempt. From 300 ms, every node stopped serving during the change.

## Causes and fixes

| Cause | Fix |
|---|---|
| The leader gave up after 200 ms, with nothing allowed for the successor's sync of the last entry. | It adds two of the voters' recent write latencies, and at most 2 s. |
| No node got a proof of a majority for three syncs in a row: the successor's vote, the voters' votes, and the first entry. | The successor asks for votes while it syncs its own, and counts them only afterwards. So it never leads a term that it could forget. |
| A new leader waited for its first commit, because its commit index might lack acknowledged entries. | It need not if all inherited entries are known to have committed. The old leader waits for that, and passes on its commit index. This also covers a large first record. |
| A voter whose disk was faster than the others' campaigned while they synced. | The request for votes carries the allowance, which lengthens every voter's timer in that term. |

The last cause showed only in the new test's runs with unequal disks. A first fix ignored pre-votes while a node's own vote was not durable. It failed when the successor was the slowest, and was removed.

A proof still expires 1 s after its request, and only a leader that a majority answers gives one.

## Cost

Three optional fields. Beside 0.4.0, a handover takes the syncs that it did. If a successor dies during a handover on slow disks, the next election starts up to 2 s later.
When a leader fails instead of handing over, an election still takes three syncs, and nodes stop serving if that exceeds 1 s. No leader exists meanwhile whose commit index they could rely on.
`followers_stay_ready_when_the_leader_dies_and_syncs_take_500_ms` is expected to fail.

An independent model tester of the fix ran transfers on three and five real nodes, once beside a node of 0.4.0, with round trips of up to 900 ms and syncs of up to 400 ms. During them the leader or its successor
was killed, paused or cut off, or all nodes lost their unsynced writes. No acknowledged write was lost, no read was stale, and no call that began over 1 s into a cut was answered.

## Tests

`transfer_succeeds_and_nodes_stay_ready_when_syncs_take_500_ms`, now with 45 combinations of disks, `nodes_stay_ready_when_a_stopping_leader_hands_over_on_slow_disks`,
`nodes_stay_ready_while_a_successors_first_entry_is_in_transit` and
`successor_does_not_lead_before_its_own_vote_is_durable`, all in `consensus`.
