# Pauses, restarts and late reports give the wrong verdict on a superseded history

**Found by** an independent model tester of [the previous fix](cut-off-majority-yields-after-restarts.md).

| How it showed | Cause | Fix | Test in `consensus` |
|---|---|---|---|
| A majority that was only paused during `recover` resumed, and stopped the recovered side. A regression. | A write of the current term counted as later than the last outage, but a paused leader keeps its term. | The write must also be beyond the commit index from before the outage. | `paused_majority_that_resumes_without_a_write_joins_the_recovery` |
| A majority that ran during the command yielded after outages before and after it. | A node knew only its own latest period with a majority. | Nodes keep 16 periods, and reports pass them on. | `majority_that_runs_during_the_command_keeps_its_writes_through_outages_before_and_after_it` |
| A stale node became a rival after a late answer, or one from a restarted node. | The first report decided for good, although it dated the command too early or not at all. | A node whose history is no longer active waits up to 2 s for a precise report. | `delayed_probe_does_not_date_the_command_before_the_outage`, `stale_node_joins_a_recovery_although_it_first_hears_a_restarted_node` |

The first was shown on real processes, with and without the fix. The others ran only in the simulated cluster.

**What failed.**

- Ignoring reports older than 1.5 s. A paused peer answers its whole queue of probes, so one just under any limit arrives.
- Waiting without a limit for a report that dates the command. A restart during that wait loses the protection. `node_protects_its_writes_when_no_report_dates_the_command` guards that.
- Letting a follower take everything that it finds committed after an outage as old. If its leader then died before a report, an acknowledged write would be unprotected.

**Cost.** Consensus messages have a new version. A node that stops within the 2 s has stored nothing, as if the sides had not met. That lost writes, and [is fixed](deferred-protection-lost-in-restart.md).
A majority that is paused with a write in flight is still a rival, since it may acknowledge that write after the command.

**Seeds 3020 and 4380.** The test's operator was wrong. It emptied the rivals of each node in turn. A node that had only heard of an emptied history names the kept side as its rival, and rightly keeps its
data. So the operator emptied the kept side, one node at a time, and never that node. It now keeps the first side that it chose, and empties a node that opposes it. No assertion changed.

Of seeds 0 to 9,999 of `forced_recoveries_amid_faults_end_in_one_history`, two still fail:

- 5546: a node with committed writes that the recovery lacks is a rival through a resumption record that it has logged but not committed. `check_rivalry` counts only committed configurations.
- 8668: all members are ready at one index of one epoch, but after two rival recoveries the leader's identity names the history that lost. It applied no entry of that one.
  Probably both had admitted the same id. Its restart was not tried.

Both pass without these fixes, which change when a recovery starts. Later work traced [5546](recovery-awaits-unseen-rival.md) and [8668](identity-names-the-losing-history.md).
