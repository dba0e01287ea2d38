# An idle majority yields to a recovery of unknown age (partly open)

**Found by** an independent model tester of the core, on real processes. a382b02 has it too.

**How it showed.** One of five nodes was cut off. The others acknowledged 20 writes, restarted together, and took no further write. The one node was then recovered, and restarted or was recovered again.
When the link healed, all five served its data, without the 20 rows.

**Cause.** Without the command's time, `may_have_outlived` asked only for `active_at`, which no node has until the first write after a restart of all. It ignored the periods with a majority.

**Fix.** After a second recovery, a period counts if it began before that one.

**What remains.** If all recovered nodes have restarted, the majority looks the same as one that was down during the command and returned before the recovered nodes did.
That is the plain use of `recover`, and `majority_that_resumed_without_writes_joins_the_recovered_history` needs it to yield, or the cluster would answer without the recovery's writes. So the tester's
proposal, to count every period, was rejected.

**What failed.** 817ca28 counted every period against a recovery that reports no write. Another independent model tester lost acknowledged writes through that, with the missing nodes stopped as the manual asks.
A recovery without a write of its own may have committed a pending call and answered its retry, and a recovered node that missed the writes reports none. That part is undone.

The first of those also shows an older fault, which stays open: beside a majority that really was only cut off, such a recovery yields, and the answered call is lost. Consensus does not know whether a retry was answered.
Counting such a recovery as used would not bring the call back. The cut-off side is a majority with an acknowledged write of its own, so it serves either way, without the call.
The recovered node would only stop as a rival, where it now rejoins and keeps the call as superseded data. Two acknowledged histories cannot both stand.

**Cost.** A majority that returns unheard between two recoveries, with a write that they lack, is a rival.

**Tests.** In `consensus`, `idle_majority_keeps_its_writes_after_a_second_recovery` fails without the fix, and `idle_majority_joins_a_restarted_recovery_that_has_committed_only_a_pending_entry` fails with the undone part.
Expected to fail: `idle_majority_keeps_its_writes_after_the_recovery_restarts` and `recovery_keeps_a_pending_entry_that_it_has_committed_beside_a_running_majority`.
