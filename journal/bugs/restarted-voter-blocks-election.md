# An intact, connected majority elects no leader

**Found by** an independent model tester of the core's replication.

## How it showed

The old leader held an uncommitted entry and could not win, because its links to the followers had failed or its disk was full. A stopped
voter was started, and formed a majority with the followers. No leader appeared in 45 s. Killing the old leader restored service at once.

## Cause

A restarted voter that no leader has confirmed supports only the newest answering log, since its disk may have forgotten an
acknowledgement. Its way out was to copy that log's uncommitted end, which it could not do while it lacked a committed entry. Under load it
nearly always does.

## Fix

The voter now asks for everything after its own commit index (`tail_fetch.rs`). The source answers from memory or its WAL. If it has compacted
those entries it names its base, and the voter fetches a checkpoint as it would for a leader. The voters with newer logs take turns as the
source, because the newest one's disk may fail reads too. The messages keep their encoding, and 0.4.0 ignores what it cannot use.

The copy used to raise the term each time. A voter that is cut off only from a working leader now copies from the followers too, and would
have deposed that leader when the link healed. So the term rises only if the copy replaces an entry, which is the case that needs it.

Two options were rejected. A timeout after which the voter supports an older log loses a write if its disk was rolled back. Letting confirmed
followers copy the end does not help if they cannot reach the old leader.

## Cost

None in normal operation. Such an election takes the 3 s of quarantine, 3 s more, and the copy.

## Tests

`leaderless_catch_up` in `curlew-consensus` covers three and five voters, with the missed entries in memory, in the WAL and compacted.

`old_disk_never_elects_a_log_behind_a_commit_that_a_holder_with_a_stalled_disk_reports` had asserted 30 s without a leader, which was this
bug. It now asserts that only while the copies are dropped, and then that the leader which appears holds every committed entry.

An independent model tester of the fix had a real voter miss 48 MB, with the others' logs retained or compacted, and a leader appeared both times.
The sources need the fix too: while all of them ran 0.4.0, the majority waited as before, until the old leader was stopped.
