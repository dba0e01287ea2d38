# A fault test raced with compaction (K34)

Found in repeated runs of the whole suite: `a_node_with_a_damaged_checkpoint_and_its_whole_log_keeps_its_id` failed about once in eight.

**Cause.** The test was wrong, not the node. It needs a node with a checkpoint and its whole log. It wrote until a checkpoint was due, and a
checkpoint is due at about the log size at which compaction starts. If the checkpoint came late, the node rightly deleted its first segment.

**Fix.** The test keeps the default retention, and makes the follower write a checkpoint by starting a backup. It then writes more, so the log also
reaches past the checkpoint. The load, the damage and every assertion are unchanged.
