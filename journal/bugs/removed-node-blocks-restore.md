# A removed node that still runs blocks a restore

**Found by** an independent model tester of the operator's tools. a382b02 has it too.

## How it showed

Two nodes were replaced, and the first of them kept running. The members were then emptied for a restore, which retried until its timeout with "no reachable member holds a readable log
or checkpoint". No message named the removed node.

## Cause

The removed node reported its last membership, which the empty nodes adopted. `is_cluster_gone` counted it as a holder of the cluster's data, so they kept waiting to join.

## Fix

`is_cluster_gone` ignores a node that the newest known membership lists as removed, and that has given up its id. Such a node can neither admit another node nor supply a recovery.

## Cost

None is known. A node that never learned of its removal reports itself as a member, and blocks a restore as any member with data does.

## Test

`consensus::restore_ignores_a_removed_node_that_still_runs`
