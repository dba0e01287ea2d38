# A stuck or damaged checkpoint stopped the node, and hung a backup (K18, K26, O14)

**Found by** an independent model tester of the operator's tools (O14). K18 and K26 were known from the journal and from the simulator, which accepted K26.

| Bug | How it showed, and its cause | Fix | Test |
|---|---|---|---|
| K18 | A node at the pin cap exited after 120 s without progress of its checkpoint, as with a stuck rename. The applier took the holder for stuck for good. | The exit is removed. The node waits, is not ready, and continues when the version is dropped. | `applying_waits_at_the_pin_cap_until_the_old_versions_are_dropped`, which now waits for an hour |
| K26 | A node exited if a received checkpoint was damaged between its check and its load. | It does what a start with a damaged checkpoint does: it takes a new id and fetches again. The simulator no longer accepts the exit. | `a_received_checkpoint_that_fails_to_load_is_fetched_again` |
| O14 | `curlew backup` never ended on a follower with a full disk. Its checkpoint waited for the log without a deadline. | After 10 s the version is dropped and the waiting backups fail. That covers a stalled disk too. | `a_backup_fails_while_its_node_cannot_write_the_log` |

Two tests asserted K18's exit, and were removed with it.

**Cost.** A version that leaks through a future bug would leave the node not ready until someone restarts it. A backup fails if one write of the log takes over 10 s.
