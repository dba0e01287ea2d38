# One subject's keys made another subject's retry commit twice

**Found by** the project's own list of known issues. An independent model tester reproduced it on a node with 64 MiB.

**How it showed.** One subject sent 110,000 keyed calls. Another subject's retry, 96 minutes after its call had committed, committed again.

**Cause.** A full budget evicted the oldest [fingerprint](../key-fingerprints.md) of all subjects.

**Fix.** It now evicts the oldest fingerprint of the subject that has the most. So a subject loses a key early only while no other subject holds more keys than it does.
Two new trees order the fingerprints by subject, and the subjects by their counts and by their oldest keys. This changes how batches are applied, so only those of cluster version 2 use them.
Fingerprints from before have no subject, and count as one subject until they expire.

| Rejected | Why |
|---|---|
| Refusing the busiest subject's new keys | Nothing would ever commit twice, but a service that sends over 259 keyed calls a second, which works today, would stop. |
| A fixed share for each subject | It wastes most of the budget when one service makes all keyed calls, and enough subjects still fill it. |

The busiest subject still shortens its own window, as documented. A bounded memory cannot hold an unbounded number of keys.

**Cost.** Adding or removing a fingerprint takes about seven tree writes in place of two, which was not timed. Each subject with fingerprints counts for 96 bytes of the budget.

**Tests.** `one_subjects_keys_evict_only_its_own_fingerprints_from_cluster_version_2_on`, which also replays both versions' batches, and `a_subjects_fingerprint_expires_24_hours_after_its_commit`.

An independent model tester of the fix found nothing. Four subjects' keys from release 0.4.0, from a cluster of both releases and from after the finalization stayed refused through 102,400 keys of a fifth subject,
a wiped node, a full restart, and restores from a backup and from an archive, with equal hashes.
