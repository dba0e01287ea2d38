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
