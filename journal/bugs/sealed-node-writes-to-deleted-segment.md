# A sealed node saved its last entries to a deleted file

**Found by** an independent model tester of the fix for [unreadable logs](unreadable-log-taken-for-empty.md).

**How it showed.** A running sealed node's segments were deleted before `member readmit`. Its kept files lacked the last 2 of 20 rows.

**Cause.** Before it keeps its files, a node writes the entries after its commit index again. The write went through the open handle of
the deleted segment, and succeeded.

**Fix.** Before a frame that replaces durable entries, the log opens its active segment by name. If that is missing or truncated, the
frame starts the next segment.

**Cost.** One `open` and one `fstat` for such a frame, which otherwise occurs only when a new leader replaces entries.

**Test.** `a_sealed_node_whose_files_are_damaged_keeps_the_state_in_its_memory` of `curlew-sim` now demands the last record after every kind
of fault, and not only after a flipped bit. That includes the case of the former expected failure.
