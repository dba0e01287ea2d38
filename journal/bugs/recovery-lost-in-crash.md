# A successful recovery of copied directories does not survive a crash

**Found by** the simulator, once it injected faults around a move of all directories again.

**How it showed.** `curlew recover` succeeded, and the founder failed a sync. At its next start it ran on copies again, and the cluster waited for a second
command. No data was lost.

**Cause.** The founder announced the new history once its id was synced, and adopted the copied files only after that. The command succeeded on any report
of a new history.

**Fix.** An id on copied files counts as durable only after a further write, which the log writer completes after the adoption. The command succeeds only
when a quorum of the new history answers with valid ids. Otherwise it times out with the node's reason, and the operator repeats it.

**Cost.** One more sync when a node joins or founds on copied files.

**Test.** In `sim`: `a_recovery_of_copies_survives_a_power_loss_after_its_reply`.

**Tests that became stricter.** A model tester judged four tests weaker than those that they had replaced:

- The simulator suspended all faults from a move until every node was ready. It now suspends them only while the command runs.
- `forced_recoveries_amid_faults_end_in_one_history` emptied rivals without a check. It now asserts that neither side supersedes the other.
- The launcher ran `recover` for any cluster on copies, which could hide a false detection. Only `curlew dev` and the tests of stored formats ask for that now.
- `copies_of_running_nodes_that_are_restored_in_place_wait_for_recover_and_give_a_gap_notice` now asserts the wait.
