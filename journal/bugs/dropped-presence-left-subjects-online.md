# A deploy that dropped a presence left its subjects online

**Found by** the independent model testers of [renames](renamed-presence-forgot-its-subjects.md). After a deploy that dropped a presence, or replaced it by one for other roles, the rows of its `onOnline` stayed online, and nothing said so.

**Cause.** The deploy removes `onOffline`, and no check counted the online subjects as state that it drops.

**Fix.** Such a deploy or rollback is refused unless it has `--allow-drop PRESENCE`. The error names the way that loses nothing: deploy the presence with a role that no token has, which runs every `onOffline`, and then drop it.
The leader checks it at the deploy's start, so no format changes. Subjects can go online during a backfill, so a deploy with one needs the permission even without subjects.

| Option | Verdict |
|---|---|
| Run each `onOffline` before the deploy | The deploy would wait for one call for each subject, and for ever if the function throws. An urgent rollback cannot wait. |
| Run the previous bundle's `onOffline` after it | That code was written for the previous schema, and the deploy may have dropped its table. |
| Always require the permission, as for a table | It would refuse deploys that lose nothing. |

**Cost.** A deploy that 0.4.0 accepted may need the flag, and so may the rollback of one that added a presence.

**Tests.** `a_subject_of_a_dropped_presence_gets_its_offline_callback`, `only_the_drop_of_a_presence_with_subjects_and_no_successor_needs_permission` and `a_deploy_with_a_backfill_drops_a_presence_only_with_permission`.
The first used to expect `onOffline` from a deploy without that function. It now expects the refusal, and then `onOffline` from the two deploys.
