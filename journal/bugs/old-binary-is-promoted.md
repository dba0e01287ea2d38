# An old binary becomes a voter after the upgrade is finalized (open)

**Found by** an independent model tester of the operator's tools, on 0.4.0.

## How it showed

A lost member returned with the previous release and was readmitted, or a replacement came from an old image. It stored the log, was promoted, applied the
finalizing record and exited. A cluster without a spare voter then had no majority, until the new binary started on that node.

## Cause

`promote_learners` tests only the matched index, and only the applier checks the cluster version. `upgrade finalize` leaves lost members out.

## Fix

None has been tried. The leader could admit no peer whose range lacks the cluster version, or promote by the applied index. Consensus knows neither today.

## Test

`a_node_that_lacks_the_cluster_version_does_not_become_a_voter` is expected to fail.
