# A former leader never catches up after a record of over 4 MiB

**Found by** an independent model tester of the core, on real processes. a382b02 has it too.

**How it showed.** A leader was killed after a record of 5 MB, and started again. It stayed at `catching up with the leader after a restart`. When one more node of three stopped, nothing committed.

**Cause.** Its log ended where the new leader's term began, and its stored commit index was before the large record. It dropped the leader's probe in quarantine. A heartbeat then showed that the logs
matched, so the leader stopped probing, and expected the probe's acknowledgement. A heartbeat replaces a lost acknowledgement only for entries that are committed or of the leader's term.
So the record counted as in flight, filled `MAX_BYTES_IN_FLIGHT`, and nothing more was sent.

**Fix.** While a follower's last entry is of an earlier term and unacknowledged, the leader answers its heartbeat responses with an empty append, which it acknowledges. That also survives a loss of the append.

**Cost.** A few empty appends after an election, and one for each heartbeat while a follower catches up on earlier terms.

**Test.** `former_leader_catches_up_after_a_large_entry_whose_commit_it_has_not_stored` in `consensus` fails without the fix.
