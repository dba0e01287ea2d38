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
that crashes for every caller still stops one node for each.

## Cost and tests

One hash of each query's arguments, and one of each mutation's id. A recurring task that witnessed a crash needs an operator, whom the metric of failed tasks tells.

`faults::procedures::a_query_in_which_a_node_crashed_does_not_run_on_the_next_node` and `tests::blamed_reads` in `curlew-replica`.
`blamed_tasks_commit_as_failures_without_running` asserted that the next occurrence runs, which is the bug. It now asserts the opposite, and so does the simulator's model.

## Gateway threads and `verify`

Two reviews built no fix for these, because an id alone stops no crash: all nodes hashed at once, and a retry differs in its bytes. No input is known to crash either, so the tests inject the blame.

**`verify`.** The node that gets the request now hashes first. Meanwhile it repeats the existing message "still hashing" to the others, which keeps their versions pinned. A crash then stops that node alone, and for ten minutes
every node refuses to hash. The threads of a parallel run inherit their caller's id. A member of 0.4.0 would unpin after 10 s, so the members still hash together at cluster version 1.

**A node's gateway** (`curlew-gateway/src/crash_guard.rs`) names each input by what its retry repeats:

| Input | Its id |
|---|---|
| An HTTP request | Path, query, `Authorization` and `Content-Length` |
| A WebSocket message of over 128 bytes, while it is decoded | Subject and unmasked bytes |
| A decoded frame | Subject, and the token, or the name, arguments and rooms |
| A token on a token thread | The token |

A blamed input gets `unavailable` with the outcome `unknown`, since an earlier attempt may have committed. On a WebSocket that closes the connection.

The client's address and its subject were both rejected as ids. The likeliest crash is a failed allocation, which some innocent request witnesses, and they would then refuse a whole proxy or a whole backend on every node.
For the same reason, probes, pings and the request that opens a WebSocket have no id.

The costs: `verify` takes twice as long and pins its version for that time. A node's gateway hashes each frame once or twice. A client library whose frame is blamed reconnects until the blame ends, and its other calls wait.

Tests: `crashes` in `curlew-gateway`, `crash_report` in `curlew-node`, `a_verification_does_not_hash_again_after_a_crash_in_its_hash` and `router::verification` in `curlew-replica`.

**The answer to a call** had no id at first, although a retry gets the same answer. A pending call now keeps the id of its frame or HTTP request, and the shard unpacks and encodes the reply under it. The shard also takes an
HTTP call under that id. It costs 24 bytes for each pending call, and one more lookup for each reply. Tests: `the_answer_to_a_call_is_handled_as_an_input_that_a_crash_blames`, which was expected to fail before, and
`a_shard_handles_an_http_call_and_its_answer_under_the_id_of_the_request`.

## The search for a call's outcome

A model review of the journal noted that this search had no id since it was batched, and that it preceded the check for blame. Giving it the call's id would not help, because a blamed call is searched in order to record its failure.
So the search has an id of its own, and the executor refuses such a call on arrival, with the outcome `unknown`. No trigger is known. Test: `a_call_whose_search_is_blamed_is_refused_without_a_search`.

A batch's search interleaved its calls, so its crash named none of them, and the retry stopped a second node. Blaming the whole batch would refuse innocent calls, and their sessions, for ten minutes. Each call is now searched alone.
That undoes an optimization whose [measured gain](../executor-core.md#searching-sessions-together) was within the noise. The cost was not measured again.
Test: `a_call_is_not_searched_again_after_a_crash_in_the_search_of_its_batch`. Its expected-to-fail form blamed the batch's id, which no longer exists. It now blames the id that is running during one call's search.

## Open

- **The applier cannot be fixed by blame.** A record is applied only after it has committed, so its caller may have been answered, and later records were computed on top of it. A node that skips it has lost a
  committed write and has another state than a node that applied it. A node that refuses to go on has stopped. Applying on one node before the commit would need a second copy of the state to roll back to, and would put the
  apply into every write's latency. Test: `a_crash_in_the_applier_names_its_work`.
- **A gateway's work outside one client's input** has no id: a join's or a live query's result, an event's fan-out, a timer, a TLS handshake, the parsing of an HTTP head. An event reaches all gateways at once, before any could warn another, and the
  others have nothing that a retry repeats. A standalone gateway has no peers to warn. Test: `an_event_is_handled_as_an_input_that_a_crash_blames`.
