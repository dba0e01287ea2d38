# A cut-off majority yields although it never stopped as a whole (UZ1)

**Found by** an independent model tester of consensus, on real processes. a382b02 has it too.

**How it showed.** One of three nodes was cut off and recovered, and the other two acknowledged 20 writes. No disk held them after either of these:

- A: their follower stopped, the recovered node restarted 3 s later, and the link healed. Their leader ran throughout.
- B: their follower restarted, their leader stopped before that follower was ready, and the link healed.

**Cause.** `protect_writes_from` needed a proof of a majority that was younger than the recovery. A: the recovery's age started again with the process that reported it,
so it was a lower bound where an upper bound was needed. B: the proof belonged to one boot, and a node in quarantine had none. Underneath, a guess about timing decided whether data was deleted.

**Fix.** It has two parts.

1. *No guess deletes data.* Before a node installs another history's checkpoint, it keeps its log and checkpoint as hard links named `node-superseded-EPOCH-INDEX.*`
   (`superseded.rs` in curlew-storage). That is unconditional, and no node removes those files. Without the prefix they are a copied data directory, which `recover` opens.
   The marker is copied, because it changes in place. a382b02 already ignores names that start with `node-`, so no format changed.
2. *The guess uses two real times* (`activity.rs`), in place of `running_since_term`, the age of a proof, and the time for which a boot had known a history. The recovered side knows
   when it was founded. The other knows when it last had a majority with no outage since its last write. Reports pass both on as ages, so they last while any node that knows them runs (B).
   An age that no node knows is reported as unknown, and then the writes are protected (A). So are they after a second recovery, whose age says nothing of the first.

**Rejected.**

- Never yielding with a write that the recovery lacks. It needs no timing, but after most plain recoveries the returning nodes would be rivals, and as a majority they would serve the old data.
- Always yielding, and relying on the kept files. One node with one write, even a scheduled task's, would then replace the data of a working majority.
- Stopping both sides when each has writes. The majority that was only cut off would stop for an operator's mistake, and the plain recovery would still need the guess.
- Storing wall-clock times. It would decide the remaining cases if clocks agree, but the fault model lets them be wrong, and it changes the format of every configuration and checkpoint.

**What failed.** An earlier attempt reported an unknown age only, and was undone for the cost below, which is now accepted: it stops a side, where the bug deleted writes. With those two times alone, an idle majority would lose its protection through a rolling restart before the command.
So a node also remembers its latest period with a majority, and protects its writes if that contains the command.

**What remains, and why no node can tell.** Take two runs. In one, the majority writes, stops, and then the command runs. In the other the command runs, the majority writes, and then stops. Once all
its nodes have restarted, every disk, every process and every message is the same in both. The first must rejoin, so the second yields too, and the cluster answers without its writes. They are now in the kept files.
Expected to fail: `majority_that_was_cut_off_and_then_stopped_keeps_its_writes`. The same two runs show why a restart of the whole recovered side leaves [one case of UZ2](regained-majority-stops-a-recovery.md).

**Cost.** A superseded node's old log and checkpoint take disk space, and hold old rows, until an operator deletes them. [The first fix](rival-histories.md) had rejected that.
A node that kept running through the command with a write that the recovery lacks is a rival if all recovered nodes have restarted since, even if its majority had ended earlier. Consensus messages have version 6.

**Tests.** These fail without the fix. In `consensus`: `last_node_of_a_cut_off_majority_keeps_its_writes_after_the_founder_restarts` (A), `last_node_of_a_cut_off_majority_keeps_its_writes_after_a_second_recovery` and
`cut_off_majority_keeps_its_writes_through_overlapping_restarts` (B). In `faults`: `writes_that_a_recovery_lacks_stay_readable_in_the_files_of_a_node_that_has_rejoined`.
`superseded_files_outlast_their_replacement_after_a_power_loss_at_any_operation` in `storage` checks the links. `idle_majority_that_runs_during_the_command_keeps_its_earlier_writes` and
`majority_that_regains_its_links_keeps_its_later_writes` guard what held before.

`check_rivalry` in the random tests no longer takes a node's word for its protected write: the harness must itself have proposed a write up to that position which the recovery lacks.
It does not check the timing.

**Seeds.** Of 4,200 seeds of `forced_recoveries_amid_faults_end_in_one_history`, 3020 and 4380 fail, also without this fix. After two recoveries, two nodes have only heard of the history that the test's operator
empties. The kept side does not list them as rivals, so that operator never empties them. Their own status gives the right advice, and the other three serve.
The test's operator was wrong, and [is corrected](recovery-verdicts-after-pauses-and-late-reports.md).
