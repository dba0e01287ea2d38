# Checking recovery in the simulator and in a model

## The problem

The simulator's random recoveries followed only wiped or moved disks, with every member answering. Its checks assumed one history at a time, and one flag then excused any lost
or replaced entry. So it could not have found any of the faults that led to [sealed recovery](sealed-recovery.md), and said nothing about the new rule.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where a recovery beside other sides runs | A phase of its own in a quarter of the seeds, which damages disks and changes members itself. | One more fault among the others. The budget of damaged disks has no meaning across sides, and most seeds end before a 2 s probe round and a readmission. |
| How the operator acts | It reads statuses and refusals, and runs the command that they name. So wrong advice fails a seed, as in bugs 4 and 7. | A fixed script, which tests only the order that its author expected. |
| What a member "held" | Its disk, copied and read as `export --data-dir` does, when the epoch starts. The check repeats at the end, since the old side can commit an entry later. | The node's report, which is what the product decides by. |
| Conflicting entries in one epoch | Each epoch has a count of the entries that its own quorum has committed. Only later ones, which a recovery committed, may differ. | The old flag. It also excused a recovered epoch that lost its own writes. |
| "A refused command changes nothing" | Each seal, epoch start and move lists the commands that can have caused it. The seed fails once all of them have been refused. | Comparing disks before and after, which load and concurrent commands defeat. |
| Finding a seal request or a vote on the network | The first 256 bytes of the message's debug text. A counter and a planted bug fail if that text changes. | A method on the production type for the simulator alone. |
| The model's checker | `stateright`, as for the rejoin model, with sets as bit masks. | Python, like the prototype. |

A split is a longer outage than any other fault. In the first sweep, one session built a backlog that an 8-entry queue could not drain in 60 s, which is
[a known delay](bugs/session-backlog-pauses.md). A session then made no new request during a split while 48 were pending. [A later review](review-of-unsafe-code-and-tests.md) removed that cap.

## Bugs found

Each has a test in `curlew-consensus/src/tests/sealing.rs`. The rates are those of the sweep that first showed the bug.

| | Found by | Bug | Fix |
|---|---|---|---|
| 1 | 1 of 2,000 seeds | `recover` succeeded before the epoch was durable, if the asked node started it. A power loss then left every node sealed. | The node's own report counts only once its id is durable. |
| 2 | 2 of 1,000 | `member readmit` took effect, and then answered "not sealed" as a refusal, after a restart or beside a second command. | Such an answer is `outcome_unknown`. |
| 3 | Up to 4 of 1,000 | The count of missing records was too low, 60 for 63, when compaction hid entries that a later leader had replaced. | The count is unknown without an entry of the fork's term. |
| 4 | 2 of 1,000 | The lost side removed a member that the recovered epoch still had. Its status said "removed", and named no command. | It reports that it is sealed. |
| 5 | 1 of 3,497 splits | `recover` sealed its node, learned of that node's removal, and answered with a refusal. | No error after the first seal is a refusal. |
| 6 | The model, in 10 steps | A node forgot which epochs had formed when it started the next. While that one could not form, a returning majority was not sealed, and the status advised a readmission into the retired epoch. | A configuration lists the formed epochs that it retires. |
| 7 | 1 of 2,636 splits | The lost side removed the unreachable survivor. Once sealed, its status advised `recover`. That command needed neither `--lost` nor `--from`, and displaced the recovered epoch while it served. | A seal holds the members of the epoch that caused it, and `recover` needs each of them or its name in `--lost`. |

The model could not find bug 7, because it takes every silent node as named. The simulator could not find bug 6 until it ran two recoveries in a row, which it now does.

About 15,000 splits ran while these bugs and the checks' own false alarms were fixed. The last sweep, `run --only-splits --first 22000 --count 14000`, passed all its 3,058 seeds.
It took 11 minutes on 5 threads of a debug build, on an overloaded 32-core machine.

## Wrong guesses

- Two records with the same origin and time are the same record. Both sides of a split run a due task in the same millisecond. Histories are now compared by entries.
- Kept files give the same state hash as the directory. An offline replay of an epoch's first entry uses the default retention, which is hashed. The check compares the last cursor and its branch.
- A node that leaves its seal has a new id. It leaves it when the checkpoint is installed, before it has one, so the first fix of bug 2 missed that case.
- Every member that a new epoch leaves out was named in `--lost`. A recovery also commits an addition that no survivor knew to be committed.
- "A node joins only its latest seal's epoch" needs two commands to matter. With two commands the model also needs a wipe.

## Planted bugs

Nine were written for the new rule, and seeds 0 to 1,999 caught seven at once. To save builds, one copy held all nine behind an environment variable.

