# Leads, and what became of each

A *lead* is a suspicion that a model tester or reader of release 0.4.0, or of its fixes, had no time to follow. This page has those that could be lost data or a wrong answer.
The last table has the others that somebody tried. All verdicts are model-labelled.

A *run* used real processes, once unless a bug's file says otherwise, so it refutes only the case that it tried. *Fixed* means that the linked fix covers the lead. Most variants of a fixed bug
had no run of their own. [Earlier leads about recovery and elections](bugs/leads-of-recovery-and-elections.md) have their own page.

## Disks, replication and recovery

| Lead | Verdict |
|---|---|
| Any failed rename deletes a retired segment, and the older ones with it. | [Fixed](bugs/unreadable-log-taken-for-empty.md). |
| A read error stops a node where it reads back a marker, or its first partial block. | [Fixed](bugs/small-disk-faults.md) for a running log's writes. Those two reads were not tried. |
| A full disk drops segments that an archive holds. | [Open](bugs/archive-hold-is-lost.md). Other segments now go first. |
| A fast clock expires a node's log or kept files at once. | Refuted by a run for one clock. Three fast clocks expire the log. |
| A repeated `member readmit` says that the cluster lacks no record. | Refuted by runs. |
| Kept files lose rows after `recover --from`, or a restart during a readmission. | Refuted by runs. |
| The kept files of a forked log are incomplete. | Refuted by a run. Two forked nodes, of which one had restarted, each kept all 20 lost writes when `recover` let them rejoin. `member readmit` was not reached, because no majority was left. |
| `member readmit` succeeds, but the node fetches an abandoned epoch's checkpoint, and needs the command again. | Seen three times in simulator seed 71632 at ba670be2, until that epoch's other node was readmitted. The node kept its files each time. Not tried on real processes. |
| A recovery leaves out a recently added member that runs. | Refuted by a run. |
| A recovery beside a restore, or with directories of 0.3.0, loses rows. | Refuted by runs. |
| A gateway forgets its epoch after another `--listen`, or beside a damaged file. | [Fixed](bugs/gateway-serves-retired-epoch.md). |
| `export --local` through a gateway reads a sealed node. | Refuted by a run. |
| A rolled-back voter that follows a paused, stale leader counts as confirmed. | Not tried. A loss needs five voters and two [undetected rollbacks](bugs/rollback-evidence.md). |
| After a read error in a fetched checkpoint, the status advises `recover` in place of a restart. | Not tried. By reading, only a start records a read error. |
| `restore` says "the backup is restored" although its node has crashed, and needs the restore again. | Reproduced in one of six kills, and no loss: the command failed, the status said to repeat the restore, and that gave every row. [The message is corrected](bugs/restore-error-claims-success.md). |
| A real power loss, or a copy-on-write file system, loses a write. | Not tried. |

## Backups and the log

| Lead | Verdict |
|---|---|
| A time after the newest timeline's end reads an earlier timeline whose clock ran ahead. | Reproduced, and [fixed](bugs/time-reads-abandoned-timeline.md). |
| A large manifest cannot be restored. | [Fixed](bugs/large-manifest-cannot-be-restored.md). |
| A backup through one gateway declares a gap too early. | [Fixed](bugs/archive-errors-taken-for-absence.md), once the upgrade from 0.4.0 is finalized. |
| After a second timeline ends, the gap before it is never filled. | Reproduced. [Fixed](bugs/second-gap-hides-first.md) after a recovery, and open after a second gap, whose returning member discards its log. |
| On S3, a corrupted range file hides its intact copy. A file of a newer format counts as damaged. | [Fixed](bugs/archive-errors-taken-for-absence.md). |
| A manifest that is corrupted in transit makes `--retain` delete range files. | [Fixed](bugs/prune-deletes-only-good-copy.md). |
| An archive accepts an empty cluster after a restore from 0.3.0, or refuses its own after 4,096 leaders. | [Fixed](bugs/prune-deletes-only-good-copy.md). |
| A node with a fast clock sets the cutoff of `--retain`. | Refuted by runs. |
| SIGTERM while a base is replaced, or a later timeline's deleted base, gives status 0. | [Fixed](bugs/backup-reports-unrestorable-archive.md). |
| A time gives later writes beside a slow clock, or another timeline's rows after a prune. | [Fixed](bugs/until-gives-another-point.md). |
| A record commits behind the archive's head, so one time briefly has two answers. | [Fixed](bugs/until-gives-another-point.md) for slow disks. A record that takes over 250 ms to reach a log was reproduced, and is [open](bugs/until-gives-another-point.md#what-remains). |
| A staging cluster from copied directories or snapshots takes over the archive. | [Open](bugs/restored-copy-takes-over-archive.md). Snapshots were not tried. |
| A backup without an application, with a large bundle or record, or across dropped fields cannot be restored. | Refuted by runs. |
| A retired log cursor gets `log_compacted` in place of `failed_precondition`. | Reproduced after a restore, and harmless: that position is gone too, and both errors send the reader to an export. After a recovery, a lost cursor got `failed_precondition`. |
| A reader of a quiet table gets no newer cursor. | True by reading, and no wrong answer: it gets `log_compacted` once its last line has expired. |
| A reader of one table is not told that a deploy dropped its rows, or a field. | [Fixed](bugs/log-hides-replaced-table.md) for rows. Later lines simply lack a dropped field. |

