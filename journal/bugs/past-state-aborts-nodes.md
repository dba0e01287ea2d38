# A withdrawal under a rule that scans an index aborted every node (UR1, UR4)

**Found by** an independent model tester of the gateways, in [the fix of K12](listener-misses-permitted-events.md). No release has it.

**How it showed.** A room's rule scanned an index. A ban was followed by 1,100 inserts in that range, and every node with such a listener aborted (UR1). So did a node whose check was
pending across a deploy that removed the last access function, once the new code had scheduled a new kind of task or moved a row (UR4).

**Cause.** When a past state could not answer a read, it set a flag and returned the present value. The flag discarded the verdict, but only after the rule had run. Meanwhile the rule saw
present index entries beside past rows, or a present task beside the past catalog, which broke two assertions of the read path. The tests of those limits scanned only tables.

**Fix.** Once the flag is set, every tree is empty. An empty state breaks no invariant, and the verdict is still discarded. An index scan cannot lose its table between its two steps,
because a deploy that drops a table drops its indexes. It costs nothing.

**Tests.** In `state::past_states`: `an_index_scan_past_the_limits_returns_no_later_entry` and `a_state_whose_values_were_not_kept_returns_no_later_row_or_task`. Both hit the assertion without the fix.
