# A restart loaded the whole log into memory (S9)

**Found by** an independent model tester of stress.

**How it showed.** With 2.8 GiB of log kept for a slow follower, a restart took 2.8 GiB under `--memory-limit 2GiB`.

**Cause.** Recovery collected every entry, and eviction began only once the node ran.

**Fix.** The node loads its checkpoint first. Recovery still checks every segment, but frees the covered entries beyond what a running node keeps in memory.
They cannot be dropped at once, because a later frame may replace some of them. The node then compacts their segments.

**Cost.** A restarted node no longer has that older log for a slow follower, which may then need a checkpoint.

## The log after the checkpoint

It was still loaded whole, up to 4 GiB, since the applier read only from memory. Recovery now keeps only the size and the hash of an older entry that the stored state shows to be committed. Consensus treats it as
evicted, and reads it back for the applier as it does for a follower. Memberships keep their data, and uncommitted entries are always loaded.

A running node evicted only applied entries, so new ones piled up during a long replay. It now evicts whatever is committed and durable.

One node with 1.5 GiB of log and no checkpoint, restarted with `--memory-limit 1GiB`, peaked at 1,557 MiB before and 803 MiB after, with the same rows. It was ready after 3.1 and 3.9 s (one run each, debug profile, loaded machine).

**Cost.** That part of the log is read twice. If a segment becomes unreadable in between, the node warns and retries every 2 s, and applies nothing. A restart then finds the damage.

**Tests.** In `curlew-storage`: `only_the_uncovered_and_the_newest_entries_are_loaded`, and `the_entries_after_the_checkpoint_stay_within_the_memory_limit`, which was expected to fail and now also stores a commit index.
In `curlew-consensus`: `restart_replays_the_log_from_the_wal_within_the_memory_limit` and `entries_that_wait_for_a_slow_applier_are_evicted`.
