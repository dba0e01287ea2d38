# The simulator

## Problem

The node is nine state machines on separate threads, over Raft, a log, checkpoints, gateways and clients. Each part had
its own seeded tests, and all of them passed. Nothing ran the parts together under faults often enough to meet rare
interleavings, and a failure on real processes does not replay.

## Decisions

**Check against the committed order while the run goes on.** The alternative was to record what clients saw and search
afterwards for an order that explains it. The simulator can see each entry as a driver commits it, which is earlier than
any client can. So it needs no search, a failure stops at the first wrong frame with the trace just above it, and a lost
entry is caught even if no client had heard of it. A serial model of the application predicts each record, which
checks the overlay, the tasks and the deploys at once.

**A tree of histories, not one log.** A forced recovery may commit a survivor's tail that contradicts what the lost
majority committed, within the old epoch's indexes. An entry is therefore named by epoch, index and term, and a branch is
allowed only after a majority was wiped. Clients' cursors must always point into an epoch's first branch.

**Observe outputs instead of adding hooks.** Recovery paths are counted from the messages between machines and from the
status text. An executor is abandoned from inside the interpreter's clock callback, where a watchdog's call would land.
The price is that rewording a status makes a count zero, which `run` reports.

**Settings are drawn per seed.** With default limits a few hundred records never cause a checkpoint, a gap or an expiry.
Independent draws rarely enable the faults that matter together, so an eighth of the seeds has only faults that put
listeners behind, and an eighth only those that strain quorums. Bug 9 came from such a seed.

**Regressions are scripts, not pinned seeds.** Any change to the code moves a seed's course. The scenarios of bugs 1, 4,
5, 7, 8 and 9 were each run with the fix taken out, and failed.

A seed takes about 75 ms of CPU for 18,000 events and 8 simulated seconds. Every event is a boxed closure and every peer
message is encoded. That was fast enough, so nothing else was tried.

## Bugs found

The seeds are those of the source at the time.

1. **A rolled-back founder overwrote committed entries** (seed 56). Restored to its first configuration, it was the only
   id in it. So "every member has answered" held at once, and it elected itself before a peer could expose its disk. It
   now waits for the members that the configuration awaits. Scenario `rolled_back_founder`.
2. **One wrong clock won against a delayed report** (seed 1448). Of two samples, the one nearer to the previous estimate
   was chosen. A correct report that a partition had held was further off than the wrong clock, so cluster time ran
   522 ms ahead, and the wrong clock then kept winning. The previous estimate is now a third sample. Reading that code
   showed a second fault: after a restart there was no estimate, so a slow clock could freeze every task. The last
   record's time now stands in. Unit tests in `cluster_clock.rs` and `router/members.rs`.
3. **A founder's wrong clock became cluster time** (seed 1021), 7 hours ahead and for good. While an epoch starts, its
   founder is the only voter. A single sample now counts only on a settled voter. Unit test in `router/members.rs`.
4. **A node was ready before its promotion was durable** (seed 3218). One of two lost disks had been replaced, so losing
   another was within the fault model. After power losses no node knew that joint consensus had ended, and the old voters
   had no majority: the cluster asked for a forced recovery. Every node now writes its commit index when joint consensus
   ends, and the promoted one is ready only after that write. Scenario `power_loss_after_promotion`.
5. **A deposed leader confirmed `member add`** (seed 4401) for a member that had since been removed. An answer that needs
   no new entry is a read, and now waits for a quorum's heartbeat. Scenario `deposed_leader_answers_admin`.
6. **A subscription skipped events without a gap notice** (seed 41780, once in 100,000). A slow connection joined a room
   that it was already in. The notice overtook `joined`, so only the older subscription got it. The gateway now repeats
   it after `joined`. Test in the gateway's scenarios.
7. **One wrong clock made fresh calls expire** (seed 7464). A restarting node reports its own clock until it has an
   estimate, and a gateway passed that to its clients. It took a new check to see this, because `call_expired` is always
   a safe answer. Scenario `wrong_clock_during_restart`.
8. **A recovery took writes on one copy although every member was up** (seed 93064). They had answered the operator's
   node but not yet the founder. It showed as a wrong cluster time. The request now says how many members were silent.
   Scenario `recovery_ahead_of_reports`.
9. **Moving all directories undid an acknowledged `member add`** (seed 86911). The new epoch kept the entry, but took its
   members from the last configuration known to be committed. Scenario `move_after_member_change`.

