# A checkpoint comes from a distant replica, or twice

**Found by** an independent model tester of the replication. These are two bugs of the catch-up.

| How it showed | Cause | Fix | Test, in `consensus` |
|---|---|---|---|
| A voter that the majority needed fetched from a replica behind a slow link, and writes stopped for 65 s. | Any peer preceded the leader, to spare its disk and link. | Near peers precede clearly more distant ones. Among them, a voter tries followers, the leader, and then replicas. | `voter_that_the_majority_needs_fetches_from_the_near_leader` |
| A readmitted node installed a checkpoint, found the log after it compacted, and fetched another. | The log was kept only for members with an id, and a sealed node fetches before it has one. | It is kept, within the same 3 GiB, for every member with data of this epoch, and for one whose seal names it as the successor. | `compaction_during_the_transfer_of_a_readmitted_node_does_not_repeat_it` |

The first version of the second fix went only by the seal. It passed its test and failed on real processes, because the seal ends at the
install, half a second before the node has an id. The test now compacts throughout.

A source that answers is still never left for its low throughput.

## Cost

The leader serves a transfer if every other source is a replica or is distant.
