# Copies of an application's top level counted against nothing

The known issues listed two cases, from [the design of the deploy's check](../top-level-limit.md). Reading the code for the fix found a third.

| Case | Fix |
|---|---|
| The check left out the watch workers, the rechecker and the inspector. | It counts them. |
| Each interpreter kept the previous bundle too, which doubled the copies after a deploy. | It keeps two only if each fits half of its share. |
| A node that joined later, or restarted with less memory, loaded every copy. | The copies share a budget of half of the memory (`curlew-script/src/top_level_budget.rs`). |

A load reserves the greatest size of a top level before it runs, and then its measured size. If that does not fit, the thread waits for its turn to hold the one copy outside the budget, and drops it after its request. The executor
always keeps its copy. The node logs a warning once.

Two simpler designs were rejected. Refusing the load would leave a ready node that fails most queries. Refusing to start would stop a cluster that restarts with less memory, or whose application the earlier check accepted, before anybody could deploy a smaller one.

## Cost

The deploy's limit is lower: by 28% with the default threads of 32 cores, and by half with those of 4. On a node that is too small, a request on a thread without a copy runs the top level first, one at a time, and gets `overloaded` after a
wait of 4 s. With less than about 2 GiB, the threads also take turns to load a new bundle.

An independent model tester of the fix upgraded a node of 1 GiB whose top level of 70 MiB release 0.4.0 had accepted. Under 16 callers and 16 live queries, on a busy machine, it served a fifth of the calls, and 8 of 321 queries got
`overloaded`. No answer was wrong. Its peak was 604 MiB, against 793 MiB.

## Tests

`a_node_that_is_too_small_for_the_copies_of_a_top_level_stays_within_its_memory`. The two tests of the deploy's check use a node with twice the memory, which has the same limit of 21.3 MiB with its 12 interpreters.