## Calls, deploys and time

| Lead | Verdict |
|---|---|
| A drain resets a client that is reading a large reply. | [Fixed](bugs/drain-leaves-calls-unanswered.md) for WebSockets. Reproduced for HTTP, with another cause, and [fixed](bugs/drain-truncates-http-response.md). |
| A keyed call gets `not_executed` for an unknown procedure or invalid arguments, and commits after a deploy. | [Fixed](bugs/delayed-attempt-after-refused-retry.md). |
| A deploy that follows a refused call runs again, also after `--cancel`. | [Fixed](bugs/deploy-after-refused-call.md). |
| A delayed admin request runs after its command has failed. | [Fixed](bugs/late-admin-command.md). |
| A jump of cluster time beside one slow clock expires outcomes, history and rate windows early. | [Fixed](bugs/slow-clock-among-two-voters.md). |
| After a forward step of all clocks, a new call gets `call_expired`, and then commits. | Refuted by a run. After each of six steps of two hours, the first attempt's outcome was `unknown`, and its retry committed once. |
| A valid token gets `token_expired` just after a single node's clock is corrected forward by two hours. | Reproduced, and [open](bugs/clock-correction-expires-tokens.md). |
| Many short pauses count towards a call's time limit. | Reproduced, and no wrong answer. A node that ran for 2 ms in every 32 rejected a call of 0.35 s with `time_limit_exceeded`. Calls of up to 0.1 s committed. |
| A mutation's access function that throws adds a record. | Reproduced, and [open](bugs/throwing-access-function-adds-record.md). |
| A deploy's list of breaking changes omits a removed or moved endpoint. | Reproduced, and [fixed](bugs/deploy-omits-removed-endpoint.md). |
| An endpoint's `Vary` header is replaced. | Reproduced, and [fixed](bugs/endpoint-loses-vary-header.md). |
| A deploy does not wait while the only upgraded node is down. | Reproduced, and harmless. A leader of 0.4.0 checks that deploy with the older engine, and `verify` passed after the node returned. With only the old node down, the deploy waited. |
| A deploy during an import puts cells into the wrong fields. | Refuted by runs with an added, dropped, renamed, reused and swapped field. The import completed, or stopped and named the lines that it had imported. |
| A deploy at the data limit loses rows. | Refuted by runs that added a field, and an index. The index got `storage_full` at 100%, 90% and 60% of the limit, and was built at a third. The rows were unchanged after each restart, and `verify` passed. |
| A shorter `windowMs` leaves open windows at their old length. | [Fixed](bugs/rate-window-outlasts-deploy.md). |
| A duplicate key in a JSON value, a bigint in its default, `%ff` in a room's address, or a rejected promise of the top level is accepted. | [Fixed](bugs/inputs-changed-silently.md). |
| `helm template` renders the Job of `init` or `restore` at every sync. | Not tried. By their documents, both commands leave a cluster that has data unchanged. |

## Tasks, actions and presence

