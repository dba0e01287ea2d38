# A later leader records an old resumption again

**Found by** an independent model tester of the core, on real processes. It is a regression of [the resumption record](recovery-erases-resumed-majority.md).

**How it showed.** Both followers restarted under a running leader, while a removed node was silent. Much later that leader died, and the others took one write and died too. After `recover` on the former leader,
they returned as rivals and served their old data, although it had missed no outage.

**Cause.** A node noted only the term of a resumption. A record in that same term could not be told from an earlier configuration, so the next leader wrote another.

**Fix.** If that term's leader answers, the node notes the end of its log too. Any later configuration then counts as the record.

**Rejected.** Noting the previous term in that case. A leader with an earlier configuration of its own term would then record nothing.

**What remains.** By reading, the next leader still repeats the record if the node could not reach the running leader.

**Cost.** Consensus messages have a new version.

**Test.** `resumption_under_a_running_leader_is_recorded_once_in_that_leaders_term` in `consensus` fails without the fix.
