# A renamed presence forgot its subjects

Two independent model testers showed it. A courier who left during a rename never got `onOffline`. And after a quick rollback of a rename, a connected driver got no `onOnline`.

## Cause

The online set is keyed by the presence's name. The leader deleted a dropped name's entries 30 s after the deploy, without any function. Until then a restored name inherited them as they were.

## Fix

After a deploy, and before any function runs, the leader marks the entries of each dropped name as *inherited*, 1,024 in a record, and moves them to the presence that replaces it. An inherited subject gets `onOnline` if it is connected, as
the guide always said, and otherwise `onOffline`. Without a replacement the entries stay for a day, so a rollback also corrects the rows. The mark is an entry's value, which 0.4.0 ignores, so it needs no cluster version.

| Option | Verdict |
|---|---|
| Run the old `onOffline` at the deploy | It would take every connected driver offline, and the deploy would wait for one call for each. |
| Move the entries in the deploy's record | A million subjects would stall all writes, and the rule would apply only after the upgrade's finalization. |
| Move them as online | Connected subjects would lose the documented `onOnline` under the new name. |
| Any new presence replaces any dropped one | A presence of merchants would get `onOffline` for drivers. So the two must have a role in common. |

## What remains

A presence that is dropped for good, or replaced by one for other roles, has no function left to run. Such a deploy [needs a permission](dropped-presence-left-subjects-online.md).
A second deploy before the move has committed is [a later fix](second-deploy-loses-renamed-presence.md).

## Cost and tests

A dropped presence's entries take space for a day. The record that starts a leader's work on presence is `$setPresence`, in place of `$expireRateWindows`.

`a_subject_that_leaves_during_a_rename_gets_its_offline_callback`, `a_subject_goes_online_after_the_rollback_of_a_rename`, `a_rename_passes_on_more_subjects_than_fit_one_record_or_one_step_of_a_sweep` and
`a_presence_that_is_declared_again_within_a_day_runs_a_callback_for_each_former_subject`.
