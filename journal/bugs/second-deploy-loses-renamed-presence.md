# A second deploy after a presence's rename lost its subjects

**Found by** an independent model tester of the operator's tools, by reading. Another model tester reproduced it. With two `curlew deploy` commands in succession, none of 4,200 subjects got its `onOffline`. With syncs of 50 ms, 2,152 got none,
and with 5 s between the deploys all got it.

**Cause.** The leader [moves the subjects](renamed-presence-forgot-its-subjects.md) after the deploy, and looked for the old name only in the previous application. After a second deploy, the rename counted as a drop.

**Fix.** It follows the name through the newest eight catalogs, also through a second rename. The check of a deploy that drops the new name counts the subjects that have not moved yet.
Refusing every deploy until the move ends was rejected, because the size limit can hold the move up. Only the leader decides either, so no format changed.

**What remains.** Seven more deploys that each change a declaration, all before the move has committed, have the old effect. If the second deploy declares the former name for other roles, the subjects stay under it, and get its
`onOffline` in place of the successor's. An independent model tester of the fix saw that in 1 of 4 runs with syncs of 50 ms, and in 1 of 4 before the fix.
`a_rename_passes_on_its_subjects_after_a_second_deploy_reuses_the_former_name` is expected to fail.

**Tests.** `a_rename_passes_on_its_subjects_after_a_second_deploy` and `the_drop_of_a_presence_needs_permission_before_its_rename_has_passed_on_the_subjects`.
