# A second reading of the changed tests

A model that wrote none of the changes compared every test of a382b02 that has since been changed or deleted, except those of
`curlew-sim`. It asked whether limits, timing, workload, seed or assertions got looser. The verdicts are model-labelled.
Changes that only follow a new field or signature are left out.

## Looser, and made strict again

| Test | What had been lost | Now |
|---|---|---|
| `moved_cluster_keeps_the_removal_of_its_founder` | It moved a removal that was only stored. The acknowledged one was no longer tested. | It runs both. Only after the acknowledged one does a node know of the commit. |
| `cluster_moved_to_new_disks_waits_for_recover_and_loses_nothing` | It counted replaced states in place of discarded ones, so a discard passed. | Both counts are 0. |
| The JSON oracle's `is_same_json` | `-0` was compared as a float, which accepts either sign. | It must be read as `-0.0`. |

## Changed, and as strict

| Test | Change | Reason for the verdict |
|---|---|---|
| `stalled_export_releases_its_version_at_the_pin_cap` | Larger rows | It asserts that the cap is reached, and its other assertions are unchanged. The margin shrank with each procedure in the shared test application, so it now overwrites 1 MB. |
| Two tests of the exit at the pin cap | Deleted | The exit was the bug. The remaining test asserts no exit for an hour without any progress, which covers the slow checkpoint. |
| `dev_prints_console_output_and_the_bugs_that_users_do_not_see` | It skips the notice of a slow call. | Only that exact line is skipped. The next line of the procedure must still be the failure. |
| `a_node_with_a_damaged_checkpoint_and_its_whole_log_keeps_its_id` | Default retention, and a backup causes the checkpoint. | The whole log was always its precondition, for which it raced with compaction. Load, damage and assertions are the same. |
| `faults::a_cluster_moved_to_new_disks_…`, `stored_formats` | They run `recover`. | An epoch without a command was the bug. The first also asserts that the nodes wait. |
| `lost_majority_needs_recover_…`, `learner_of_a_lost_history_…` | They count a replacement in place of a discard. | The count is still exact, and a node must now keep its data until then. |
| The consensus harness's `start_empty` | It runs for a second first. | No seed or limit changed. `init` in a node's first second has tests of its own. |
| `a_used_token_is_revoked_even_if_the_issuers_clock_is_ahead` | Leads of 2 s in place of 50 s and an hour | Accepting those tokens was the bug. `a_caller_revokes_its_own_token_up_to_a_minute_ahead_…` has the long leads. |
| `blocked_task_stays_due_and_leaves_no_record` | Without the retry after a second, and the later task | Both moved with their code, to `a_blocked_task_is_retried_every_second_beside_a_backlog`. |
| Two tests of slow work that keeps conflicting | A reservation in place of a serial run | They still assert exact outcomes, and now also the time on the executor's thread. |
| `blamed_tasks_commit_as_failures_without_running` | The next occurrence must not run. | Its run was the bug. |
| `superseded_files_are_evicted_…` | A file that is read again counts as cached. | A shared file must be evicted to be verified. An eviction without a read still fails. |
| `invalid_tokens_are_refused` | A list with a number in place of one role as a string | The string is valid now. The token oracle had missed that and fractional times, and is corrected. |
| The audit's `error_codes` and `no_effect` | A keyed refusal must be `unknown`. | Each attempt with status 429 or 503 must still have no effect. |
| `staleness.test.ts` | `catching up` after a reconnect | It adds an assertion. |
| `a_node_without_size_flags_…`, `descriptors`, `wal_crash` | Less memory, more open files, marker renewals | The workloads are harder. |
| `listeners_of_an_isolated_node_are_told_and_resume_elsewhere` | One of up to ten isolations must be noticed within 2 s. | Each keeps the old limit of 6 s. Eight runs on a busy machine took 0.75 to 0.86 s. |
| The audit's `has_waited_for_other_attempt` | The other attempt must be unanswered at the end of the hold. | It accepts less, and has a new negative case. |
| `a_deploy_in_progress_is_hidden_…`, three tests of event streams | Another total of rows, and ids with a branch | The values are still exact. |

