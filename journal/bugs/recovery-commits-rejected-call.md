# A forced recovery commits a call that was reported as rejected (open)

**Found by** an independent model tester of the core, on 0.4.0.

## How it showed

A leader was cut off with one driver's call unconfirmed. The majority gave the job to another, and rejected the first driver's retry. The majority was then lost,
and the deposed leader was recovered. The first driver had the job.

## Cause

A recovery commits the whole chosen log. That node has the same disk whether the lost members acknowledged those entries or replaced them.

## Fix

None has been tried. Dropping the unconfirmed end would lose acknowledged writes in the first case. `recover` could print the range of those records.

## Test

`recovery_commits_no_entry_that_the_lost_majority_had_replaced` is expected to fail.
