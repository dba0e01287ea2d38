# A temporary read error deleted a manifest, and the status advised a lossy recovery (D7, D8)

**Found by** an independent model tester of durability.

**How it showed.** D7: nodes with a whole log and `EIO` on their checkpoint deleted its manifest. D8: with `EIO` on a majority, every status advised
`curlew recover --accept-data-loss`, which lost all rows, although a restart lost none.

**Cause.** Storage told an unreadable file from a corrupt one, but the start of a node dropped that.

**Fix.** Consensus gets an unreadable log or checkpoint as such. An unreadable checkpoint is not discarded. A node that cannot use its id because of a
read error says so in its reports. Every status then names it and advises a restart, and `recover` is refused while it answers.

**On the way.** A manifest that stays may belong to an interrupted install, and be ahead of the log. The log must not continue beside it, so that node
waits like one with a compacted log. The first version looked only at members, and missed the case in which no node can read a membership at all.

**Cost.** After a permanent read error on a majority, the operator stops those nodes or deletes their unreadable files before a recovery. The peer protocol changed.

**Tests.** The simulator's `an_unreadable_checkpoint_beside_a_whole_log_stays` and `a_transient_error_on_all_nodes_destroys_nothing`.
