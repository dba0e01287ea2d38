# Rejoining with a wiped or rolled-back disk

## Problem

Raft assumes that a node never forgets a vote or an acknowledgement. A wiped disk forgets all of them and says so. A
restored block-device snapshot forgets some and leaves no trace, so every restart has to be treated as a possible one.

## Options

The figures are from `crates/curlew-consensus/tests/rejoin_model.rs`. Bounds are nodes, terms, log entries and faults.

| Rule | Result |
|---|---|
| Trust the disk | Violation at 3,2,1,1. |
| Keep the id and withhold only the vote | Violation at 3,2,1,1: the node forgot its term and acknowledges a deposed leader. |
| Wait until its term and log are as new as those of a majority of peers | Violation at 5,2,1,1. |
| Stay silent until a leader, confirmed by a heartbeat from a majority without the node, has caught it up | No violation at 3,2,2,1. **Violation at 5,2,1,1.** |
| Stay silent until an entry appended after the boot has committed without the node (the fence) | No violation at 3,3,3,2 (1,957,273 states), 3,4,3,1 (3,421,703) and 5,2,2,2 (1,589,970). 5,3,2,1 did not finish in 100 s. |
| Take a new id, and replace the old one by joint consensus | No violation at 3,3,4,1 (2,602,159 states) and 5,2,2,1 (602,960). 5,2,3,1 did not finish in 100 s. |

The heartbeat rule was the starting design. It fails like this, with nodes L, A, B, C and X:

1. C campaigns in term 2. X votes for it, and is rolled back.
2. A and B confirm L in term 1. X catches up, and acknowledges L again.
3. A gets C's delayed request and votes. C leads with C, X and A, while L commits with L, B and X.

X casts no second vote here, so no limit on its later votes helps. With three nodes the candidate is always among those
who must confirm, which hides the flaw. I found it by reasoning about which terms X could have voted in, and the model
then produced the same trace.

Three repairs were considered. Votes could carry each voter's knowledge of the others' boots, but boots have no order
once the disk goes back. X could wait until all campaigns have expired, which makes safety depend on clocks. A new id
at every restart is safe, but a leader's death during the swap leaves a vote missing that an ordinary restart would
have kept. The fence needs none of that: in step 3, A holds an entry that C cannot have, and Raft's own log comparison
refuses the vote. It costs one empty entry per restart.

**Chosen:** the fence for every restart, and a new id whenever a loss is detected.

## Details that mattered

- A peer keeps the sync count of a node's earlier boots apart from that of its running boot. With one maximum, a
  rolled-back node erases the evidence by syncing. For the same reason, a node stores the fact that it failed the check.
- A peer accepts messages only from the boot that answered its latest probe. So once it has told a restarted node what
  it remembers, no message of the earlier boot can change that.
- The fallback timer runs only while the node reaches a majority. Otherwise a node that starts in a partition would
  leave quarantine before any peer could expose it.
- `init` and forced recovery are one mechanism: a sole voter that the others join. Giving every participant its id in
  the first entry was rejected, because a crash of a majority before they stored their ids would leave no quorum.

## What the tests found

Random schedules run the production code on `MemoryDisk`. After the fixes below, seeds 0 to 2,999 of each of the three
schedules pass. 23 of the 9,000 runs ended early, because a node that was rolled back in place took part without a
leader's confirmation, for which the fault model promises nothing.

- **Bug (liveness), seed 1485 of the forced-recovery schedule at that commit.** An empty node remembered a history whose
  founder was then wiped. It waited to join that one, while the next recovery waited for it. An empty node now forgets
  a history that no node with data reports. Test: `history_whose_founder_is_lost_does_not_block_the_next_recovery`.
- **Bug (liveness), seed 2399 of the same schedule.** A learner was admitted to a history, got none of its entries, and
  restarted after the founder was lost. It waited forever for a configuration newer than the one that had admitted it.
  It now gives up that id when it sees another history's leader. Test: `learner_of_a_lost_history_returns_to_the_live_one`.
- **Bug (safety), found by reading while fixing that one.** A rejoining node kept a fully committed log if its last index
  and term did not exceed those at the fork. But a lost recovery commits its founder's uncommitted tail, which a rival
  history need not contain. A log from another history is now kept only if it ends in the fork's own term. The same test
  checks that a lost history's learner discards its state. `entries_that_only_a_lost_recovery_committed_are_not_kept_in_the_next`, added later, builds the divergent tail.
- No schedule found a safety violation. To learn whether that meant anything, I planted 14 bugs. The suite caught 9. It
  missed a vote during catch-up, a read answered from an already confirmed round, unaided recovery from disks known to be
  old, a leader that keeps an acknowledgement of a log that went backwards, and an entry counted as durable after it was
  replaced and restored. Each now has a named test that fails with the bug planted. Only 6 of the 14 failed a random
  schedule at the default number of seeds, so the named tests carry most of the weight.
- Found by reading, before any test: a copy of a directory started under another name shows the original's id. Peers
  would have sent the original's messages to it, and taken its boot for a rollback of the original.
