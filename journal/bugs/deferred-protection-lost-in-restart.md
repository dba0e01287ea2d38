# A restart or a late report costs a cut-off majority its writes

**Found by** a model review of [the previous fix](recovery-verdicts-after-pauses-and-late-reports.md). The second and third rows came from reading the same code for this fix.
Each was then reproduced in the simulated cluster, and none on real processes.

| How it showed | Cause | Fix | Test in `consensus` |
|---|---|---|---|
| The last node of a cut-off majority got a late report, restarted, and yielded its acknowledged writes. A regression. | The deferred protection was only in memory. Without a further report it stayed there past the 2 s. | The deferred write is stored as the protected write, and removed when the node follows another history. | `deferred_protection_survives_a_restart` |
| An idle majority that ran during the command yielded after a late report. | The report dated the command too early, before the majority's period. Only a report that called for a protection was doubted. | The command's time is an interval of one round trip, and any overlap with a period counts. | `late_report_does_not_date_the_command_before_the_majority_returned` |
| A majority yielded the first write after its pause, if a report followed within one heartbeat. | Activity was noted only at ticks. | It is also noted before each verdict. | `first_write_after_an_outage_is_protected_from_a_report_that_follows_it_at_once` |
| A stale node that was fetching the recovered data became a rival after a second late report. | The start of the 2 s was never reset, and each report was judged alone. | The deadline ends with the deferral, and a node that follows a recovery uses the time that it has learned. | `late_report_does_not_turn_back_a_node_that_fetches_the_recovered_data` |
| After a second recovery, the status blamed the disk before any attempt. | `has_failed_replacement` outlived its replacement. | A new replacement clears it. | `status_forgets_a_failed_replacement_after_another_recovery` |

All five fail without the fix. `precise_report_removes_a_deferred_protection_from_the_disk` guards the other direction.

**Cost.** A stale node that restarts between an imprecise report and a precise one is a rival. A deferral takes one more sync. No format changed.

**Not changed.**

- A leader that is paused between a commit and its reply answers after the command, and then yields that write. It committed before the command, which accepts the loss of such writes.
  A reply can be delayed as long in a gateway or a socket, where consensus cannot see it.
- By reading, an install also fails if its fetch began before the node was superseded and holds an older index. The status then asks for disk space until the next attempt ends.
