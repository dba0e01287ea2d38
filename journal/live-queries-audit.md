# The independent test of live queries

A model that wrote none of the live-query code made these checks, so all findings are model-labelled. Everything ran on debug builds,
on a shared 32-core Linux machine with a load average of 50 to 150. The times show orders of magnitude only.

No check found a result that differed from the query's at its `seq`. Two found results that were marked live while they were stale.

## Findings

| Finding | Found by | Outcome |
|---|---|---|
| A node that resumes after a freeze answers fresh pings without `behind` before it has caught up. The TypeScript client takes that as live, with results as old as the freeze. It lasted 30 to 80 ms. | The audit, seed 2, twice | Fixed: a gateway says `behind` for 1 s after a pause of over 1 s. `a_gateway_is_behind_for_a_second_after_its_process_was_paused_for_one` |
| By default, a Rust or Python watch stayed live for 20 s on a frozen node. | Reading the code | Fixed: a client with a watch pings after 2 s of silence. `watches_stop_being_live_within_3_s_of_their_nodes_freeze`, and its Python counterpart |
| In TypeScript, `mutate` did not wait for a query that throws, so its old error was still there afterwards. | Comparing a watch with `query` after each mutation | Fixed: `a mutation also waits for a query that throws…` |
| Twenty endless handlers of one subject made another subject's 80 ms query 1.5 s late, and not live. | The isolation trial below | A fourth lane of workers brought that to 0.6 s. Queries of over 200 ms still share their lane: a known issue. |
| The Rust and Python clients do not measure a backlog on their own link. | Reading the code | A known issue |

## The simulator

The model of the application gained eleven queries. The check treats every statement about a cursor alike: a result, a heartbeat of
an event stream, and the advance of a connection's other watches each claim that the last result holds there.

The first 12,000 seeds compared 728,000 changed results. Of those seeds, 8 failed to finish their requests beside a sealed or removed
node, and none failed a check of live queries. The simulator's operator and its recovery checks have been rewritten since.

At `855c3c0`, 5,998 of seeds 0 to 5,999 passed. Seed 2331 failed a check of seals, and seed 2768 one of a room's gap notice.

Ten planted bugs were each caught by seed 138. They were not planted again after the session that only watches was added. What went wrong on the way:

- A gateway that ignores an overdue link was not caught, and the run's event count hardly changed. It presumably leaves such a node
  first. That planted bug was dropped, so the seeds say little about that flag.
- A gateway that waits 60 s for a starved watch was caught by one seed in 2,000. Every session mutated, and a session that mutates stops
  being live after 250 ms by itself. Each seed with watches now also has a session that only watches.
- No simulated query takes time, so 400 seeds had only 15 `behind` frames. Some seeds now delay the threads of live queries on purpose.
- `$getLastMutationId` is not in the seeds. The audit checks it.

## The audit on real processes

[The audit](../audit/curlew_audit/watches/README.md) lists 16 promises of the docs. An oracle that asks the cluster for the query's result cannot name a past
`seq`. So the one mutation only overwrites rows, each call is retried until it is acknowledged, and the replies give the state at every record.

`python -m curlew_audit.watches --binary ../target/debug/curlew --seed SEED --duration-s SECONDS`:

| Seed, seconds | Faults | Writes | `results` frames | Results checked at a `seq` | Verdict |
|---|--:|--:|--:|--:|---|
| 1, 100 | 25 | 16,083 | 89,147 | 637,968 | Held, but an error in the audit skipped the two checks of deadlines |
| 2, 200 | 48 | 31,603 | 171,782 | 1,218,999 | Five stale answers to pings, after two freezes |
| 2, 200, with the fix | 47 | 28,761 | 151,812 | 1,078,445 | All held |
| 3, 150 | 33 | 17,510 | 85,825 | 613,848 | All held |

That is about 150 writes a second and 140 watches. The audit tests faults, and not capacity.

## The TypeScript client, as a user

These were one-off scripts on three nodes.

- Six clients made 11,489 optimistic inserts into plain, slow and paged lists, through 27 kills and freezes. In 98,138 checks no row showed twice,
  vanished or outlived its failure, and no two live queries disagreed.
- A React page in strict mode had paging, changing arguments and optimistic updates, through 6 kills. None of its 2,937 commits was wrong.
- Watches of 23 unusual values, such as `-0`, bytes, reordered keys and `__proto__`, equalled `query` in both encodings.
- The 4,097th watch, results of 42 MB on one connection and one result of 9 MB each got the documented error, and the other watches stayed live.

The isolation trial timed a healthy watcher from a mutation's send to its listener, for 6 s at 40 writes a second. The node had
`--query-threads 2`. Every write invalidated every query.

| The healthy query | Beside | p50 | p99 |
|---|---|--:|--:|
| One row | nothing | 2 ms | 12 ms |
| One row | 20 queries of 200 ms | 3 ms | 13 ms |
| One row | 300 endless handlers of the same query | 5 ms | 18 ms |
| One row | a result of 4 MB that changes whole | 3 ms | 12 ms |
| One row | 1,000 such results of 15 KB | 12 ms | 31 ms |
| One row | 4,096 small queries | 10 ms | 25 ms |
| One row | a query of 200 ms on the same connection | 307 ms | 450 ms |
| 80 ms | 20 endless handlers | 576 ms | 923 ms |
| 300 ms | nothing | 496 ms | 758 ms |
| 300 ms | 20 endless handlers | 1,645 ms | 3,429 ms |