These tests are newer than a382b02, and were changed by a later fix:

| Test | Change | Reason for the verdict |
|---|---|---|
| `concurrent_calls_share_a_memory_budget_…` | No call may be rejected, and the peak size is bounded. | Its calls would together pass that bound. It fails 3 of 3 times on a build from before the fix. |
| `large_queries_that_fit_the_node_together_are_not_rejected` | 12 queries in place of up to 492 | Its eight other callers are unchanged, and it too fails 3 of 3 times on that build. |
| `the_entries_after_the_checkpoint_stay_within_the_memory_limit` | The log has a commit index. | It compares exact contents in place of a size. Uncommitted entries are exempt from the limit, as the storage format says. |
| Tests of reservations | One conflict in place of two | They follow the earlier reservation, with exact outcomes. |
| `rollback_of_all_disks_does_not_continue_the_epoch` | Deleted | It demanded one design. The tests in `snapshots.rs` demand the gap notice itself, and one is still expected to fail. |

## Looser on purpose

| Test | Change | Why it stays |
|---|---|---|
| `forced_recoveries_amid_faults_end_in_one_history` | An operator empties rivals before the final check. | The old test required one rival to delete its data unasked, which is [the bug](bugs/rival-histories.md). Each rivalry is asserted first, and the default seeds empty 2 nodes in all. The assertion restates the fork rule, so it is no independent oracle. |
| The consensus harness's one leader for each term | It ends once a rolled-back node's forgotten promise is broken. | Two leaders are then possible. Before, every other check ended earlier, as soon as such a node resumed. |
| `derived_limit_leaves_memory_for_everything_else` | It no longer requires a limit of 20 GB on 32 GiB. | That [contradicts the sizing rule](bugs/node-memory-limit.md), which two tests now assert. Such a node needs `--max-data-size`. |

## Dependence on timing

The tests that run processes were read, and then run while a script stopped their processes for 0.1 to 1 s at random, either all of
them or a random part of the servers.

| Test | Assumption | Now |
|---|---|---|
| The setups of four browser test files | A line of `curlew dev` or `demo` on standard error arrives before a later one on standard output. | They wait for it. |
| `a restart keeps the page's address, …` | No notice follows `deployed`. | It waits for `deployed` after the failure. |
| `the_most_verbose_json_log_holds_no_token` | The log's thread has written a line when its call returns. | It waits for a last line, so the check for tokens also covers every request. |
| `abort_hanging_thread` | The hanging thread is never blocked for a moment. | It waits until exactly one thread runs. |
| The Python conformance driver | A write to standard output is whole. With `PYTHONUNBUFFERED`, a stop cut a line. | The variable is cleared. |
| `status_verify_and_member_show_and_change_the_members` | No voter is silent during a removal. | It repeats the removal after exactly that refusal. |
| `work_in_which_a_node_crashed_does_not_run_again_but_a_kill_blames_nothing` | The gateway does not resend the call. | No run may start after the crash, and the task still runs exactly twice. It had also found [a bug](bugs/crashing-node-reruns-work.md). The reader wrote this change. |

The last three failed in those runs, or under load alone. The others were found by reading. A stopped Rust test also gets `EINTR` from a socket with a read
timeout, which takes a signal and not just a busy machine, so those tests are unchanged.

## A later reading

Another model, which wrote none of these changes, read the replaced tests that the sections above leave out, up to a1a56c8. They include the simulator's.
The verdicts are model-labelled. The corrections in the last column are that reader's own, and only narrow an exception or restore an old value.

