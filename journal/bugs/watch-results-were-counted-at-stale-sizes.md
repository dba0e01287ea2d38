# Watches ended for memory that was already accounted for

An independent model tester of live queries found two cases.

**Symptoms.** One user's 72 results of 1 MB ended every watch of a gateway thread, including other users' watches of one row. Ten lists that each
grew to 4 MB and were emptied again got `limit_exceeded` for the connection's 32 MiB.

**Cause.** Eviction removed evaluations until the allocator's total fell, but a settled watch holds its result until it ends, after that loop. A watch
was measured with the result that its client still had, and kept that size once it had settled.

**Fix.** Eviction subtracts each removed result from its own total. A watch that settles takes the size of the result that was sent.

**Cost.** None. **Tests.** `watches::scenarios::past_the_budget_of_results_only_the_largest_settled_watches_end` and
`a_result_that_has_shrunk_no_longer_counts_for_its_old_size`.
