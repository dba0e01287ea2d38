# An expired idempotency key leaves a fingerprint

**Problem.** An HTTP call's outcome expires 640 s after its commit, and its key then counted as new. A retry from a job queue an hour later, or an attempt
that [a proxy held](bugs/attempt-outlives-outcome.md), committed again.

| Option | For | Against |
|---|---|---|
| Keys carry their creation time, as UUIDv7 does | Exact for any delay, in bounded memory | It refuses `uuidgen` and order numbers, so every documented caller breaks. |
| Keep whole outcomes for 24 hours | The retry gets its result. | 320 bytes with a result of 200, and outcomes are never evicted, so 39 calls a second would fill a subject's share and get `overloaded`. |
| A Bloom filter for each hour | About 6 bytes a key | A false positive refuses a new call, and the state holds only ordered maps. |
| **A 96-bit hash of each key for 24 hours** | Keys stay opaque. | The result is lost, and the budget bounds the window. |

Only the last was built. A retry gets `call_expired`.

**Replication.** The applier moves a key from the outcomes to two new trees when it removes the outcome, so there is no new record, and checkpoints, backups
and `curlew verify` cover it as they do any tree. Only batches of format 6 do that, so an old log replays to its old state.
An outcome that has expired but is not removed yet refuses the key too, so no decision depends on when the applier gets to it.

**Budget.** A budget of its own would have lowered every cluster's data limit at the upgrade. Fingerprints instead use what outcomes leave free of theirs, and at most half of it.
Past that the oldest are evicted. Refusing new calls was the alternative, but it would stop a cluster above 259 keyed calls a second that works today.
So one busy subject shortens the window for all. `curlew_idempotency_window_seconds` extrapolates the rate, and so falls before the first eviction.

No design avoids both that eviction and a refusal. Keys are opaque, so a state of B bits has at most 2^B values, and past some count two different sets of used keys leave the same one. A key that is in only one of them must be
refused after the first history, and run after the second. So bounded memory either runs a retry again, or refuses a new call. A larger budget only moves that rate. `a_subject_that_fills_the_budget_keeps_its_own_keys` is expected to fail.

**Cost.** 2,000,000 keyed calls of one subject, at 100 a second of simulated time in batches of 64, ran through the state crate's test fixture, with formats 5 and 6 alternating.
It was the optimized test profile, on 32 busy cores of an Intel Xeon.

| For each keyed call | Without fingerprints | With them |
|---|--:|--:|
| Applying, µs | 4.0, 3.8, 3.9 | 6.1, 5.5, 5.9 |
| The search before admission, which is not on the executor's thread, µs | 0.43, 0.41, 0.42 | 0.86, 0.80, 0.85 |

Both columns include the hash in the search. A fingerprint took 36 bytes of tree memory, and counts for 48, which leaves slack for emptier leaves. Sessions and calls without a key get no fingerprint.

**Nothing was deleted.** The checks of a request's age, and `Curlew-Sent-Ms`, also guard admin requests, which have no key. A delayed `member remove` needs them.
They also still cover a window that the budget has shortened.

**Changed tests.** The state's memory now levels off after 24 hours in place of two, so the churn test runs for 27 simulated hours in place of five, with the same limit.
