# `curlew resume` after a restore ends the operator's own pause (open)

**Found by** an independent model tester of the operator's tools, on 0.4.0.

## How it showed

An action was paused because it did harm. After a restore, the `curlew resume` that the output advises started it too.

## Cause

A restore writes the same entry as `curlew pause`, and `resume` without a name ends every paused action's.

## Fix

None has been tried. The entry could store its cause.

## Test

`end_to_end::resuming_a_restored_cluster_keeps_the_pauses_from_before_its_backup` is expected to fail.
