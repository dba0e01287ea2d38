# A refused restore uses a block of serial keys (open)

**Found by** an independent model tester of the operator's tools, on 0.4.0.

## How it showed

A restore was refused and repeated. A copy of the backup was later restored with the documented `--serial-blocks 2`, and both clusters gave one key to different rows.

## Cause

`restore` creates `restored-N` before its last request, and keeps it after a refusal. So the number of restores does not bound the number of blocks.

## Fix

None has been tried. A block that derives from the time of the restore would also serve restores from copies.

## Test

`test_known_history_issues.py::test_a_refused_restore_does_not_count_for_serial_blocks` is expected to fail.