| Lead | Verdict |
|---|---|
| At a small, full size limit, four busy actions starve the others. | Reproduced, and [fixed](bugs/busy-actions-starve-later-ones.md). |
| A claim whose reply is lost uses up an attempt that was never sent. | [Fixed](bugs/handover-loses-actions.md). |
| A handler that throws runs once more than `maxAttempts`. | Reproduced, and harmless. Its first run, with the response's record, is not counted. It changes nothing, and the origin got one request. |
| A restore or a recovery changes the idempotency key of a cron action, or of a task that became an action. | [Fixed](bugs/restore-changes-cron-action-key.md). In a run, three such tasks, two of them equal, got three keys. |
| A restored copy sends the tasks that a deploy turns into actions. | [Fixed](bugs/deploy-starts-action-in-restored-copy.md). |
| A slow clock of the operator's machine dates a restore too early. | Reproduced, and [fixed](bugs/slow-clock-dates-restore-early.md) for `isUncertain`. Serial keys follow that clock as documented, and the run repeated none. |
| `curlew resume` skips a restore's pause of an action that was dropped or became a task. | Reproduced, and [fixed](bugs/restore-pause-outlasts-action.md). |
| A lost attempt ends as certain after a restore, or with status 0 or 429. | [Fixed](bugs/lost-attempt-ended-as-certain.md). A recovery before the upgrade is finalized is open. |
| An action's fingerprint changes at a retry. | [Fixed](bugs/action-fingerprint-changed-with-attempts.md). |
| Failed actions are never removed. | True, and [intended](bugs/failed-actions-exceed-documented-limit.md). |
| An early 202 truncates an upload, or a request follows its handler. | Refuted by runs. [One after `100 Continue`](bugs/partial-response-lets-request-outlast-handler.md) was real, and is fixed. |
| A TLS response without `close_notify`, or an early 413, repeats a request. | Seen by its tester, and no wrong answer: the attempt is uncertain, and the next has the same key. |
| `task retry` forgets an earlier 503. | Refuted by reading. |
| The console offers Retry for an action in flight. | [Fixed](bugs/started-action-loses-its-key.md). |
| The orders example overwrites a cancellation with a declined charge. | [Fixed](bugs/orders-example-cancellation-and-offers.md). |
| `curlew test` runs actions and presence differently from a node. | [Fixed](bugs/test-runner-differs-from-cluster.md) for the differences that testers found. No full comparison was made. |
| Interval tasks run missed occurrences without coalescing. | Refuted by reading. The guide allows it after a slow run, and the audit's check was [corrected](bugs/weakened-checks.md). |
| A small task is overtaken because its declaration's last record was large. | [Fixed](bugs/prediction-reorders-tasks.md). |
| Adding or dropping another presence leaves connected subjects offline. | [Fixed](bugs/presence-differed-from-connections.md). |
| A second deploy right after a presence's rename loses its `onOffline` calls. | Reproduced, and [fixed](bugs/second-deploy-loses-renamed-presence.md). |
| A short connection at the data limit gets neither presence function. | Refuted by a run, after that fix. |

## Clients and rooms

| Lead | Verdict |
|---|---|
| A restored mutation that times out commits after the new client's own. | Reproduced, and [open](bugs/restored-mutation-commits-late.md). |
| A client whose provider changes from another issuer to its store's runs its queued calls as the owner. | Reproduced, and [fixed](bugs/unverified-client-changes-issuer.md). |
| On a key-value storage, a killed client's mutations run after a later client's. | Seen by its tester, and as documented: such a client has ended only once its slot is adopted. |
| A refused mutation keeps its time of first send. | [Fixed](bugs/unsent-mutation-expires-offline.md). |
| A client that was frozen for an hour sends a mutation that has already expired. | Not tried. By reading, it does not run, and ends as `unknown`. |
| A resubscribed query omits an optimistic update, or a resubscribed list misorders its rows. | [Fixed](bugs/resubscribed-query-loses-result.md). |
| An optimistic update is missing after a query has thrown. | Reproduced with a scripted gateway, and [fixed](bugs/failed-query-drops-optimistic-update.md). |
| One listener's `sort` changes another's result. The React hooks ignore the order of JSON keys. `loadMore()` reports every row. | [Fixed](bugs/live-queries-share-or-revert-results.md). |
| The React hooks show a torn result, or another call's. | Refuted by runs. |
| A stale page stays live in Rust, Python or Kotlin, or on an event stream. | [Fixed](bugs/replies-overtake-events-and-results.md) in the gateway. Those clients had no run of their own. |
| A revoked connection's watches stay live. | Refuted by a run: they did for 2 s, which is within the promise. |
| Two clients with one token share a random number. | [Fixed](bugs/watches-share-random-number.md). |
| An access function that throws ends a watch with a misleading code. | [Fixed](bugs/throwing-access-function-of-a-watch.md). |
| A failed load of the application stays as a watch's result. | Not reproduced, in a run in which no load failed. |
| A watch stays live across a restore. | Refuted by runs. |
| The Rust client loses or repeats a command's calls. | Refuted by runs. Its `Client` on tokio, which no command uses, was not tried. |
| A revoked listener misses its last event. | [Open](bugs/revocation-during-access-check.md). |
| A changed index, many writes or a timeout ends the search for a grant. | [Fixed](bugs/unknown-state-ended-grant-search.md). |
| A resume, or the search for a withdrawal, evicts the current bundle. | [Fixed](bugs/resume-reloaded-top-level.md). |
| A restricted gateway loses events during a checkpoint install, a login service's outage or an eviction of rooms. | Not tried. |

## The compiler, and imported files

