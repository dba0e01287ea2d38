# After a rollback to an uncommitted tail, lost cursors get no gap notice (UH2, open)

**Found by** an independent model tester of consensus, in [the fix for a rollback of all disks](rollback-of-all-disks.md).

**How it showed.** All disks were snapshotted while a cut-off leader held uncommitted records. A new leader replaced them. After a rollback to the snapshots the first records committed,
and a listener resumed from one of the replacements without a gap notice.

**Cause.** A failover continues the branch, so both sets of records have the same branch and sequence numbers.

**Why it is open.** A new leader cannot know whether its predecessor holds a tail, so every failover would have to start a branch. The earlier fix rejected that: each failover would have to tell all connections,
and cursors would expire after 64 elections. That would affect plain use, and this bug needs a rollback of all disks to the moments before a failover. No fix was attempted.

**Test.** `records_that_replace_an_uncommitted_tail_have_another_branch` is expected to fail. It shows the cause in `consensus`: the new leader continues the branch, and the tail commits after the rollback. It does not resume a listener.
