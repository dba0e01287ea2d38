# Forked nodes stay ready, vote and lead (H3, H6)

**Found by** an independent model tester of the record.

## How it showed

After one disk was rolled back without a trace, three nodes overwrote six committed entries, in the same term. The two intact nodes
that held those entries returned, skipped every later batch with a warning, and reported ready. Each failover switched between the two
states, and half of all later writes were lost (H3). A rolled-back node that had committed writes of its own rejoined with them, and
panicked in the applier at every start (H6).

## Cause

Raft takes entries of one index and term for the same entry, and acknowledges any append below its commit index. A forgotten vote gives
a term two leaders, so both assumptions fail. The applier noticed some forks and only logged them. It cannot notice all: a batch's id
is its term and a count, so two branches of one term have the same ids.

## Fix

`contradiction.rs` of curlew-consensus. Every position that a leader names, in an append or a heartbeat, carries the hash of the last
entry with data up to it. A follower has forked if

- it has that index and term with another hash, or another term at an index that both have committed;
- it has committed the index of its fence, or of the entry that admits its new id, both of which were appended after its start; or
- its applier skips a batch that is newer than its start and its admission. Older ones replay as they did before, so that a log with
  a skipped batch cannot stop every node.

It then gives up its id, stores that it has forked, and does not rejoin. It keeps its data, which may be the only copy of acknowledged
writes, and its status tells the operator to copy and empty the directory. A forced recovery starts from a forked log only if there is no other. A leader that hears another leader of its term steps down,
where it used to panic.

A hash chain over the whole log would be stronger, but a checkpoint would have to store it. The hash of the last entry with data is
enough, because each append is checked and batches hold their time. A node that holds no such entry since its start compares only terms.

Repairing the node automatically was rejected, because that deletes the writes which the rollback has cost the cluster.

## Cost

One XXH3 of each entry on each node, 16 bytes for each entry in memory, and about 10 bytes in each append. The stored state of a forked
node has version 2, and every other keeps version 1. The cluster runs without a forked node until an operator acts. If the forked nodes also expose the old disk, too few
voters may be left, and the cluster stops until `curlew recover`.

## Tests

In `consensus`: `intact_nodes_whose_logs_have_forked_take_no_part_until_they_are_emptied`,
`old_disk_that_committed_entries_of_its_own_does_not_rejoin_with_them`, `recovery_does_not_start_from_a_forked_log` and `skipped_batch_stops_a_node_unless_it_replays_an_old_entry`.

The reproduction of H3 restores with `cp`, which is now detected before any fork. A changed copy keeps the marker's inode through a hard link, as
a block device would, and lets the operator do what the statuses say. The two intact nodes stopped, and no later write was lost. That of H6 passes
unchanged, because its node no longer serves alone.