| Lead | Verdict |
|---|---|
| A bigint in a JSON default; a rejected promise of the top level; duplicate keys of a JSON value | Reproduced and [fixed](bugs/inputs-changed-silently.md). |
| CommonJS runs in strict mode, and hides a block's function | Reproduced and [fixed](bugs/commonjs-sloppy-mode.md). |
| A Python set `{'a'}` gives `"'a'"` | Reproduced and [fixed](bugs/import-reads-python-set-as-array.md). |
| luxon's `toHuman` | It now throws an error that names the missing locale data. |
| luxon's locale weeks start on Monday | Not run. It is luxon's fallback without `Intl.Locale`, and changing it would move the weeks that applications have stored. The guide names the setting. |
| A JSON file loses `__proto__`; `this.x` through a default import | [Fixed earlier](bugs/bundler-optimizations.md), by the journal and the differential test. |
| The other places of the compiler's and the imports' finds | Not run again. The journal entries of those finds name them as fixed, except that a time range ending by 12:00 in the form `T08:00-12:00` is read as ISO 8601 says. |
| Real packages against the bundler's optimizations | 44 groups of uses of about 50 packages gave no wrong value against Node. |
| `new Date("4/32/2031")` and `new Date("2031-1-45")` | Reproduced on 0.4.0, and [already fixed](bugs/date-with-second-year.md). |
| `new Date("2031-04-05 10:00+02:00")` is invalid | Reproduced, also with `Z`. The standard leaves that format to the engine, and no wrong time results. It works with seconds. |
| Standard decorators and `accessor`; dayjs's `duration` plugin; lodash/fp; the Temporal polyfill | Reproduced. Each fails the deploy, and the last three for reading the time at the top level, as documented. dayjs's `timezone` plugin was not run alone. |
| An unquoted CR at the end of a row's last cell is dropped | Reproduced. The bytes are those of a file with mixed line ends, which must import. The reference now says that such a cell needs quotes. A CR inside a cell is refused. |
| pandas' `QUOTE_NONNUMERIC` turns a null string into `""` | Reproduced. The file has `""` for both, and a quoted cell is documented as never null. |
| `--ignore-column` drops that column of every table of the command | Reproduced, and [refused](bugs/ignore-column-drops-another-tables-field.md) where that name is a surplus column of one file and a field of another. |
| A JSON integer for a `bigint` is refused | Reproduced, and documented. |
| `INTO OUTFILE` with CRLF and an LF in a text is refused | Refuted with the LF escaped. Unescaped, it was not run, and is a refusal. |
| LibreOffice, R, imports during faults, endpoints and actions against the compiler | Not tried. |

## Unexplained runs

| Lead | Verdict |
|---|---|
| An audit run on c3f357c had a finding that was not examined. | Not tried. [Its entry](independent-audit.md) names neither the finding nor the seed. |
| No write settled for 19.7 s in [audit seed 8101](final-audit.md). | Not tried. That run's load average was 130 to 240. |
| A rolling restart at 60 million rows [failed 55,635 calls](operations-at-size.md). | Not tried at that size. The run had no violation. |
| Catch-up at 60 million rows was slow, and had two elections. | Not tried at that size. [A smaller run](bugs/leads-of-recovery-and-elections.md) had no election. |
| 18,725 calls with `retry: false` failed [although no gateway stopped](national-fleet.md). | Not reproduced by 15,797 such calls through three drains. By reading, the benchmark's own disconnections can explain them. |

## Refusals and delays that were tried

| Lead | Verdict |
|---|---|
| `recover` is refused if a damaged log ends with an older empty entry. | [Refuted](bugs/leads-of-recovery-and-elections.md#later-leads) by a test. |
| A full disk at the end of a segment stays reported. | [Fixed](bugs/small-disk-faults.md). |
| A leader that loses large incoming packets stalls writes. | [Reproduced](bugs/idle-leader-loses-large-packets.md). |
| `leader transfer` times out if its first URL is a removed node. | Reproduced, and [fixed](bugs/leadership-makes-the-wrong-choice.md). |
| A rollback is refused as a repeated rename. | That run was not reduced. [Such a refusal](bugs/rollback-repeats-plain-rename.md) is intended, and loses nothing. |
| Retries of an `onOffline` that times out delay other subjects' by 3 to 9 s. | [Seen once](bugs/presence-function-that-threw-was-skipped.md), and not tried again. |
| An endpoint answers 431 to over 100 header fields. | Reproduced, and now a documented limit. |
| The Python client drops a URL's password, or fails with eager tasks. | [Fixed](bugs/url-credentials-dropped.md), and [fixed](bugs/eager-tasks-reenter-client.md). |
| The audit never sends `Curlew-Only-Attempt`. | [Fixed](bugs/weakened-checks.md). |
