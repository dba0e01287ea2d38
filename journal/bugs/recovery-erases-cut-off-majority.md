# A majority that was only cut off during a forced recovery deletes its writes

**Found by** the model developer of [the fix for a majority that resumes](recovery-erases-resumed-majority.md), as its limit. TZ4, which an
independent model tester found, is fixed with it.

**How it showed.** One node was cut off, and `curlew recover --accept-data-loss` ran on it. The others kept their leader and acknowledged writes. When the
network healed, they replaced their data with the founder's, even if that had taken no write.

**Cause.** Only a majority that left quarantine marked its later writes. One that never stopped looked like the lost nodes whose loss the operator had accepted.

**Fix.** `protect_writes_from` in `rivals.rs`. A node that hears of a recovery which lacks its last write checks whether its own history had a majority after
that recovery: within the last second, or within the age of the new history, which reports now carry as a duration. If so it does not join. Its reports spread the
write's position, and the leader repeats the configuration, which makes the two histories rivals on disk. No wall clock takes part.

**What failed.** The first version broke simulator seed 1018. All directories but the leader's were moved, the command followed within a second, and the leader's
proof of a majority had not expired. It became a rival of a history that awaited it. A node that answered the recovery is now exempt.

**Rejected.** Repeating the configuration whenever a member has been silent for 2 s needs no memory. It would also make a rival of every returning node after an ordinary
recovery from a node that was behind, and the recovered side would stop.

**Limit.** The evidence is in memory until the sides meet. A cut-off majority that restarts before that, and takes no write afterwards, has the logs of nodes that
stopped before the command, and yields. So does its last node if the founder has restarted since that majority ended. Only a stored wall-clock time of the command could tell.
Expected to fail: `majority_that_was_cut_off_and_then_stopped_keeps_its_writes`.

[A later fix](protection-from-a-recovery-had-gaps.md) stores the protection, and narrows this limit. [Another](cut-off-majority-yields-after-restarts.md) leaves only a stop of all nodes at once, and keeps the old files then.

**Cost.** Two more fields in a report (consensus messages have version 4). A running majority is also a rival if the writes that the recovery lacks preceded the command.

**TZ4.** A leader that stopped with an uncommitted first write after an outage returned as a rival. If the founder's log has an entry of that leader's term, the
founder took part after the outage, so the recovery cannot be from during it. The uncommitted repetition then does not count. A founder without such an entry
still gets a rival, as in TR1, which stays open: those logs are the same whichever came first.

**Tests.** In `consensus`, these fail without the fix: `unused_recovery_yields_to_a_majority_that_was_only_cut_off`,
`majority_that_was_only_cut_off_keeps_its_writes_also_after_a_restart`, `last_node_of_a_majority_that_was_only_cut_off_keeps_its_writes` and
`leader_whose_first_write_after_an_outage_did_not_commit_rejoins`. `running_node_whose_majority_ended_before_the_recovery_rejoins` and
`node_that_answers_a_recovery_right_after_it_lost_its_majority_rejoins` guard the other direction.
