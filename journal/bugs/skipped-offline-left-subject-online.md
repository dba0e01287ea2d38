# A long failure of both presence functions left a subject online for good

**Found by** an independent model tester of the core. A deploy made both functions throw for three minutes. An online driver left, returned for a second, and left again. The corrected deploy ran no `onOffline`, so the row stayed online.
The [undetermined state](failing-offline-function-blocked-online.md) had introduced that.

**Cause.** The leader gives `onOffline` up after ten failures if it may fail only for lack of the effects of `onOnline`. It inferred that from a skipped `onOnline`. But an undetermined subject can skip one although an earlier one has committed.
The same applied to a subject of a renamed presence.

**Fix.** The flag for a skipped function is gone. The leader gives up only if it has itself seen the subject stored as offline, and no function has committed since. Without that knowledge it keeps retrying.

Never giving up was rejected: with the guide's application, each new driver who connected during a bad deploy would then fail with `row_not_found` until the driver's next connection.

**Cost.** After a change of leader or a rename, such an `onOffline` is retried until the subject returns.

**Test.** `no_failure_skips_the_offline_callback_of_a_committed_online_callback`.
