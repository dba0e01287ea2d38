# a382b02 opens a checkpoint of this release

**Found by** an independent model tester of the operator's tools.

**How it showed.** a382b02 refused this release's log, but started on its checkpoint and restored its backup. No wrong answer was shown.

**Cause.** Fixes added kinds of entries to the trees: the order of failed tasks, backfills of tasks, and ended branches. Each raised at most the version of a batch.
a382b02 would load such entries and not maintain them.

**Fix.** A checkpoint's metadata has version 2, with the encoding of version 1, and both are read. The version in the trees stays, because it is part of the state's hash.
The binary of a382b02 now refuses a backup, and names both versions.

**Tests.** `metadata_has_a_version_that_a382b02_refuses` in `curlew-replica` fails without the fix. The stored fixture 005 has version 2.

**Cost.** Going back to a382b02 needs a backup from before the upgrade, or an export.
