# Concurrent calls took the node's last memory (TS4)

An independent model tester of the state found it, in the fix of K25 ([node-memory-limit.md](node-memory-limit.md)).

Under `ulimit -d` of 1 GiB, eight queries that each allocated 120 MiB aborted the node within seconds. Each interpreter grew until the kernel refused,
so the next mapping of the trees failed. Nothing counted the threads times the limit of one call, under a cgroup either.

A call now has a base of a 256th of the node's memory, at most 16 MiB, which ends at a step of 4 MiB. Each further step comes from one budget
of the process: an eighth of the node's memory. The first call that finds it empty leaves it, and may grow to its own limit. Any other is stopped with `memory_limit_exceeded` and a message that
names the other calls. It unwinds without the budget, because the engine handles small failed allocations badly. The end of a call unmaps everything past the base, so an idle
interpreter holds none of the budget.

The first attempt had no such exempt call. The node stayed up, but the eight queries grew together, and none of 1,200 succeeded.
Waiting for the budget was rejected: calls that each hold a part would wait for one another. A bundle's top level does not count. Its memory stays for as long as the
bundle is loaded, so counting it would make an application that fits the node fail for good on some threads. But a top level of 100 MiB, in
every thread, still aborted the node. The leader now refuses a deploy whose copies would take over half of its memory. A stored bundle is not checked, nor is
a follower with less memory or more threads. A load that the kernel refuses memory no longer falls back to the first release's globals; that has no test.

Cost: a large call can be rejected because of others, which spends an attempt if it is a task. Below 4 GiB, the base that stays resident is less than the former 16 MiB.

Tests: `size_limits::a_deploy_is_refused_if_the_copies_of_its_top_level_do_not_fit_the_node` and `size_limits::concurrent_calls_share_a_memory_budget_that_follows_the_memory_limit`, end to end.

## What the fix broke (TR6)

An independent model tester of the fixes ran eight anonymous queries of 100 MB on a node of 2 GiB. About half of another caller's mutations of 40 MB were
rejected with `memory_limit_exceeded`, and so were most queries. The budget was first come, first served for all threads.

Half of the budget, and at most 512 MiB, is now reserved for mutations and tasks: a query thread cannot take it. The total is unchanged, so the bound that fixed TS4 holds.
From 2 GiB on, the reserve holds one call of the largest size. A second exempt call for writes was rejected, because it would add 128 MiB to the peak of the smallest nodes.
`size_limits::large_queries_leave_memory_for_a_mutation` shows the fix.

Cost: concurrent large queries are rejected sooner. In the reproduction 95% of them are, up from 87%, while every mutation and task commits.

## Calls wait for memory (the rest of TR6)

Large queries still got other large queries rejected. Waiting had been rejected for fear of a deadlock, but the exempt call needs nothing more and ends within its time limit. So a call that finds the budget empty
now waits, in order, to become the exempt one. The executor's thread goes first. A trial run of at most 50 ms does not wait: it ends as overdue, and is repeated on a worker.

Two things failed on the way. Moving only the engine's deadline left the request's limit of 1.5 s, and a quarter of the tester's queries got `time_limit_exceeded`; the interpreter's clock now leaves the wait out.
And the executor told an overdue run by the clock, which would have recorded a stopped trial as a failure; it now uses the error's code.

In the tester's script, all 96 queries then succeeded, where 95% had been rejected. The cost: waiting calls hold their threads, and a mutation that runs alone can delay all writes for one more call's time.
With 16 callers of 100 MB on a machine with a load average of over 100, the slowest small query took 1.6 s in place of 0.2, and none was refused. Large mutations also wait behind large queries: 4 committed and 4 were rejected, against 16 and 34.

A call that has waited 8 s [is refused](memory-wait-rejects-call.md).

`large_queries_that_fit_the_node_together_are_not_rejected` was expected to fail. `concurrent_calls_share_a_memory_budget_that_follows_the_memory_limit` waited for a rejection, and now requires none, and a peak resident size within the limit.

## Open: a follower's copies of the top level

Only the leader checks them. No small fix is sound:

| Option | Why not |
|---|---|
| Check against the replicated size limit, which has the least memory of the voters | It lacks their thread counts and the nodes that do not vote. It also cannot cover a node that joins later, or restarts with less memory. |
| Let the follower refuse to load the bundle | It would fail every query, and every write once it leads, although the copies may fit in practice. |
| Let the follower use fewer interpreters | This is sound, but the thread pools have a fixed size. Resizing them at each deploy is a feature. |

`a_deploy_is_refused_if_the_copies_of_its_top_level_do_not_fit_a_follower` is expected to fail.