| Test | What had been lost | Now |
|---|---|---|
| The simulator's check of elections | The end of any fault excused an election for 200 ms, also a client's fault, or a timer of the flood. | Only the end of a partition that held messages between nodes does. |
| The simulated operator's restart of gateways | After a member change beside one member or after a restore, every unready gateway was restarted. That would hide one that fails to follow its own cluster. | A gateway that has served this cluster and heard of a current member is not restarted. A first version omitted the member, and failed seed 9111, whose gateway was cut off until the only node that it knew was removed. |
| The loss that the simulator accepts after a move | Any `recover` that took 2 s excused a loss, even if every member could answer. | A member must also have been down or stalled, or the network faulty. This still accepts more than the command promises, since such a member may have answered. |
| `each_past_state_equals_the_one_that_its_record_left` | Half of its 300 records | It has 300 again, with the newer reads and segments. |
| `a_removed_key_closes_only_its_own_connections` | A node had to close the connection within 20 pings. The shared helper waited until the timeout. | The bound holds again for a node. A gateway with a credential asks a node once a second, so it keeps the wait. |
| `an upload that outlasts each token arrives` | It had to commit before a second reconnect. | It asserts that again. Its tokens keep 4 s in place of 3 s: the upload of 10 s still outlasts both the first and the queued one. |