Three kinds of failure were the simulator's own. Its operator expected a member whose addition a forced recovery had
rightly lost. Its gateway host did not allow, as the real one does, that both ends close a socket in one step. And it
took it for a bug when a checkpoint file rotted between its check and its load: the node stops, and repairs itself at
its next start. Only a node with injected disk damage may stop in that way.

## Independent check of those three changes

This is a model's check, by a model that wrote neither the simulator nor the changes. In each case the test was wrong and
no product bug was hidden. Each replacement allowed more than its reason required, so each was narrowed.

| Change | Why the test was wrong | What the replacement also allowed | Now |
|---|---|---|---|
| A node with a corrupted live checkpoint may stop | A file can be corrupted between its check and its load. Stopping is safe, and the run still requires the node to become ready with the right state hash. | Any fatal error on that node, until its next start | Only "cannot load the received checkpoint" |
| The operator adopts a forced recovery's members | `--accept-data-loss` may lose any entry that the survivors lack, a membership change included. | Any member list, such as one without the wiped nodes. It also applied during every later rollback in the run. | Only a list that the cluster once had, and only during that recovery |
| Both ends may close a socket in one step | The real server ignores a close of a socket that is gone, and connection ids have generations, so a new socket cannot be hit. | A repeated close, or a close of an unknown connection | Only a connection that its client closed in that step |

## Two cases found by reading

**A move of all directories undid an acknowledged `member remove`.** This is inside the fault model, and was a bug. The
fix of bug 9 did not apply when the founder's log ended with its own removal. It needs a removed node that stored the
entry but missed its commit, and has the newest log. Choosing another founder is not enough, because that node can hold
the only whole copy of a committed entry. So it founds, stays among the removed names, and a leader removes it once the
others vote. A forced recovery may still lose that removal: the founder may be the only node left. The test
`moved_cluster_keeps_the_removal_of_its_founder` fails without the fix.

**A rollback without a trace to an earlier set of voters can fork.** This is beyond any majority protocol. Take a node
restored to the time when it was the only member, and cut off from the members added since. Its disk and its inputs equal
those of a one-node cluster that restarts, which must serve. The same holds for any majority of an earlier set, such as
two of three in a cluster that grew to five. Waiting for the names in `--peers` would narrow the window but not close it,
and would delay every restart after a removal. The fault model wrongly included this case, and now excludes it. This is
an argument from the code, and no test runs it.

## Four failures after overload control

Seeds 0 to 99,999 ran at `9c8ada0`, which added rate limits and overload control, and four failed. The first diagnosis blamed
the simulator for two, and proposed to lighten its load and to make its operator more careful. All four were the product's.
No check, limit or schedule was changed.

| Seed | Cause | Fix | Test |
|--:|---|---|---|
| 15279 | A full disk cut a frame's write off inside its padding. Recovery completed the padding, which extends the file, so the node could not start. | The padding stays cut off, and opening the log only overwrites. Waiting for space, the first idea, would have kept the node down. | `the_log_opens_on_a_full_disk_wherever_its_last_write_was_cut_off` |
| 21322 | A session committed one call a second under a rate of 8. Admission took completions per second of wall time for the capacity, although the node was idle between retries. So a low limit confirmed itself. Default settings had the same fault with any client that retries in bursts. | The rate is measured over the time in which calls were pending. | `idle_time_between_retries_does_not_lower_the_measured_capacity` |
| 17757 | A session got 6 outcomes a second under a rate of 8, and missed the deadline by a second. The other two were calls that the gateway counted and the node then shed. | A shed call is refunded. | Scenario `session_under_rate_limit` |
| 29387 | A member was removed and added again at once, and still reported ready under its old id. The operator took it for a voter, removed another member, and wiped one of the two voters. An operator's script would do the same. | A removed name is added only once its node cannot report ready any more, and a status lists only voters as ready. | `node_that_missed_its_removal_is_not_ready_once_it_is_added_again` |

Each of the four tests fails with the fixes taken out. With them, seeds 0 to 99,999 ran once at `7a0a81a`, and all passed.

Seeds 0 to 19,999 then passed at `5662022`, and seeds 0 to 99,999 at `136aee4` and at `91d556e`. Each ran once.

## Planted bugs

`curlew-sim plant`, at commit `c416b80`. All 20 are caught.

