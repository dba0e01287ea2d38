# A restart loaded the whole log into memory (S9)

**Found by** an independent model tester of stress.

**How it showed.** With 2.8 GiB of log kept for a slow follower, a restart took 2.8 GiB under `--memory-limit 2GiB`.

**Cause.** Recovery collected every entry, and eviction began only once the node ran.

**Fix.** The node loads its checkpoint first. Recovery still checks every segment, but frees the covered entries beyond what a running node keeps in memory.
They cannot be dropped at once, because a later frame may replace some of them. The node then compacts their segments.

**Cost.** A restarted node no longer has that older log for a slow follower, which may then need a checkpoint.

**Still open.** The log after the checkpoint is loaded whole, since the applier reads only from memory. The schedule keeps it below 4 GiB. It passes the
retention plus 256 MiB when the state is large or checkpoints fall behind. A fix needs a replay from the files, which was not attempted.

**Tests.** `only_the_uncovered_and_the_newest_entries_are_loaded`. `the_entries_after_the_checkpoint_stay_within_the_memory_limit` is expected to fail.
