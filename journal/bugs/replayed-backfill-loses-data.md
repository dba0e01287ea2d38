# A point-in-time restore loses the tasks and a part of a new index

**Found by** an independent model tester of the design, and in a second form by one who followed the other testers' leads.

## How it showed

A table had dropped a field, whose bytes some rows still held. After the archive's base, a deploy added an index and a task's argument.
A restore to a later point succeeded with 0 of 100 tasks and 3,011 of 8,000 index entries, and `verify` agreed, because it only compares
nodes. The first form needed a duplicate that the application removed during the backfill. The second needed only one hot row.

## Cause

A backfill record holds a budget, and each replica spends it by the stored length of its own rows. A backup clears dropped fields, so its
replay reads at another pace. It then met the duplicate before its removal and failed, or missed the credit for writes ahead of it and ended
behind. The deploy's last record assumed a complete backfill, and installed the partial index and the partial copy of the tasks.

## Fix

The last record of a successful deploy completes the backfill itself (`complete_backfill`). If the progress is not `Complete`, it runs
every job again on the state at that record, which is the cluster's. If a job fails even then, the replay stops with the reason. On a
running cluster the progress is always complete, so no log changes its meaning, and the archives of 0.4.0 restore correctly.

Counting a dropped field as one byte, under new apply rules, was rejected. It would not repair existing archives, so the completion
is needed anyway, and with it the pace has no visible effect: a restore to a point inside a backfill fails that deploy.

The other things that a backup omits were read for the same mistake. Sessions and unkeyed outcomes only count towards the outcomes'
budgets, so a replay evicts no more than the cluster did. No apply step reads the event history, or a dropped field's value.

## Cost

Such a replay reads the deploy's tables a second time. A cluster that 0.4.0 restored wrongly stays wrong until it is restored again.

## Test

`replays::a_replay_through_a_backfill_of_rows_with_dropped_fields_gives_the_live_state` in `curlew-state` compares every tree of a replay
with the live state, for 100 seeds at each cluster version, from a base before the deploy and from one inside it.
