# A recovered node returns, and a majority that had resumed deletes its writes (TC4)

**Found by** an independent model tester of consensus. The fix in [rival-histories.md](rival-histories.md) had missed it.

**How it showed.** n1 and n2 stopped. n3 was recovered alone, took no write, and stopped. n1 and n2 returned and acknowledged 100 writes. When n3
started, they replaced their data with its own.

**Cause.** A recovery superseded every node whose committed configuration it had kept. Nothing in a log told the writes from before the command, whose
loss the operator had accepted, from those after it.

**Fix.** A recovery is refused while an intact majority answers, so a majority of the old history can serve afterwards only by leaving quarantine without a
leader, while the recovered members are silent. A node notes the term at which that happens, and its reports spread it, so that it survives a rolling restart.
Before its next write, the leader appends the current configuration again (`record_resumption` in `rivals.rs`). The recovery is then from before the
committed configuration, and the existing rules apply, also after a restart: the two are rivals, and a founder without writes of its own rejoins.

The comparison with the fork now includes the term. With the index alone, a founder's uncommitted entries hid a later configuration, also a real member change.

**Rejected.** Comparing terms alone: a majority that merely elects a leader while the later founder is down would never rejoin. Asking whether the old
majority serves at the moment of contact: a restart loses that. Appending the entry at the election: nodes that start a few seconds before the founder, and
take no write, would outnumber a recovery that has writes.

**Limit.** A majority that was only cut off or paused during the command never stopped, so it appends nothing. [A later fix](recovery-erases-cut-off-majority.md) covers it.

**Cost.** One entry after such an outage, and one more field in a report. No stored format changed. Logs do not show whether the outage came before or after
the command. So if a recovery starts from a node that missed an earlier outage and its writes, the nodes that hold those writes return as rivals. The recovered
side then stops unless it is a majority, until an operator empties one side.

The tester also showed a second form, with the same cause: a `recover` that failed while its history was forming.

**Tests.** In `consensus`: `unused_recovery_yields_to_a_majority_that_resumed_with_writes`,
`majority_that_resumed_with_writes_is_a_rival_of_a_recovery_with_writes` and `resumption_is_remembered_through_a_rolling_restart_before_the_first_write` fail
without the fix. `majority_that_resumed_without_writes_joins_the_recovered_history` guards the other direction.

**A second test.** Another independent model tester then broke this fix twice.

- TR3: the repeated configuration commits together with the first write, and that commit is stored one sync later. After a power loss in between, the recovery still
  superseded the write. A node now counts a repeated configuration as soon as its log holds it. Test:
  `first_write_of_a_resumed_majority_survives_a_power_loss_before_its_commit_is_stored`.
- TR1 is the cost above, seen in plain use: the returning nodes' outage and writes preceded the command, and they are rivals all the same. Both sides keep their data.
  Their logs are the same whichever came first, so only the nodes' clocks could tell, and no clock decides about deleting data. It stays open, since the bug that it
  replaces deleted acknowledged writes. Expected to fail: `node_whose_outage_and_writes_precede_the_recovery_rejoins`.
- TZ4, from an independent model tester of the last changes, is the price of TR3's fix: a leader cannot tell after a restart whether that first write committed, so it is
  a rival even if it did not. It is [fixed](recovery-erases-cut-off-majority.md) where the founder took part after the outage.
