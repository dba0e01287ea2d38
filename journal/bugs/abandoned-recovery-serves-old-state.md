# An abandoned recovery's node serves its old state in place of the cluster

**Found by** an independent model tester who recorded requests under faults.

## How it showed

One cut-off node of five was recovered alone, and stopped. The other four served on, and gave job 7 to a driver. When the node started again, the
four sealed themselves, their gateways followed its epoch, and a second driver got the job.

## Cause

A recovery was final in every case. The manual said that such a node stops the cluster, but it replaced the cluster.

## Fix

A restarted node that leaves its quarantine without a leader now seals itself, if a member of an epoch that it has retired was serving when it
returned, and holds data that it lacks (`seal_beside_serving_rival`). Both sides then wait for `recover --from`, which keeps the other side's files.
The serving side reports that in an optional field, from before its seal until it sees the recovered epoch take part. So the order of the two
sides' probes does not matter, and neither does a crash of the returning node.

A running recovered cluster is still never stopped by lost members. One of its nodes that restarts gets a leader's fence, and does not ask.

That ended the wrong answer, and left the outage. The first decision was to accept it, because letting the majority continue resembled the rule of
release 0.3.0, which took [four rounds of fixes](../sealed-recovery.md) and was removed. That rule guessed from ages and counts. One case needs no guess,
so the majority now serves on if all of these hold:

| Condition | Why it is needed |
|---|---|
| The returning node is the only voter of its epoch. | Only then is its log the epoch's whole log. |
| It has added no entry with data. | Otherwise clients may hold writes that the majority lacks. |
| The majority has committed the node's last entry from before the recovery. | A recovery commits an unconfirmed tail, which the majority may have replaced. |
| It has not served since its start, and the majority has served past it. | A running recovery is final. |

The node then seals itself and counts its epoch as never formed (`has_unused_epoch`), which is the state that an interrupted recovery already had. The
majority checks the third condition only while the node is in quarantine. Checking it for good would stop the cluster days later, at a compaction.

## What was rejected

Letting the serving side win against any restarted recovery. If the recovery was in use and lost members run against the manual's advice, they would go on
giving out jobs that the recovered side has given already. Counting only clients' writes, so that a recovery which has run a task yields too, fails for the
same reason: listeners may have seen that task's assignment.

## What remains

If the abandoned node never stopped, or starts while the cluster is down, nothing tells it from a recovery that is in use, and it wins.
The other side keeps its data. A recovery with a write, even a task's, or with several voters, still stops both sides. "Abandoned" and "in use, and restarted
beside lost members" leave the same disks.

## Cost

If every recovered node is down, and the lost majority is started against the manual's advice, the recovered nodes now need `recover --from` when
they return. Before, they won by themselves. A gateway that followed an unused recovery needs its epoch file deleted, which its status says.

## Tests

`tests/abandoned_recoveries.rs` in `curlew-consensus`, and the end of
`faults::a_standalone_gateway_follows_a_recovery_and_never_returns_to_the_retired_epoch`.

That test and `faults::a_returning_majority_that_writes_is_sealed_at_first_contact_and_displaces_nothing` had asserted that restarted nodes win
against a serving majority. The first now asserts the stop, the refusal and the kept files. The second pauses the recovered nodes in place of
killing them, and keeps all of its assertions.

The simulator's check that only a command or an unretired epoch explains a seal failed for seed 677. It now also accepts the seal of a process that
has never been ready, if an epoch that its own has retired has had a leader since.

`unused_recovery_that_starts_first_does_not_replace_a_majority_that_has_written` is the expected failure for what remains.

## The independent test

An independent model tester of the fix returned such a node to real clusters of three and five voters, with and without a write, after a kill and
after a stop, and followed that with a readmission or a second recovery. No two sides served. A member that runs 0.4.0 does not know the exception, so
it seals itself, and its seal stops the others. The manual now says so. A returning node that runs 0.4.0 wins, as in that release.

## Two voters

The first condition above was too narrow. What it needs is that the node's log holds every committed entry, and that is true of either voter of two. Two things had to change with it:

- The second voter's admission adds configurations, and may give it a checkpoint. So "no entry with data" became "its last record is the one at which the recovery started".
- A quarantine ends only with a quorum. The voter that returns alone, or after the other has given up, would have waited until the majority compacted the shared entry, and then have
  sealed it. It now gives the epoch up after one quarantine, without a quorum.

The first version also counted a voter whose log ends in a joint configuration with a third. Every quorum of that one includes it, but the next configuration commits without it.
Rereading the change found that, and `voter_whose_log_ends_in_the_admission_of_a_third_does_not_give_up_its_recovery` shows it.

`majority_keeps_serving_when_an_unused_recovery_of_two_nodes_returns` covers both orders, three delays, and a later compaction.

The simulator's seed 1110, in which a sole voter gives its epoch up, made no progress. Its operator runs the commands that a status names, and this node's status named none: it only said to empty the directory. A readmission
works there too, and needs no access to the machine, so the status now names both. That operator also waited until every formed epoch was retired, which one that was given up never is. It now
exempts an epoch that every node has left, if the serving one holds all its records.

With three voters no single node can know. It has the same disk whether the recovery is unused, or the other two have acknowledged writes without it. In the second case the lost members must
stop at their first contact with it, and they get the same report in both. `majority_keeps_serving_when_a_node_of_an_unused_recovery_of_three_returns` is expected to fail.

An independent model tester of the fix followed the advice to readmit the two nodes of an unused recovery. They rejoined and voted, but stayed unready, because their own gateways had stored the abandoned epoch.
That refusal is right, so the advice now includes deleting the gateway's file and a restart. With a write, the majority sealed itself, the returning nodes did not serve, and `recover --from` continued the majority.

That tester also returned one and two upgraded nodes to a majority that ran only 0.4.0. They sealed it, served their older state, and gave a job to a second driver, as 0.4.0's own nodes can. That release does not report
that it was serving. Counting every such member with later entries as serving would seal a recovered node that restarts beside an ordinary lost member, so it was not built.
`returning_recovery_does_not_replace_a_majority_that_runs_release_0_4_0` is expected to fail.
