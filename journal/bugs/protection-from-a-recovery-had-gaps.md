# A cut-off majority still deleted its writes for a recovery (UH1, UH3)

**Found by** an independent model tester of consensus, in [the fix for a cut-off majority](recovery-erases-cut-off-majority.md).

**How it showed.** A node was cut off and recovered, and the majority acknowledged 20 writes. No disk held them afterwards:

- UH1: if any node had left its quarantine unconfirmed in the leader's term.
- UH3: if the side could not commit after the meeting, and then restarted. Until then only that side reported the split, and the recovered side served.

**Cause.** UH1: writes up to `resumption_term` counted as from before an outage, but one restarted node sets that term, also while the others run.
UH3: the protection was in memory until a leader committed a configuration, and the recovered side ignored it.

**Fix.** One rule in `rivals.rs`: a node whose majority outlived a recovery stores the last write that the recovery lacks, and no history without that write replaces its data.

- Only a stop of all nodes exempts earlier writes. `running_since_term` is the earliest term that any node has seen while running, and reports spread it. `resumption_term` takes no part.
- The write is in the log's state, with its history. Both ways to another history check it: `may_join` and `holds_only_inherited_data`.
- `find_rival` reads it from a peer's report, so both sides see the split.
- A node that hears of the write just after the recovery turns back, unless it is already installing the replacement.

Two more losses of this kind appeared while writing the tests, and the rule closes both: a rolling restart of the cut-off majority, and a `recover` on the protected side,
whose new history yielded because it had no write of its own.

**What failed.** Seed 350 of the random faults. Its check of rivals knew only configurations, and this rivalry rests on a protected write: the majority had committed index 291, the recovery kept 104,
and no leader was left to repeat the configuration. The check now counts that write too.

**Rejected.** Deciding from the stored log alone. A majority that stopped before the command and one that was cut off and stopped after it have the same logs, and the first must join
without an operator. So `majority_that_was_cut_off_and_then_stopped_keeps_its_writes` is still expected to fail, and the limits of the earlier fix remain for a stop of all nodes.

**Cost.** A node with a protected write stores state version 3, and keeps it while its history has that write. Consensus messages have version 5. A recovered minority now stops when it meets even one such node.
A node that kept running through the loss of its majority, and regains one before it hears of the recovery, is a rival if the recovery lacks its last write.

**Tests.** In `consensus`, these fail without the fix: `cut_off_majority_keeps_writes_of_a_term_in_which_a_node_left_quarantine_unconfirmed`, `cut_off_majority_keeps_its_writes_through_a_rolling_restart`,
`side_without_a_leader_keeps_its_writes_after_a_restart` and `recovery_of_a_side_with_protected_writes_does_not_yield_to_the_rival`.