- Leaving out a silent member was harmless, because the fix of bug 7 checks the members again after the seals. The planted bug now removes both checks.
- Accepting a late request to seal is not caught by 2,000 seeds. A recovery gives its sender a new id, so the request matters only after an aborted command. It is no longer
  planted, and a scenario in `recovery_beside_majority` covers it.

## The model's sizes

Debug build, one thread each, on a busy 32-core machine. No run found a violation.

| Nodes, members, commands, writes, changes, wipes | States | Time |
|---|--:|--:|
| 4, 3, 1, 1, 2, 1 (one of the four in CI) | 353,589 | 3 s |
| 3, 3, 3, 1, 0, 0 | 2,542,970 | 17 s |
| 4, 3, 2, 1, 1, 0 | 3,467,060 | 30 s |
| 5, 5, 2, 1, 0, 0 | 12,015,040 | 137 s |

## A sweep of 100,000 seeds

Seven seeds failed at a362c4b. The diagnoses are model-labelled, and come from the traces. The next section corrects the simulator's errors.

| Seed | Failure | Diagnosis |
|---|---|---|
| 35089 | A watch is live 2.6 s after a missed commit. | A product bug. The node's subscription thread stalled, so the stream and the watches stopped together, and only a ping with an id started a probe. A shard now probes while it has watches. |
| 71378 | The same | The check's order of commits lacks those of a recovery. It should skip the cursors that the watch already includes. |
| 36479 | A needless gap notice | Both rooms were refused, and the check expects their `left` frames in one order. |
| 68580 | A late task | Two of four voters were cut off. The check applies a later configuration of three to that time. |
| 87206 | A node changes its epoch without a command. | The command had sealed it, but a removed node's role does not show a seal. The check should read the seal. |
| 64049 | A node is sealed without a command. | It heard of a formed epoch, as the rule demands. The check should use the epoch of the node's identity. |
| 42550 | A node never becomes ready. | It was rolled back to the disk of an interrupted restore, which is another cluster. The simulated operator never empties it. |

The probes changed the course of every seed, and seed 1273 then found another bug. A survivor that lost its leader while it caught up after a restart
never advised `curlew recover`. Its status now names the missing majority. Neither fix has a scenario of its own.

## A sweep after the third design

Seeds 2,000 to 66,999 ran at 211b4730, in both engines, as `run --count 5000 --threads 6` on a busy 32-core machine. The target of 100,000 on the final source was missed.
Two failed, and neither lost data. The diagnoses are model-labelled.

**Seed 19309 was a wrong answer.** After a power loss, the new leader needed a voter whose disk had stalled, but which still answered heartbeats. The leader could not commit its first entry,
so its commit index lacked two committed records. The heartbeats still proved a majority, so every node served its state as current, and a watch stayed live without those records.
A leader now publishes a proof, even an inherited one, only after its first commit. The cost is that nodes stop serving if that commit takes over a second.
`watches_stop_being_live_under_a_new_leader_that_cannot_commit` fails without the condition.

**Seed 20217 was the simulator's error.** A node was wiped, and then rolled back to an image with a seal. The wipe had made the checker forget the node's earlier epochs.

| Check | Change |
|---|---|
| `record_boot` (20217) | A wipe keeps the list of earlier epochs. |
| A guest's `left` frames (36479) | Each room of the gap notice must follow at once, in any order. |
| `check_epoch_start` (87206) | It reads the seal, not the role. |
| `check_new_seal` (64049) | It reads the epoch of the node's data, so lost members excuse nothing. A late seal needs a command that ran within 3.2 s of the stall's start, or later. |
| `check_staleness` | It examines the last commit that the watch does not include. |
| Restores (42550) | Disk images are kept, and the operator empties a node on another cluster's disk after 20 s. No seed was shown to reach that. |

The older seeds now take other courses, so their corrections follow the diagnoses above and were not replayed. Seeds 0 to 7,999 pass with all these changes.

`plant` counts SIGABRT and SIGSEGV as catches. `read-later-cell-value` and the bug after it are caught. The other planted bugs were not run again.

### Still missing

[Later work](final-simulation.md) did the first, third and fourth of these.

- Random seeds have no replica, long-distance link, action or presence. The spare node could be the replica, and `check_orders` could run in seeds without a lossy recovery.
- The overload scenario's backlog bound is still the [weaker one](review-of-unsafe-code-and-tests.md).
- The node and the simulator have separate dispatchers. Only the node's passes `Blame` to the query queue and the inspector.
- Only the consensus crate and the gateway's core have a test against import cycles.