| Bug | First seed | Caught by |
|---|---|---|
| `acknowledge-before-sync` | 63 | Another entry took a committed one's index |
| `emit-before-commit` | 1 | A read missed a record that had been handed to an applier |
| `trust-wiped-disk` | 107 | A listener got an event that is not the committed one |
| `rename-before-sync` | 2 | A new epoch started without cause |
| `write-to-lent-socket`, added later and planted by itself | 4 | Two threads wrote to one connection |
| `keep-overlay` | 4 | A committed batch was executed on another state |
| `execute-before-log-is-applied` | 0 | The same |
| `forget-outcomes-in-checkpoint` | 0 | A state hash differed from the log's replay |
| `skip-read-barrier` | 1 | A stale read |
| `ignore-read-cursor` | 1 | A read missed what its client had seen |
| `run-key-twice` | 0 | A call committed twice |
| `reorder-session` | 8 | A call committed out of its session's order |
| `refuse-forwarded-call` | 8 | A committed call was reported as not executed |
| `fire-task-twice` | 0 | A task ran that was not scheduled |
| `skip-speculation-validation` | 0 | A call's record differed from the serial model's |
| `drift-interval` | 0 | An interval lost its phase |
| `follow-fastest-clock` | 12 | Cluster time was ahead |
| `omit-gap-notice` | 1 | An event was skipped without a notice |
| `resume-after-whole-record` | 0 | The same |
| `join-ahead-of-stream` | 1 | A cursor passed an undelivered event |
| `serve-without-majority` | 2 | A cut-off node served |
| `never-compact-log` | 116 | The log exceeded its bound |

`checkpoint-misses-override` came later, and fails each of the ten groups of seeds that CI runs. `lose-update-of-full-cell`, `skip-expiry-in-group` and
`checkpoint-misses-cell-value` fail at seeds 0, 2 and 4, each with a state that differs from a replay of the log.

Before the focused seeds were added, `acknowledge-before-sync` needed 523 seeds and `never-compact-log` 24. Each is one
draw, so neither difference shows much.

## The sweep of the second call path

Seeds 0 to 99,999 ran on ce0480d, and one failed. In seed 72967, a cut-off node had "not told a listener". The socket was a WebSocket whose
`hello` had been behind a partition since 2.6 s. The partition ended 5 ms before the check, and the gateway still awaited `hello`, which it
would have refused. So the check was wrong. It now skips a WebSocket from which no frame has arrived, and nothing else.

Nine of the new planted bugs ran against 4,000 seeds. The older ones were not planted again.

| Bug | First failing seed |
|---|--:|
| `omit-previous-without-retry` | 2 |
| `resume-from-newest-cursor-after-move` | 11 |
| `forget-writes-behind-slow-call` | 14 |
| `admit-slow-call-once` | 42 |
| `commit-cancelled-slow-task` | 127 |
| `trust-prepared-admission` | 1 |
| `keep-grants-after-switch` | 1 |
| `ignore-writes-during-access-check` | 9 |
| `end-record-with-each-frame` | 1 |
| `omit-deploy-event` | 179 |
| `redirect-executed-call-as-not-run` | 20 |
| `serve-query-without-majority` | **missed** at first |

The missed bug removes the link thread's check of the node's availability. The likely reason is that the gateway stops sending queries to such a
node anyway, and that the monitor reads the router's state and not the answers. A check of each query's answer against its node's isolation would
rarely see a query. The monitor now offers each cut-off node's link thread a query of its own, as a gateway would that has not heard the node's status.
With the bug planted, seed 0 fails.

## After moves, hedges and slow tasks

At `27abcde`, 5 of 100,000 seeds failed: 2186, 65698, 77245, 82984 and 92085. In each, the leader failed the assertion that only a due task runs. A slow task
was chosen when it was due, and ran on a worker at the cluster time of a later moment. That estimate can move back. The task now runs no earlier than its
due time (`d8ddf58`), and a unit test moves the clock back. No seed of the test suite's own range had shown it. All 100,000 seeds then passed.

All 41 planted bugs were planted at `c795b77`, and all were caught. The latest first failure was at seed 468, for `never-compact-log`.

Two checks were then weaker than before. A world with slow calls accepted an interval task that failed to coalesce, and no planted bug covered the
isolation of a cell's versions from one another. [bug-weakened-checks.md](bugs/weakened-checks.md) has their repair, and the later runs of `plant`.
