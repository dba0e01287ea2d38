# Checks that were weakened, or were missing (K31, K32, K33)

**Found by** a model's reading of the journal and of the tests' history, and for the faults during a recovery by an independent model tester.
A second model [checked the changes that replaced or narrowed a check](../changed-tests.md#a-later-reading), and tightened three. Together they found four bugs of the product:
[a loss in a recovery](recovery-falls-back-to-older-log.md), [a livelock of the executor](parked-attempts-livelock.md),
[a stalled handover](handover-request-sent-once.md) and [a false gap notice](standby-misses-branch.md).

## The set-up

| Item | Verdict |
|---|---|
| Seed 74856: `--nodes` had a spare that never starts | **The set-up was outside the documented rule**, and the rule's cost [stays a known issue](gateway-moves-to-another-cluster.md) with its own test. Beside one member, gateways now list only members. Every run now requires its standalone gateways to become ready. |
| No faults during `recover` after a move | **Restored**, and half of the commands get an extra fault within 200 ms. One loss is accepted that unaided recovery did not have: if faults keep a majority from answering within the command's 2 s. |

## K31

| Item | Verdict |
|---|---|
| `ctx.now` from the record under test | **Bounded.** A slow call may lawfully see any time from the previous record's to its own, so the record still selects the value, and the model checks that range. `putNote` now returns its `ctx.now`, and every due time that a record writes must be the model's. Planted: `commit-slow-call-after-its-time`. |
| A task's run time from the record | **Restored.** The next occurrence must follow the time at which the executor sent the job, which the simulator reads from the executor's clock. Planted: `repeat-missed-occurrences-of-slow-task`. A first version had handlers log `ctx.now`, but reading it changes how they commit. |
| A snapshot that reads a later value of a cell | **Added:** `read-later-cell-value`. |
| The size check's exemptions | **Narrowed.** Failed tasks had lost theirs already. A deploy, or one in progress, exempted any growth. Now only the cron task's 68 bytes and an unfinished index's 75 may pass the limit. Only scenarios set a limit. |
| K26 accepted | Was [already removed](checkpoint-faults-stop-or-hang.md). |

## K32

| Item | Verdict |
|---|---|
| K25's test with 3 GiB | Was [already at 1 GiB](node-memory-limit.md), with more threads than before. |
| `session_under_rate_limit`, 54 for 72 | **Now [exact](../changed-tests.md#three-checks-made-strict),** for the documented rule. It commits 68 to 74. The 72 need the refund of shed calls, which was removed on purpose. A refund must tell a node's refusals from the gateway's own uncounted ones, or it doubles a caller's rate, and no promise needs it. The test requires that commits and shed calls together are exactly 80, and limits.md says that a refused call counts. |
| The audit's `unknown` for a denial | **Narrowed; the original was wrong.** `not_executed` promises that no attempt commits, which is unknown while another is queued. Any overlap excused it. Now both attempts must be unanswered 1 s after the denied one began. |
| P5's 2 s, allowed 6 s | **Added.** Load only adds delay, so the shortest of up to ten isolations must be within 2 s, and each within 6 s. Twenty runs under load took 0.7 to 0.9 s. The simulator and the audit check each notice. |

## K33

| Item | Verdict |
|---|---|
| A restore | **Added** to a tenth of the seeds, with the backup and the restore under load and faults. |
| A second cluster, a returning rival, limits on links | Were already there. The first two are only scenarios. |
| Disk damage during a membership change | **Added**, in both orders, and on the joining or leaving node. A rollback without a trace still needs an undisturbed cluster. |
| The early end after a rollback | **Narrowed.** A run of the consensus tests ends only when a leader contradicts the term or log that the node forgot. Of 1,500 seeds, none ends early. In them, an old disk resumed without a leader 10 times, which used to end the run. |
| A log from another history | **Added:** `entries_that_only_a_lost_recovery_committed_are_not_kept_in_the_next`. It fails without the comparison of terms. |
| A gap that hides an event from the hold | **Added:** `a_history_page_delivers_no_event_past_an_access_hold`. It fails without `drop_withheld_events`. |
| Task lateness and elections under load | **Added** in `check/steadiness.rs`. It counts no elections: under a healthy majority it allows none. |

## Planted bugs

All 41 still applied, and two were no longer caught. Each check had stopped working without any test failing.

| Bug | Why it was missed | Now |
|---|---|---|
| `serve-query-without-majority` | The monitor's query had no role, and such a query had since come to wait for a barrier. | It has the role, and `run` fails if no probe is ever answered. Seed 0. |
| `never-compact-log`, in the second run | The bound counted the largest entry eight times, and the deploy had grown to 38 KB. | It counts four times. Seed 27. |

With four new ones, all 45 are caught. The latest first failure is at seed 572, for `release-own-parked-attempts`.

## Failures that were the simulator's own

| Case | Change |
|---|---|
| The load went on while a backup waited, and left over 480 calls under a limit of 8 a second | The load ends on time. |
| By reading: a handover may last until its timeout, or follow a stall by 1 s | A leader that hands over is not healthy, and elections are checked after 1.5 s. |
| Pre-votes that a partition had held raised a node's term | An election is allowed within 200 ms of a fault's end. |
| A sole voter learned of a second voter while it was cut off | P5's second counts from then. That narrows an old check. |
| A gateway missed a restore until an old member was removed | The operator restarts it. |

## A later reading

A model that wrote none of these checks read those that were still wrong or weaker than before. Its verdicts are model-labelled. Another model [read the five that it loosened](#the-five-looser-checks).
It found [one bug of the product](unnamed-result-shown-as-error.md). The sections above had covered only the rate limit's scenario, the early end after a rollback and P5's 2 s among them.

### Failing seeds

An independent model tester had diagnosed the first four. The seeds take another course today, so each was replayed on its own commit, before and after the correction.
Each failed as reported, and then passed. Each test fails without its correction.

| Seed | Error of the simulator | Now | Test |
|---|---|---|---|
| 51302, 47005 | It did not know that an empty node drops its seal. | It forgets the seal and the awaiting epochs of a node without data, once that reports no seal. | `an_empty_node_whose_recovery_is_abandoned_…`, `a_node_that_left_an_abandoned_recovery_…` |
| 47917 | It accepted `unknown_epoch` only beside lost members. | It also does if a node with data was no member when an epoch started. That excuses no stale read. | `a_removed_node_refuses_the_cursor_…` |
| 21921 | It took its members from a deposed leader. | It adopts the configuration that it has found ready. | `a_repair_ends_with_the_current_members_…` |
| 733843 | One session had 539 pending requests, which take 67 s at its limit of 8 a second. The timeout was 60 s. | The timeout adds the longest backlog divided by the limit. | `a_backlog_that_the_limit_delays_…` |

The tester had suggested comparing the answering node's epoch with the request's. A client does not know which node answered through its gateway, so the exception holds for the rest of the run, as that of lost members does.

### Seeds without a diagnosis

Two failed at 855c3c0, and still do when that commit is built.

| Seed | Diagnosis |
|---|---|
| 2768 | **A bug of the product, since fixed.** After an election, a resume's first event came from a history page, without the new branch. The client's next cursor had the old one, and got a false gap notice. With only the gateway's change of a362c4bf, the trace is the same up to the missing heartbeat, and the seed passes. `history_page_after_election` tests it. |
| 2331 | **The check.** A lost member with a damaged log rightly sealed itself at its first contact. It had applied nothing, so the check took its epoch from its status, which already named the new one. The check now reads the epoch of the node's data, as for seed 64049. That commit's status lacks the field, so this is not replayed. |

Seeds 36479, 42550, 64049, 68580 and 87206 were not replayed. For 68580, by reading, the check has since 6d6dbfef given a leader that has removed a member only its steady time with the old voters (`observe_status`).

### Checks that had been narrowed

| Check | Verdict |
|---|---|
| The audit's serial keys | **Partly restored.** An epoch that 0.3.0 recovered is checked from its upgrade on. The original rule, unique keys in all histories, was never promised: the unconfirmed end of a recovered log keeps its keys, which is a known issue with its own test. |
| The audit's order for each slot | **Restored** for each client, in every kind of storage. A run of 60 s with 9,521 commits and 413 client faults held it. |
| The audit's coalescing | **Corrected.** It ignored the documented catch-up, and its README called the finding possibly false. The tasks now log each run. An earlier occurrence is accepted only within 1 s of one that a node ran twice, which were 36 of 1,629 on an overloaded machine. A rerun for another cause counts too. |
| The audit's keyed refusals | **Restored.** Single attempts and refused calls now also go with a key and `Curlew-Only-Attempt`. Their refusal must be `not_executed`, and the others' `unknown`. The audit of recoveries no longer exempts keyed calls. |
| A watch's `procedure_failed` | **Strict.** A node must have crashed in that query with that key. The check only counted. |
| A seal after a restart | **Strict.** Any leader of a retired epoch had excused it, at any time. The node must now not have voted since its start, and a node must have served a retired epoch since then, with an entry that it lacks. Planted: `seal-beside-stopped-rival`, seed 108. |
| `the_founder_waits_for_the_members_…` | **Stricter.** No record may commit while the late member is silent, although a call waits, and all three vote at the first commit. |
| The overload scenario's backlog | **Replaced.** Requiring over 500 pending calls 5 s after the other procedure's call was wrong, since clients may spend their retry budgets by then: one seed has 458. Counting when that call succeeds was too loose, as an independent model tester of the fix found. It accepted clients that give up early, and gave the recovery up to 5 s more. Now the call must succeed while over 500 are pending, the recovery's 40 s count from the last such backlog, and no client may fail a call until the gateways have named over 5 s of backoffs. 300 seeds pass. |
| The test of damaged schemas | **Strict.** It compares whole records, apart from the stored form of the table's id and the key. |
| A fast reader's second wait | **Restored** to a backlog of 12 queues. The client now measures its waits on tokio's clock, which the test pauses. |
| P5's 2 s on real processes | **Stricter.** Most isolations must be within it, in place of one of ten. Each cannot be, on a machine that may stop a process for longer. The simulator bounds every one. |
| `status_verify_and_member_…` | **Confirmed.** It repeats only the documented refusal beside a silent voter. `removed_leader_hands_over_…` needs the first attempt to succeed. |
| `slow_replication`, 12 s and two elections | **Confirmed.** They are the [recorded cost](leader-without-entries-keeps-leading.md) of a fix: 5 s for the handover, and 5 s for the successor's appends. The count of elections is bounded on both sides. |
| A guest's first of two withdrawals | **Confirmed.** The gateway may act on the first, and then owes no later event. No record of a client shows which it saw. |
| `session_under_rate_limit` | **Confirmed.** It is exact for the documented rule. |
| Two leaders after a rollback | **Confirmed.** The check ends only when a leader contradicts what a rolled-back node forgot, after which Raft allows two. That rollback is an [open bug](rollback-evidence.md) with its own tests. |
| Two planted bugs that remove two guards | **Confirmed.** Either guard alone keeps the behaviour right, so removing one plants no bug. |
| Two dropped planted bugs | **Restored** as `accept-late-seal` and `ignore-overdue-link`. The second needed a cluster of one node, in which the gateway cannot move. |
| [Missing tools](missing-tool-skips-tests.md) | **Confirmed.** The function names all five when `PATH` lacks them, and no test has another condition to be skipped. |
| The test of blocked tasks | **Confirmed.** It runs on a simulated clock. |

### The logic of 0.4.0, planted

`plant` ran only seeds, so it could not show that a scenario catches anything. A bug of `directed_bugs.rs` now names its test. All ten were run, and caught.

| Old logic | Planted bug | Test |
|---|---|---|
| A log that a start could not load counts as empty. | `delete-unloaded-log` | `a_lost_member_that_returns_damaged_…` |
| Kept files are not read first. | `keep-files-without-reading-them` | `a_sealed_node_whose_files_are_damaged_…` |
| `recover` passes over a damaged, newer log. | `recover-past-damaged-log` | `a_damaged_member_of_a_recovery_…`. It had accepted a record in kept files, although no flag had given that up. |
| An abandoned recovery serves after a restart. | `serve-abandoned-recovery` | `the_restarted_node_of_an_abandoned_recovery_…`, new |
| A replayed deploy installs a partial backfill. | `install-partial-backfill` | `a_replay_through_a_backfill_…` in `curlew-state` |
| A refused retry speaks for a delayed attempt. | `refuse-retry-for-all-attempts` | `an_attempt_that_is_delayed_past_its_refused_retry_…` |
| Replies overtake results and events. | `let-replies-overtake-results`, `let-replies-overtake-events` | `replies_that_fill_a_connection_stop_neither_…`, new |

Every seed now also replays its last epoch's log on a backup, and compares that with the live state. That cannot catch `install-partial-backfill`: the simulated application's dropped field is
too small to change a backfill's pace.

Files had been damaged only before each command. Two new scenarios damage each kind, or fail its reads, at each of the nine steps, while the node runs. They found no bug of the product.
They did reach the error that the tester of seed 76995 had predicted: the check of a readmission's report failed on damage to a file that was already linked. Only such damage is now exempt.

The simulator runs neither the archive's files, nor the bundler, logins, secrets or a node's memory limit, so their fixes have only their own tests.

## The five looser checks

An independent model tester, which wrote none of them, compared each with its promise. The verdicts are model-labelled. Each old check was wrong, and two new ones were too loose.

| Check | Why the old one was wrong | The new one |
|---|---|---|
| `check_seal` | An empty node stores no seal, and may drop it. | **As strict.** It forgets only the seal of a node that has no data and has entered no epoch. A restart drops that seal too, so no promise can depend on it. |
| `may_refuse_epoch` | A removed node misses a recovery as a lost one does. | **Tightened.** One former member excused every `unknown_epoch` for the rest of the run. The message names both epochs, and the node's must now be neither the request's nor one that has retired it. That also narrows the exception for lost members. Test: `a_former_member_does_not_excuse_the_refusal_of_a_retired_epoch`. |
| `wait_for_pending_requests` | It required more than the rate limit allows. | **As strict.** It adds only the backlog's time at that limit, and nothing in a run without one. |
| `check_command_result` | A kept file is a link, so later damage changes it after the report's count. | **As strict as a report can be checked.** Damage before the request to keep the files is still checked. Later damage to another file of that node is exempt too, but the scenario of the steps then compares the kept records themselves. |
| The audit's `find_next_due_times` | It ignored the documented catch-up after a slow run. | **Tightened.** After one repeated run, every occurrence of an outage of any length could run, whereas the promise ends at four intervals. A run starts after the previous one, which now bounds it. Test: `test_a_slow_run_excuses_no_catch_up_of_over_four_intervals`. |

## The timeout of the TypeScript unit tests

It rose from 5 to 60 s, since five tests exceeded 5 s on a busy machine. An independent model reader judged that weaker, and was right for one helper.

| Tests | Did the 5 s check anything? |
|---|---|
| Those that call `closeClient` | **Yes, and it is restored.** The helper advances the fake clock by 1 ms for each real one, so the timeout bounded the last write. With a planted delay of 6 s in `close()`, a test failed at 5 s and passed at 60 s. The helper now asserts at most 100 ms of fake time, and catches that delay. |
| The others with fake timers | No. Each advances the clock by a stated amount, and a promise that is still pending then never settles. |
| "a reply costs the same however many calls are pending" | No. It counts steps. |
| Those with real files or processes | No. They have had their own timeouts of 120 or 300 s. |
| Those of values and patches | No. They compare results, and claim no speed. |
