# A waiting deploy kept a new leader from skipping lost serial keys

**Found by** an independent model tester of [the fix that lets no record precede a deploy](deploy-waits-for-other-records.md), which caused it.
A release before 0.4.0 recovered a cluster, and the survivor was upgraded while dry runs of a deploy were being sent. In five of six runs, the next row got the key of a lost row.

**Cause.** The leader skips the keys of such a recovery only while the old release has written the last record. The deploy now went ahead of that skip, and its record ended the condition.

**Fix.** The skip precedes every other record, including the last one of a deploy that the old release had staged. It costs nothing.

**Test.** `the_skip_of_a_legacy_recoverys_serial_keys_precedes_a_waiting_deploy` in `curlew-replica`.
