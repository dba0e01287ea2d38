# An idle majority yields to a recovery of unknown age

**Found by** an independent model tester of the core, on real processes. a382b02 has it too.

**How it showed.** One of five nodes was cut off. The others acknowledged 20 writes, restarted together, and took no further write. The one node was then recovered, and restarted or was recovered again.
When the link healed, all five served its data, without the 20 rows.

**Cause.** Without the command's time, `may_have_outlived` asked only for `active_at`, which no node has until the first write after a restart of all. It ignored the periods with a majority.

**Fix.** After a second recovery, a period counts if it began before that one. If no age is known, any period counts against a recovery that has taken no write.

**What remains.** The recovery has writes, or is a second one, and all its nodes have restarted. The majority then looks the same as one that was down during the command and returned before the recovered nodes did.
That is the plain use of `recover`, and `majority_that_resumed_without_writes_joins_the_recovered_history` needs it to yield, or the cluster would answer without the recovery's writes. So the tester's
proposal, to count every period, was rejected.

**Cost.** A majority that returns unheard between two recoveries, with a write that they lack, is a rival.

**Tests.** In `consensus`, `idle_majority_keeps_its_writes_after_an_unused_recovery_restarts` and `idle_majority_keeps_its_writes_after_a_second_recovery` fail without the fix.
`idle_majority_keeps_its_writes_after_a_recovery_with_writes_restarts` is expected to fail.
