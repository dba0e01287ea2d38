# Known faults of the first release, and their tests

Each test below passes now. It was also run against commit 4f74857: the Rust tests with that commit's binary, and the TypeScript tests with its
binary, its client, its console and its examples. The last column is what it reported there. The machine was busy.

## Wrong answers and lost data

| Fault | Test | At 4f74857 |
|---|---|---|
| `==` is false for a long concatenated string | `interpreter::loose_string_equality` | The test links the engine, so its script was sent to a node instead. Five of its six comparisons were wrong. |
| Web globals are missing, and some packages do not deploy | `curlew test` of `packages_app` | h3-js and nanoid do not bundle. |
| A live list shows half of a transaction | `a row that moves between a list's rooms is in every snapshot that Chromium shows` | 41 snapshots in place of 21, with the row missing from some. |
| A live list stays stale after a deploy | `after a deploy each list equals its query or has failed…` | After a narrower `publish`, the list is `live` and keeps a row that the query lacks. |
| A queued call commits as another subject | `requests that were queued before any connection are not sent for another subject` | The requests are not refused. Only the TypeScript client was run. |
| Two clients with one `persistence` key lose a mutation | `clients of two processes that save at once both commit` | The ledgers never get both values. |
| JSON lists order `bigint` keys as text | `a list with the JSON codec orders bigint keys as numbers` | 9, 8, 11 in place of 11, 10, 9. |
| MessagePack drops a leading U+FEFF | `MessagePack keeps a leading U+FEFF before 300 more characters` | The character is missing. |
| An export with forward references does not import | `one_exported_table_whose_rows_refer_to_later_rows_is_imported` | "line 500: it refers to the row in line 501, which must come first" |
| One CSV row keeps its padding | `a_padded_csv_file_is_trimmed_in_every_row` | `" b"` in place of `"b"`. |
| `curlew test` ignores a revocation | `curlew test` of `access_app` | The revoked caller's query returns, and its listener gets later events. |
| The console commits one intent twice | `the stored count shows one commit for a repeated run of one intent` | The count is 2 after a double click, and after a lost response. |
| A double click cancels two bookings | `a double click on Cancel spares the booking that moves under the pointer` | Both are gone. |
| A page shows uncommitted data | `a tick that has not committed is not shown…` | The box is ticked while the node is frozen. |
| A page shows stale data as live | `the board says since when it is not live while a majority is down…` | No notice appears. |
| A retry of a committed mutation gets `not_executed` | `a_retry_of_a_committed_mutation_is_never_reported_as_not_executed` | Status 401 with `not_executed`, in place of the result. |

## Leaks and stops

| Fault | Test | At 4f74857 |
|---|---|---|
| A listener outlives its access | `a_banned_listener_gets_the_banning_record…`, `a_deploy_removes_those_whom_its_rules_refuse…` | The later event arrives in place of `left`. |
| A caller without access fills the log | `a_caller_that_may_call_nothing_adds_nothing_to_the_log` | 50 refused calls add 50 records. |
| Large results fill the outcome table | `large_results_use_up_only_their_subjects_share_of_a_small_node`, `… frees its large results` | **They fail only because a flag and a metric are missing.** That commit's table has a fixed 2 GiB, which is too much to fill in a test. |
| The state outgrows a node's memory | `a_node_without_size_flags_refuses_growth_before_it_runs_out_of_memory` | The connection ends in the middle of a write, in place of `storage_full`. |
| A crash in the engine kills the node | `crashes_and_timeouts_inside_the_engine_fail_alone_and_free_their_cores` | The WeakMap chain gets `unavailable`. |
| A deploy cannot pass an endless mutation | `a_deploy_overtakes_the_callers_of_an_endless_mutation` | The deploy has not landed after 60 s. The tests of `curlew pause` lack their command. |
| A failing standard error stops a server | `a_node_serves_and_counts_dropped_lines_when_standard_error_fails`, `a_gateway_serves_when_standard_error_is_closed` | The server never becomes ready. |
| A large message never crosses a slow link | `no reconnect or timeout interrupts …` | A join gets `unavailable`, a mutation gets `outcome_unknown`, and an event causes a reconnect. Only the TypeScript client was run. |
| A temporary refusal of a token is final | `a_token_that_may_become_valid_gets_a_retryable_refusal_on_every_transport` | Status 401 in place of 503, for a token before its `nbf`. The test stops there, before the rotated key. |
| SIGHUP kills a node without TLS | `sighup_stops_neither_a_node_nor_a_gateway_without_tls` | The next connection is reset. |
| An unreadable file stops a node | `peers_repair_a_node_with_unreadable_files` | That test needs a simulated disk with read errors, which that commit lacks. So a preloaded library failed the reads of one real node's log with `EIO`. The node exited, and at `d8ddf58` its peers repaired it. |
| Anyone sees the peer addresses | `only_an_admin_sees_peer_addresses` | `/v1/status` lists them. |

## Limits that stay

Each was examined for a wrong result, a loss or a leak under the defaults.

| Limit | Verdict |
|---|---|
| A query that disagrees with its table's `publish` | The list then differs from the query, with or without a deploy. Both are arbitrary functions of the application, so the server cannot compare them. It stays a stated precondition. |
| Callers without a token share one outcome budget | One of them can get the others refused with `overloaded`, if a mutation is public. No answer is wrong, and callers with a token are not affected. See [outcome-budgets.md](outcome-budgets.md). |
| An imported cycle of over 500 rows | Its references dangle until its last record, or until a stopped import is repeated. Refusing it would make some exports unreadable, and writing null first would show values that the file never had. The real fix is a staged table, which was not built. |
| An upload that outlasts its token | The call fails with its true outcome, and nothing is lost. See [slow-links.md](slow-links.md). |
| Processes that share a `persistence` key without locks | A storage with only `getItem` and `setItem` cannot exclude a writer, so the client can only read its write back. |

## Tests that failed for another reason

The first tests of several faults failed at 4f74857 before they reached the fault: on a new flag, a new element of a page, a new built-in room or another
value. They stay, and the tests above were added beside them. One of them would not have caught its fault at all: the old booking page passed the
double click on Cancel in the longer test of that page.

The page of the Chromium test imported the client from `dist`, which only a unit test builds, so it tested whichever build was there. It now imports the source.

## Compatibility

All 46 conformance cases of 4f74857, with its Rust, Python and TypeScript clients, passed against the new servers, last at `a73bf96`.

Three nodes of 4f74857 took 3,196 calls from 12 callers, with a backup in the middle, and were killed with checkpoints and a log tail on disk. The new nodes
opened those directories in the same epoch. The 1,296 rows, 428 tasks and 893 events of history were equal, a revocation held, and every retry, by
idempotency key or by session, got its first outcome. The backup restored to the same rows and tasks under both releases. Nothing needed a fix.
