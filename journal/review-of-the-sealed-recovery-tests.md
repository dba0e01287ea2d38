# A review of the tests that changed after 46df65c

A model that wrote none of the changes compared the changed and deleted tests, and the simulator's checks, with 46df65c. It asked whether limits, timing, workload,
seed or assertions got looser. It then tried other inputs for each family of fixed bugs. All verdicts are model-labelled. No seed had changed.

## Looser, and made strict again

| Test | What had been lost | Now |
|---|---|---|
| `stalled_listeners_do_not_grow_a_gateway_and_later_miss_nothing` | It had moved to HTTP/1.0, so no stalled listener read the chunked stream that real clients get. | HTTP/1.1, with a strict decoder |
| `a_gateway_on_a_foreign_directory_does_not_serve_while_its_peers_are_silent` | It watched for 10 s. | 60 s, as before |
| The 58 deleted tests of activity ages and rivals | Their faults on the old side: a pause, a slow link, overlapping restarts, an old disk, a first contact without a leader, and a wiped node | Six tests in `returning_members.rs` |
| `sole_voter_of_another_cluster_does_not_serve_while_its_peers_are_silent` | It passed only because the member names had changed. | The old scenario is a test of its limit, which also asserts that the node stops for good within 1 s of its peers' answers. |
| "the saved mutations of closed tabs commit…" | It no longer used `localStorage`, which released programs pass. | Both storages |

None of these found a bug.

## Changed, and as strict

| Tests | Reason for the verdict |
|---|---|
| Those that run `recover` | They add `--lost`, `--from` or `member readmit`, and keep their checks. Without `--lost`, the simulator now accepts no loss from silent members. |
| `the_founder_waits_for_the_members_that_answered_the_operator` | The epoch may start, but takes no write for 5 s. Writes were the danger. |
| `forgotten_vote_is_void_once_the_fence_commits` | Dropping one node's reports keeps a newer rule from hiding the fence. |
| Cluster time | One table-driven test asserts the exact error for five faults and eight cluster shapes. |
| The executor's lease, a leader that cannot commit, keys that expire, oversized import cycles, lists that follow rooms | They demanded what the design has removed. Their successors assert the new rule. |
| `random_load_at_the_limit_keeps_every_promise` | It adds rounds until its coverage assertion holds. Every safety check runs in every round. |
| `the_session_commits_what_a_short_queue_admits` | The sum is still exact, and at most one call may be parked. |
| A crashed `setItem` throws, and no longer hangs | The storage holds the same values after the crash. |
| The small node of `size_limits.rs` had 384 MiB in place of 256 | Its limit for each interpreter was unchanged. It has 256 MiB again, since the limit no longer counts watch workers. |

## Weaker, and accepted

| Check | Reason |
|---|---|
| After a recovery with lost members, the simulator requires a read without a cursor to see only its own epoch's commits. | The lost members may still serve. Reads with a cursor and the seals have their own checks. |
| Clearing `localStorage` while no page has the key open leaves the saved state. | [It equals a crash of the browser.](client-slots.md) |
| A slow clock among two voters delays a task until the third returns. | [The opposite runs tasks early.](cluster-time.md) |

## A foreign directory with the same member names

A node that was recovered alone, and restarts while its lost members are down, has the same files, flags and messages as that directory in another cluster whose peers are silent.

| Option | Against |
|---|---|
| Lost members confirm nothing until they answer. | Every restart stops a recovered cluster until an operator edits `--peers`, while it has the fewest copies. |
| A name counts only if its address in `--peers` is the stored one. | It misses a second cluster on the same machines. It stops a recovered node whose `--peers` already names the replacement machines. |
| A cluster id in the flags | It works only if it is required. |

None was built, so this stays a limit. The manual had understated it twice. One peer's answer does not stop the node: most of `--peers` must answer. And a directory of five members, started with
three of their names as silent peers, left the node unready while its gateway served the other cluster through the two further members.

## Other inputs

| Family | Tried | Result |
|---|---|---|
| Rollbacks | Four rollbacks of three disks to one snapshot, with a failover in each | All lost cursors got a gap notice, and the kept one none. |
| Serial keys | An empty table, a backup of a restored cluster, a table that is newer than the backup | **The newer table started at 1 again.** |
| Saved state | On `FileStorage`: clearing in place, in a microtask, before a throw, and `close()` before the event is applied | Whole state, or a gap notice |
| Tokens | Watches, the log, admin requests and a restart, on a node that is 1 hour slow | No expired token was accepted. |
| Idempotency keys | Retries after 18 minutes, 23.5 and 24.5 hours | `call_expired` twice, and then a commit |
| Import | 36 files with markers, escapes, times, arrays and large numbers | Each was read as documented, or refused. |
| Streams | U+0000 to U+00FF and the line separators, in `/v1/watch` and `/v1/log`, through `requests` and `httpx` | Exact |
| Backups | Nine kinds of removed values | **A dropped field's values remain** until their row is written. |
| Cron | 1,500 random day, month and weekday fields against Vixie's rule | No difference |

A restore or a lossy recovery now also raises a stored key that new tables start after. It is written to a table at its deploy. Falling back to it at each read was rejected, because `export` would
then report a serial key for tables without one.

A dropped field is now listed under "Deleted data". Removing its bytes from a backup would rewrite every row, where a backup now shares the checkpoint's files.

`curlew verify` failed while any member was lost, and so after every recovery with `--lost`. It now lists those members apart.

## Reproductions

Of 150 scripts for the bugs of 46df65c and earlier, 142 pass unchanged on a release build of 912bb9c with the change to `verify`. Those that measure slow machines were not run. Adapted copies of the other eight pass:

| Scripts | Adaptation |
|---|---|
| Five that recover without some members | Add `--lost`. One then checked no node, because the old majority is sealed and not ready. It now also counts the rows in those directories. |
| Two with rival recoveries | Also `member readmit`, and `--from` once the sides have sealed each other |
| A slow clock among two voters | The task must not run early, and must run once the third voter starts. |
