# A retry carried a crash to the next node (K17)

The journal knew it ([engine-containment.md](../engine-containment.md)): only mutations and single attempts of tasks were blamed. An independent model tester of the executor
then found a trigger ([E1](values-that-readers-cannot-encode.md)), with which `curlew log` stopped one node after another.

## The fix

A crashing thread already reports the id of its work to the peers. Now these have ids too, and fail on every node for ten minutes after a crash:

| Work | Its id | A retry gets |
|---|---|---|
| A query, also a join's | Subject, name and arguments | `procedure_failed` |
| A room's access function | Subject and room | `procedure_failed` |
| The check of a mutation's arguments on the link's thread | The mutation's | `procedure_failed` |
| Formatting a record of the log | Epoch and record | The page ends before it. A read that starts there gets `failed_precondition`, which names the next record. |
| Opening an export, a page of it, an import's check | The request's contents | `procedure_failed` |

A recurring task in which a node crashed is now failed until `curlew task retry`. Postponing its next occurrence by ten minutes would only have stopped the nodes more slowly.

A query's id includes the subject. Without it, a crash that an innocent query merely witnessed, such as a failed allocation, would refuse that query to everyone. So a query
that crashes for every caller still stops one node for each. A crash in a gateway's own threads, in applying a record or in `curlew verify` blames nothing. None has a known trigger.

## Cost and tests

One hash of each query's arguments, and one of each mutation's id. A recurring task that witnessed a crash needs an operator, whom the metric of failed tasks tells.

`faults::procedures::a_query_in_which_a_node_crashed_does_not_run_on_the_next_node` and `tests::blamed_reads` in `curlew-replica`.
`blamed_tasks_commit_as_failures_without_running` asserted that the next occurrence runs, which is the bug. It now asserts the opposite, and so does the simulator's model.

## Open: gateway threads, applying and `verify`

No fix was built, in two reviews. An id alone would make the tests below pass and stop no crash:

- **The applier.** Every node applies a record once it commits, so they crash together. Refusing it afterwards would lose a committed record, and the later ones were computed on top of it.
- **`verify`.** All nodes hash at once, before any could warn another, so blame would only refuse a second run on a cluster that has already stopped. One node would have to hash first while the others keep their versions
  pinned, past today's 10 s. That needs new peer messages, and doubles the time of every `verify` and of the memory that its old version holds.
- **A gateway thread** may crash before it has parsed what would identify the request, and a retry differs in its bytes: the WebSocket mask, the request id, the token. The only stable id is the client's address,
  which behind a proxy would refuse everybody. A standalone gateway also has no channel to the other gateways.

No input is known to crash any of them, so three tests that are expected to fail check only for an id of the running work:
`the_hash_of_a_verification_runs_as_work_that_a_crash_blames`, `a_crash_in_the_applier_names_its_work` and `a_gateway_handles_a_request_as_work_that_a_crash_blames`.