| Test | Change | Why it is as strict |
|---|---|---|
| The simulator's P5 monitor | The second counts from when a node stopped being the sole voter. | The old check was wrong: a sole voter is a majority, so P5's second had not begun. The bound and all other cases are unchanged. |
| The simulator's settling time | 1.5 s in place of 1 s | A node is unfit to lead for 1 s after a stall. The same change made the check count handovers. |
| The simulator's one-member seeds | `--nodes` has only the members. | Those gateways never served before, and every run now requires them to. The old set-up keeps a test that is expected to fail. |
| `session_under_overload` | Bursts of 12 calls | The workload is heavier, and the required refusal and all checks are unchanged. |
| The consensus tests' early end after a rollback | It needs a contradicted promise. | Runs end later than before, never earlier. |
| `calls_that_were_lent_a_credit_do_not_make_their_caller_heavy` | Another caller, and later calls | Without a flood, a light call is now refused after 1 s, so the old times could not tell light from heavy. It fails if lent calls are counted, which was run. |
| `work_in_which_a_node_crashed_does_not_run_again_…` | No run after the crash report, in place of exactly two runs | Only the crashing node logs that line, before it exits, so any later run on any node fails. The task keeps its exact count. |
| `status_verify_and_member_…` | It repeats one refusal. | Any other error fails. `removed_leader_hands_over_…` requires a healthy cluster to accept the first attempt, in simulated time. |
| `each_later_run_of_a_backlog_…` | 12 runs in place of 10, and a session for each call | The extra runs are the [fix's cost](bugs/slow-call-time.md), and the count is exact. The old calls shared a session without naming a `previous`, so one can lawfully be overtaken. With that set-up, call 9 got `call_skipped`, and the others took the same 12 runs. |
| `slow_calls_that_schedule_tasks_without_keys_…` | One missed time for each call | The second runs still have a record committed beside them, and the counts are exact. |
| The oracle of consensus states | Versions from 4 must be refused, in place of from 2. | Versions 2 and 3 now exist, and 0 and every later one are still checked. |
| `a_withdrawal_during_a_pending_check_…`, and the message `new fields of` | A helper, and a new wording | The steps and assertions are the same. |

`session_under_rate_limit` was left at 54 commits where it once required 72, and is [now exact](#three-checks-made-strict).
`check_rivalry` in the consensus tests stays looser on purpose. It now accepts a rivalry if the recovery lacks the other side's protected write, which is the new rule.
That write counts only if the harness has proposed one up to it that the recovery lacks. The check would still miss a protection whose timing is wrong. Every other rivalry is checked as before.
The tests of reservations and the total of 96 rows have their verdicts above.

### A check that was wrong

Seed 38436 at f6a44b9 failed with a task that was 5.5 s late. Faults had stretched its first run to 1.95 s, so its second got a time 2.9 s ahead. That run took 1.1 s, and its result
waited the remaining 1.8 s, as [designed](bugs/slow-call-time.md). The check assumed that no fault's effect outlasts it by a second. It now pauses after a run of at least 400 ms,
for the longest wait that the executor allows: twice that run's time, plus 200 ms. Nothing else is excused. The reader wrote this change, and the next section judges it.

## A third reading

A third model, which wrote none of these changes, read their diffs and ran no seed. The verdicts are model-labelled.

| Change | Verdict | Reason |
|---|---|---|
| The simulator's pause of the lateness check (95d0b0b) | Justified, but looser than the old check and than it needs to be | The bound follows `finish_run`, which lets a result wait for twice its run time plus 20 ms, so the old check refused designed behaviour. But the pause covers every task, not only the one that waits. It also follows any slow result of 400 ms, even a mutation's or one that waits for no time, and nothing asserts that a fault caused that duration. Another cause of lateness would go unseen during the pause, and be caught only if a task is still late after it. |
| Six tests of `security::link_budget`, deleted by fb2047f | Justified, with a loss of coverage | They tested a budget that a382b02 lacks, and that [was removed](bugs/link-budget-loop.md). Five demanded that a link closes, which was the bug. The sixth would now pass trivially. Direct subscriptions have a test of the peak memory that is expected to fail. Relayed links, watches, waiting history reads and identities are unbounded again, and have no test. |
| `a_node_accepts_no_more_links_than_it_has_memory_for`, moved by fb2047f | As strict | It has the same 32 links and the same assertion. |
| Tests of reservations (c954e43) | As strict | They have the steps and exact values from before 4f01557 again, which supersedes their row above. A first conflict no longer reserves, on purpose. Two new tests assert that, and the earlier reservation of a procedure that has conflicted twice. |
| `a_recurring_task_that_reads_the_time_skips_no_occurrence_if_its_run_time_varies` (c954e43) | As strict | The helper has the same run times and end, and the test still demands ten occurrences. |

## Three checks made strict

A fourth model replaced the checks that the readings above left looser. No other reader has checked these replacements.

| Check | Before | Now |
|---|---|---|
| Task lateness | Any slow result of 400 ms paused the check for all tasks. | Only the task whose result waits is exempt, until its own `ctx.now` plus 180 ms, and only if a stall or slowdown of the executor or the worker overlapped that run. Seed 38436 may take another course after any change, so `a_task_whose_runs_a_fault_prolongs_…` scripts its situation. It fails without the exemption. |
| The loss after a move | Any fault of any member excused it, if the command took 2 s. | The simulator records whose answers the asked node's driver takes. A majority must not have answered, each for a fault that concerns it. Other faults stop only once a member has not answered, which is rarer than before. Its scenario found [a bug](bugs/recovery-forgets-an-answer.md). |
| `session_under_rate_limit` | 54 commits, and 72 with the shed calls, in 10 s | The run starts with the gateway's second. Commits and shed calls must be exactly 80. With a long queue all 80 commit, and with a short one at least 60. |

In the last, the product is right. a382b02 counts a call that passes the rate limit and is then refused, and limits.md says so. A queue that admits six calls of a burst of eight
therefore guarantees six commits a second. The bound of 72 tested the refund, which was removed before that release. The test's own slack was a second that it did not count,
and it missed the calls that the gateway refuses behind a shed one.

## A reading of 8920101 to 4b4371d

A model that wrote none of these changes read each change to an existing test or check. The verdicts are model-labelled. Nobody else has checked its own replacements.

| Change | Verdict | Reason |
|---|---|---|
| The three checks above | Stricter | Each exemption is narrower, and the rate is exact. |
| The model's next occurrence (f113880) | Weakened, and restored | Any task under four intervals behind could skip its coalescing. Now it must have come due during slow runs of its declaration that read the time. |
| A guest's gap notice (5930dcd) | Weakened, and restored | Notices were only counted. Now each named room must be left at once, and a `left` without a notice needs every event through the withdrawal. A needless notice right before `left` still passes. |
| `a_call_is_not_rejected_for_the_memory_of_many_slow_calls` | Weakened, and restored | It had one round in place of three. It now also refuses any other error. |
| Resumes in the gateway's `scenarios` and `operations`, and `an_event_stream_and_the_listen_command_…` (5930dcd) | As strict | The transcripts are exact, with the new notice. |
| `token_refresh_checks_each_room_again_…` (5930dcd) | As strict | `authenticated` follows an event that it preceded. The transcript is exact. |
| Two expected failures in `past_states`, and `a_resume_after_a_withdrawal_…` (5930dcd) | Justified | They demanded the events, and now accept their absence. The events are still not delivered, but a gap notice says so, which P3 allows. |
| `a_link_stays_open_while_its_subscriptions_fit_the_memory`, merged with the test of the peak memory (c51426e) | As strict again | For a time only 10 requests had to be accepted, where 24 were. Since 2ded37a removed that limit, the link must stay open through 400. The peak memory is an expected failure, as before. |
| The gateway's model of `Unsubscribe` (c51426e) | As strict | It also accepts a room that it has refused, once. |
| Four expected failures of `histories`, moved to `activity` (e969d29) | As strict | Each keeps its trigger, and demands the right outcome. `check_rivalry` is stricter. |
| Expected failures that now pass, in `tokens`, `room_access`, `slow_calls`, `schema`, `stored_bundles` and `deploys` | As strict | Their triggers and assertions remain. |
| The Rust client's comparison of HTTP attempts (376cc55) | Justified | It ignores only the send time, which differs by design. |
| The setup of the conformance test of an expired token without a successor (bdb8d10) | Justified | It repeats only if the connection closed before the mutation committed. The token's lifetime and the assertions are the same. |
| `the feed is emptied when a reload finds no zones` (bdb8d10) | As strict | Each connection gets the notice once, and the assertion is the same. |
| `call_that_a_shard_held_for_too_long_does_not_run` (53a7f13) | As strict, with another trigger | A blocked shard and a redirect hold the call. The test no longer covers a wait for unavailable nodes. |
| `shared_memory` and `router` (8e7f003 to 9565f8d) | As strict | Only a signature and imports changed. |

The new check of a guest's last events failed on seeds 887 and 1455, and was itself wrong. Both guests had a gap notice, from a later epoch, whose `seq` preceded
records that the recovery had lost. The check now accepts a resume's notice after a change of epoch, whatever its `seq`.

The reader also turned off 36 parts of the Rust fixes, one at a time, and ran the related tests. The fixes of the clients and of old HTTP requests were not among them. No test failed for these:

| Part | Test now |
|---|---|
| A gateway returns the bounds of a search | `the_next_check_continues_an_unfinished_search_for_a_withdrawal` |
| A new token restarts a check that waited for it | `a_check_that_fails_during_a_suspension_gets_its_verdict_under_the_next_token` |
| A task does not catch up after a later outage | `a_delayed_occurrence_coalesces_what_it_missed_in_a_later_outage` |
| A link's reader waits for the router | `requests_that_arrive_faster_than_the_router_…` also floods four links at once. |
| A caller gets only a share of the subscriptions | None: 2ded37a has removed that limit. |
| Only an occurrence inside the delayed period catches up | None is scripted. The simulator's model has that rule, but no seed was shown to reach it. |
| Earlier writes do not count in a scan of a past state | None was added. The switch undid only half of the fix, and `a_past_state_outlasts_many_earlier_writes_…` was an expected failure before it. |

## A reading of the changes since b482f30

This is a model review. Its reader wrote none of these changes, and also read 9493a4c, 688178e and 2ded37a, which had no reader. Nobody else has checked its corrections.
The simulator passed seeds 0 to 9,999 with the narrowed guest check, at 0549f9d.

| Change | Verdict | Reason |
|---|---|---|
| A guest's gap notice from a later epoch (9493a4c) | Too loose, and narrowed | The old check was wrong, but any resume was excused once a run had two epochs. An epoch must now follow that of the guest's cursor. |
| The search for a guest's withdrawal (7961a73) | Justified, and looser | Another room's events can move the cursor past the withdrawal, so the old check demanded events that followed it. If access is withdrawn, restored and withdrawn again after the room's last delivered event, the check cannot tell which withdrawal the gateway saw, and accepts the first. |
| `check_access_on_stale_node` (00e87d9) | Weakened, and restored | It accepted any number of further verdicts. It now requires one for each check. |
| `followers_stay_ready_on_long_links_…` (16aec9d) | Weaker, and partly restored | Readiness at 950 and 996 ms is now an expected failure, because [its fix broke P5](bugs/long-links-fail-calls.md). The partition at those round trips was dropped with it, and has a test again. |
| The zone scenario in `slow_replication` (eb1e7e4) | Weakened, and restored | A large record replaced the small one. It now runs both. |
| The bounds in `slow_replication` (48b964c) | Looser, as the cost of a fix | The slow record takes one election in place of none. The zone takes 12 s and up to two, in place of 8 s and one, and its first call may time out. The old bounds held only with a rule that [stalled other clusters for over a minute](bugs/leader-without-entries-keeps-leading.md). |
| `reader_that_keeps_reading_gets_a_backlog_…` (b12e5b7) | Weakened, and partly restored | It repeated a failed run up to ten times. It now runs once on a paused clock, and fails without the client's wait. Its backlog is 1.5 queues in place of 12, because the client charges later waits in real time. No test covers a second wait for a fast reader. |
| The simulator's check of a deposed leader (60d9076) | Justified | A leader must step down for a higher term, however long a partition hid it. A term that begins beside a healthy majority still fails the seed. |
| A busy route with a rate limit counts as a fault (2034d92) | As strict | Only `slow_replication` sets a rate, and it asserts the term or the leader itself. No seed is affected. |
| `internal_records_wait_for_a_lease` (9e60b77) | Stricter in one part, and looser in another | A retry must now cause no record. A new size limit need no longer precede the first call, which is the fix's cost. Two helpers that set a limit now renew the lease. |
| The expected failure of a large deploy's lost response (26c038f) | Justified | It contradicted `large_deploy_is_retried_only_if_it_has_not_run`. The outcome `unknown` is true, and documented. |
| The expected failure of a deleted key (b056c0a) | Stricter | It passes with the same trigger and outcome, and has a second case. |
| `check_rivalry` (8a67488) | Justified, and looser | The old check refused a node that kept writes which may have been acknowledged. The exception needs a write that the harness proposed, and has a test in each direction. |
| The expected failures for seeds 5546 and 8668 (8a67488) | As strict | Scripted tests replace them, and every simulated cluster now checks that no two histories share an id. |
| Four transcripts of a token refresh (0549f9d) | As strict | Each is exact, has one more gap notice, and still has no event of the lost room after the refresh. |
| `a_stolen_gateway_credential_claims_no_identity_…` (f9fe425) | As strict | Both forged tokens are still refused with one exact code, which is now `token_expired`. |
| `every_postponed_check_gets_a_verdict_…` (688178e, 00e87d9) | Stricter | The first commit only added it. The second keeps its counts, and adds callers. |
| Three gateway tests of refused subscriptions, and the expected failure of one link's share (2ded37a) | Justified | The protocol has no refusal left. The model of `Unsubscribe` is exact again. |
| Two tests of the limit on subscriptions (2ded37a) | Weaker, with the limit's removal | The bound on memory is an expected failure again. Another caller's join must still succeed, under a larger load. |
| Two console tests (c8c7d95, a927ca1) | As strict | One clock could precede the rounded expiry, and one read preceded its banner. The assertions and timeouts are the same. |
| `an_unknown_version_is_refused_by_name`, `BlockingProxy` and `startSlowOpen` | As strict | Version 9 now exists. The others change nothing for the tests that used them. |

Each row of the README's known issues has a journal entry. Each has an expected failure, except the two that only the benchmark shows, and each expected failure has a row.
