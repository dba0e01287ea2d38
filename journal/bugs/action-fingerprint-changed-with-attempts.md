# An action's fingerprint changed with its attempts

**Found by** an independent model tester of an application's life cycle. `$cancelTask` with a listed `fingerprint` was refused after a retry, although no other task had taken the id.

**Cause.** The fingerprint hashed the stored recurrence, which for an action also holds its seed, its uncertainty and its response. With a fingerprint, a key also did not find its started occurrences.

**Fix.** It hashes only the interval or the schedule. A key finds the occurrence that has the fingerprint.

**Cost.** During an upgrade from 0.4.0, the two releases give an action different fingerprints, so a call with one may be refused.

**Test.** `the_fingerprint_of_an_occurrence_outlasts_its_attempts`.
