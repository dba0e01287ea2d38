# `curlew resume` after a restore ended the operator's own pause

**Found by** an independent model tester of the operator's tools, on 0.4.0. An action was paused because it did harm. After a restore, the `curlew resume` that the output advises started it too.

**Cause.** A restore wrote the same entry as `curlew pause`, and `resume` without a name ends every paused action's.

**Fix.** The entry's value says whether an admin, a restore or recovery, or both have set it. `resume` without a name omits those of both, and names them. Two values were not enough: resuming only a restore's pauses would change `resume` on a cluster that was never restored, and marking only the earlier pauses would mark all of them at a second restore.

**Cost.** `recover --lost` stores the cause only at cluster version 2, because every member must apply it alike.

**What the fix broke.** An independent model tester of the operator's tools restored a backup of 0.4.0 while one process still ran that release, so the
cluster stayed at version 1 with causes in its state. A node of 0.4.0 then applied `curlew pause` differently, and the state hashes differed for good. At version 1, a
pause, a deploy and a recovery now write what 0.4.0 does. Raising the version in the restored state was rejected, because the record that raises it also
schedules migrations. The same tester showed that `resume` after a recovery at version 1 still ends the operator's pause.

**What remains.** That case. `an_admins_pause_outlasts_a_recovery_at_the_first_cluster_version` is expected to fail. An attempt stored the cause at version 1 too. That test then passed, and
`a_restored_pause_changes_as_in_the_previous_release_until_the_upgrade_is_finalized` failed: a member of 0.4.0 applies the same entry without a cause, so the state hashes would differ. It was undone.
No later record can add the cause, because a leader that starts from a checkpoint after the recovery sees equal pauses. Refusing `resume` without a name at version 1 was rejected, because it
would refuse the documented command where nobody has paused anything.

**Tests.** `a_restored_pause_changes_as_in_the_previous_release_until_the_upgrade_is_finalized`, `resuming_a_restored_cluster_keeps_the_pauses_from_before_its_backup` and `a_recovery_with_lost_members_pauses_actions`.
