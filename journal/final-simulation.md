# One dispatcher, wider seeds, and the last runs of the simulator

All runs used one 32-core Xeon that was busy with builds and benchmarks. The diagnoses are model-labelled.

## One dispatcher

The node and the simulator each routed the machines' outputs, and only the node did three things. It sent a link's responses
after a step's other outputs, it did not wake the router for executed calls, and it passed a blame to the query queue and the inspector.
`dispatch_outputs` now makes these decisions for both. Each host only maps a `Delivery` to its queues and sockets.

| Rejected option | Why |
|---|---|
| A trait with a method for each destination | Twenty one-line methods in each host, and no more shared logic. |
| Sending a blame through the router, which would pass it on | A resent call could reach the executor first, and the crashed thread may hold the router's lock. |

All ten ranges of 200 seeds then failed at once, because a blamed live query fails with `procedure_failed`. That is documented, but had never been simulated.
The check accepts the error for as many distinct queries as nodes have crashed in.

## A proof of a majority that expired on a lossy link

The new dispatcher gave every scenario's seeds another course, and `links_of_100_ms_with_loss_cause_no_election_and_move_no_stream` failed.
With 60 seeds for each scenario in place of 10 (`CURLEW_SCENARIO_SEEDS=60`), it failed in 2, and the 118 other tests in none.
So about three in ten unrelated changes would have broken it.

A follower stopped serving for 80 ms, because its proof of a majority passed 1 s. The proof's age had three parts, each of which can include a retransmission of 300 ms:
the leader's own proof, the heartbeat's delay, and the delay of the follower's *latest response*, by which the leader converted the time to the follower's clock.
The third is avoidable, since every response gives a lower bound of the clocks' offset. The leader now keeps the highest bound, less 1% of the elapsed time for drift,
and drops it if a response shows that the follower's clock has stopped (`clock_offset.rs`). The scenario then passed 300 of 300 seeds, unchanged.

A wrong guess was that the latest response is nearly always prompt, because a retransmission ends in a burst. A second loss within the burst leaves a late one as the latest.

## Wider seeds

Random seeds gained slow and lossy links, a replica, and actions with presence. The manual had said that scenarios cover replicas, but none did.

The first 1,000 seeds had one failure, which was outside the fault model: a replica started a recovered epoch as its only voter, and then lost its disk. The cluster asked for another
`curlew recover`, as it should. The replica's disk is now damaged only while no other is.

Seeds with a split or a restore still have no replica and no actions, and no seed promotes or demotes a member.

The traces also show that a node which has just started or joined can advise `curlew recover --lost` for some tens of milliseconds, until its peers answer. That was not changed.

## Planted bugs

The first whole run on the new engine caught 61 of 63, with `--count 3000`.

| Bug | Result | Repair |
|---|---|---|
| `fire-task-twice` | Its edit still matched, but did not compile, which ended the run. | It names the function's module. `plant` reports such an error and goes on. |
| `release-own-parked-attempts` | Missed, also by its scenario. The new scheduler parks a call before it enters the window, which ends the livelock by itself. | The planted bug removes both guards. |

A second whole run at 8d6136f5, with the wider seeds, caught all 63. The latest first failure was at seed 692. Without LTO and on four threads, it took about 25 minutes.

## Bugs that the sweeps found

Each has a test that fails without its fix. None lost data.

| Seed, and source | Failure | Cause | Fix |
|---|---|---|---|
| 12952 and 15665, at 5503c20f | **A wrong answer.** A live query kept its old result through later commits. | After a switch of nodes, a connection's watches are bound one by one. The first counted as settled because its interval began at the group's sequence number, although no frame could be sent yet. That assumes that two runs at one sequence number agree. Here the new node answered with a blame, whose empty read set no write invalidates. A time limit, or a query that reads the time, can differ too. | A watch is settled only if its client was sent that very result (`watches/group.rs`). Both seeds then pass. |
| 1844, at 89ef910d | **A wrong answer.** `curlew member readmit` said that the cluster lacks 0 of a node's records. | The node came from an abandoned recovery, which had committed the end of an old leader's log. It returned to the old epoch, whose next leader had replaced those entries. The count looked for a later term only in epochs that another recovery had ended. | It also takes the term of a running epoch, and gives no count. |
| 7463, at 5503c20f | A standalone gateway never became ready again. | It learned the members only from a status on its active link. Its one address was removed 90 ms after that link became active, before the next status. | A shard that is not serving learns them from any serving node. |

The first could not show while the simulator had a dispatcher of its own. Seeds 8,000 to 21,999 had all passed at 4e73db8c.

## Comparing the engines

`compare_engines 1000000 100000 2` at 5503c20f found no difference in a million new programs, in 19 minutes on two threads. Compiled code finished 868,230 of them.

## Import cycles

Two tests each checked one directory, by searching for module names. `scripts/check_import_cycles.py` replaces them. It follows re-exports to the file that defines an item,
and so it found over 20 groups of files that import each other, in 11 of the 15 crates that it reads.

Moving shared types to their own files removed every cycle of `curlew-storage`, `curlew-protocol` and `curlew-queue`, of the node's transport and of the gateway's server, and most of those in `curlew-types` and `curlew-node`.
**The goal of no cycle is missed.** `scripts/import_cycles.txt` lists the imports that close the remaining ones, and CI rejects any other.

| Crate | Listed imports | What removing them takes |
|---|--:|---|
| `curlew-replica` | 50 | `Output` names every machine's inputs, whose types have methods that take an `Outbox`. About 70 types would move to a lower layer, and their fields would no longer be private. |
| `curlew-state` | 41 | `Version`, `Overlay` and `Transaction` get methods in many files, and hold those files' types. The state must be split, not only moved. |
| `curlew-compiler` | 24 | Builtins call back into the interpreter. An indirection would be on the path of every call. |
| Five others | 15 | Mostly pairs of types that refer to each other. |

## Duplicates

A search for six or more identical lines found 19 pairs in Rust source. Those that were read are parameter lists, fields of command-line options, or test set-up. None was merged. A search for public items that nothing uses found none.
The record codec (`batch/codec.rs`), the WebSocket framing (`curlew-websocket`) and the running of a call (`Interpreter`) already stood once.

## The mixed-version scenario

CI ran it without the feature `test-next-version`, so it returned before the last member's upgrade, and never finalized one. The job `build_next_version` now runs it with the feature, for 80 s more.

## The sweeps

Even seeds run compiled handlers, and odd seeds only QuickJS. Every change to the servers' timing gives all seeds another course, so only the last row speaks of the final code.

| Source | Seeds | Failures |
|---|---|---|
| 4e73db8c | 8,000 to 21,999 | None |
| 5503c20f | 0 to 20,999 | 7463, 12952 and 15665 |
| 89ef910d | 0 to 9,999 | 1844 |
| 769c0db3 | 0 to 5,999 | None |
| cfa5971c, the final servers | 0 to 44,999 | 21921 |

**The target of 100,000 seeds on the final code is missed.** A release build with LTO runs 5,000 seeds in 2 minutes on 20 free cores, so the sweep needs 40 minutes, or about 780 core-minutes.
Beside the full test suite it ran at less than half of that rate, and it restarted after each of the last two changes to the servers.

Seed 21921 is the simulator's error, and is not fixed. The operator sent `member remove n0` to a paused node, and readmitted n0 meanwhile. The removal succeeded 3 s later, and the other four members
served. The simulator's list of members still had n0, so it waited for n0 to become ready. It probably took that list from n0 itself, which had just resumed from a pause and still reported that it led.
