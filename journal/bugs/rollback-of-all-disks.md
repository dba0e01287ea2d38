# After a rollback of all disks, listeners get no gap notice (K3)

**Found by** an independent model tester of the record. [An earlier fix](rollback-evidence.md) covered copied files, and left block devices.

**How it showed.** All nodes were restored from snapshots and took new writes, under the same epoch and sequence numbers. A listener that resumed from a lost record got the
events after that number, and no gap notice. A log follower and a standalone gateway's stream continued in the same way.

**Cause.** The nodes cannot tell such a rollback from a power loss. Only the cursor's holder has seen the lost records, and a cursor said nothing about them but their number.

**Fix.** Cursors name a *branch* (`curlew-types/src/branch.rs`). A leader whose last batch is from before the first leader of its own boot starts one, with a random name. That
happens at the first write after a restart of all nodes, rolled back or not, so the lost and the new records differ in it. The name is the upper half of a batch's number. The state keeps
the last record of the 64 previous branches. A cursor whose branch is unknown, or ended before its position, gets `unknown_cursor`. The same check ends a log follower and restarts a
gateway's stream. It needs no clock. It also exposes the cursors of a write that one rolled-back disk has lost, if the new leader has restarted.

Released clients shaped the text. The Rust client parses at most three numbers, so the end of a record carries its branch in place of an index, as a value that no index reaches. WebSocket
clients compose an item's cursor themselves, so `welcome` and `heartbeat` have a new field, which the three libraries and the console append.

**Rejected.**

| Design | Why not |
|---|---|
| A new epoch at each restart of all nodes | Released clients then end every sent mutation as `unknown`, also at each restart of a single node. |
| Sequence numbers that jump with the clock | The log promises consecutive ones. |
| The branch in the upper bits of an item's index | It would cover released clients, but the protocol says that the index numbers a record's events. |
| The record's time in the cursor | The state keeps no time for most records, and a restored machine's clock may be old too. |
| A branch for each term | Every failover would have to tell all connections. |

**What stays open.** An item's cursor that a released WebSocket client composes has no branch, and is accepted as before. Such a client is covered only while its last stream frame was
`joined` or `heartbeat`. Expected to fail: `a_lost_cursor_of_a_released_websocket_client_gets_a_gap_notice`. It replaces `rollback_of_all_disks_does_not_continue_the_epoch`, which asked for
the first rejected design. The rolled-back writes are lost in any case. A standalone gateway that is ahead of the restored cluster stays unready until the cluster passes its position, or it restarts.

**Cost.** Cursors are up to 11 bytes longer. One heartbeat to each connection when a branch starts, and up to 600 bytes in each answer to a join. A cursor from before the last 64 such restarts gets a gap notice.
Two branches share a name once in 2^31. Old logs have no branch, and replay as before. The link protocol changed.

**Tests.** End to end, on inodes that hard links keep, as a block device does: `cursors_of_records_that_a_rollback_of_all_disks_lost_get_a_gap_notice` and
`a_gateway_does_not_continue_its_stream_in_records_that_replaced_its_own`. In `replica`: `a_stream_continues_only_from_a_frontier_of_this_history_and_names_the_newer_branch`. The TypeScript and Python
clients each test the cursor that they compose.

A script with the same hard links showed the bug on the previous binary, and a gap notice on this one. The released `curlew listen` resumed across two restarts and branches without a gap.
Three gateway tests that spell out the ids of Server-Sent Events now expect the branch.

## A gap notice wherever the history is ambiguous

A model reader proposed that for cursors without a branch. Take a cursor with the sequence number 15:

| Run | What happened | Right answer |
|---|---|---|
| A | All nodes restart after record 10, and write 11 to 30. The client receives 15, and reconnects. | The events from 16 on |
| B | The client receives a record 15. All disks are rolled back to record 10, and the nodes write 11 to 30. | A gap notice |

The nodes have the same disks and get the same request in both. So every number after the first restart is ambiguous, and stays so, since nothing bounds how many records a rollback has lost. The rule would
give such a client a gap notice at every reconnection for the rest of the cluster's life, where 0.4.0 resumes it. A limit in time or to one term would bound that, but it would still fail run A after each
restart of a single node, and would fail run B for a client that returns later. Neither was built: they trade a fault outside the model for one in plain use, and a client can end both by sending the branch.

`a_cursor_without_a_branch_resumes_or_gets_a_gap_notice_after_a_rollback` is the expected failure.
