# Independent audit

This is a model's audit. The model wrote none of the product, and the harness in `audit/` shares no code with the
product, its clients or `curlew-bench`. Its clients were written from `docs/reference/http.md` and `docs/reference/protocol.md` alone, which
were enough: the clients worked on their first run.

**Result.** In 11 runs on b235992 and f8de0a5, with 421 faults, 425,706 commits, 375,125 reads and 2,325,429
delivered events, all 25 promises that the harness checks held, and no deadline was missed. Four earlier runs exposed a
defect in how gateways chose addresses (A4). Ad hoc checks found one bug in the HTTP server (A5) and three small
differences from the documents. Power loss and scale were not audited. [The repeat](#the-repeat) on 9c8ada0 held too, and
found one weakness of overload control (A6). [The extended audit](#the-extended-audit) covers the later features. It found
no wrong answer, and one more weakness of overload control (A7), which is fixed. In [its repeat](#the-repeat-of-the-extended-audit)
on bd4baa9 and 6fcbbce, all 36 promises that the harness checks held. [The audit of the second design](#the-audit-of-the-second-design)
checks 42. It found no wrong answer, three defects that are fixed (A9 to A11), and that A6 is back for the flooded procedure (A12).
[The last audit](#the-audit-of-moves-heavy-tasks-and-large-tokens) checks 49, which all held on a73bf96. Before that commit it found a livelock of the executor (A16).

## The problem

The product's own checkers were written with the product, so they may share its misunderstandings. An outside check
needs to decide, from what clients saw, whether one serial history explains all of it.

| Option | Why, or why not |
|---|---|
| Search for a linearization | Exponential in the calls with unknown outcomes, and every fault makes some |
| Take the order from `curlew log` | Trusts the product's account of itself, and the log is compacted during the run |
| **Let the application record the order** | Chosen. The checks are a replay and some sorts, and name the exact call that is wrong. |

## Method

Every mutation and task of the audited application appends an entry with a random nonce to a journal table, emits it to
two or three rooms, and only then does work that may throw. So each rejection tests a rollback. Each result, rejection,
read and event names a journal position and its nonce, which makes a forked or uncommitted state visible even if its
values are plausible. After the run the journal is read back and replayed in a Python model of accounts, a unique index,
claims with keyed expiry tasks, and interval tasks.

- **Cluster:** five nodes with `--log-retention 1MiB` and a standalone gateway. Each ordered pair has its own TCP proxy.
- **Callers:** 16 over HTTP (keyed retries, racing duplicates, abandoned responses, replays of old keys, calls without a
  key), 6 pinned to one endpoint each, and 4 WebSocket sessions with 6 mutations in flight, in JSON and MessagePack.
- **Listeners:** 4 over Server-Sent Events and 4 over WebSocket. They disconnect after a random number of frames, also
  inside a record, and two stay away for 15 s at times.
- **Faults:** shuffled rounds of 26 kinds (`audit/curlew_audit/faults.py`): SIGKILL, SIGTERM and pauses of one node up to a
  majority or all; isolation, one-way and random partitions; wipes, corruption, old copies and in-place rollbacks of one or
  two disks; membership changes; deploys. Several include a leader's death or partitions during the catch-up. After each,
  all nodes must become ready in the same epoch, and their state hashes are compared.
- **The checker's own tests** plant 34 violations in a valid history, at least one for each of promises 1 to 25 except 4,
  22 and 25, which are checked during the run.

## Runs

All ran on one 32-core Linux machine, four to six at once, beside other work (load average up to 200). The command was
`python -m curlew_audit --binary BINARY --seed SEED --duration-s SECONDS`. No run is left out except a 12 s trial of the
harness, which had no finding.

| Commit | Seed | Seconds | Faults | Attempts | Commits | Of tasks | Reads | Events | Checkpoint installs | Not held |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| about 155c23c | 1 | 180 | 36 | 93,660 | 36,460 | 4,947 | 31,212 | 200,471 | 18 | 19 violated, 20 late |
| about 155c23c | 2 | 180 | 39 | 95,844 | 37,235 | 4,869 | 32,106 | 204,009 | 16 | 19 violated, 20 not exercised |
| about 155c23c | 3 | 180 | 37 | 95,268 | 36,686 | 4,632 | 31,185 | 194,886 | 14 | 19 violated, 20 late |
| about 155c23c | 4 | 180 | 36 | 92,738 | 35,686 | 4,574 | 30,303 | 193,390 | 13 | 19 violated, 20 late, 25 violated |
| b235992 | 1 | 200 | 36 | 78,431 | 29,321 | 4,667 | 24,017 | 156,425 | 19 | none |
| b235992 | 2 | 200 | 37 | 79,894 | 29,145 | 4,621 | 24,542 | 156,473 | 13 | none |
| b235992 | 3 | 200 | 36 | 83,410 | 31,328 | 4,822 | 26,025 | 171,033 | 17 | none |
| b235992 | 4 | 200 | 37 | 81,424 | 31,618 | 5,128 | 25,348 | 172,507 | 19 | none |
| b235992 | 5 | 200 | 35 | 84,737 | 32,078 | 5,098 | 26,751 | 172,102 | 18 | none |
| b235992 | 6 | 200 | 38 | 84,326 | 31,151 | 4,899 | 26,037 | 168,095 | 16 | none |
| f8de0a5 | 7 | 200 | 41 | 135,212 | 48,292 | 5,249 | 44,485 | 263,428 | 20 | none |
| f8de0a5 | 8 | 200 | 40 | 125,602 | 44,410 | 4,877 | 39,652 | 245,366 | 18 | none |
| f8de0a5 | 9 | 200 | 40 | 147,822 | 51,884 | 5,170 | 49,337 | 285,079 | 16 | none |
| f8de0a5 | 10 | 200 | 41 | 143,095 | 50,595 | 5,289 | 47,380 | 278,138 | 18 | none |
| f8de0a5 | 11 | 200 | 40 | 127,126 | 45,884 | 5,157 | 41,551 | 256,783 | 20 | none |

The first binary's exact commit is unknown; it is at or just before 155c23c. Its runs had 22
kinds of fault. Findings A4 and H1 explain their failures. The later runs add four kinds and an access rule that depends
on the state, and no check was loosened.

## Promises and verdicts

The verdicts are for the runs on b235992 and later. The sources are the README and `docs/`; P1 to P5 are those of
`docs/reference/guarantees.md`.

| No. | Promise | Verdict |
|--:|---|---|
| 1 | An acknowledged write is never lost or rolled back (P1) | Held; see 37 |
| 2 | Mutations are atomic and serial; unique indexes and claims hold | Held |
| 3 | All nodes report one order of sequence numbers (P2) | Held |
| 4 | All nodes have the same state hash (P2) | Held in 421 comparisons |
| 5 | Reads and rejections reflect a committed prefix (P2) | Held |
| 6 | A read includes the cursor that it was given (P2) | Held |
| 7 | Writes and reads without a cursor include all earlier commits (P2) | Held |
| 8 | A retried call commits at most once | Held |
| 9 | A retry returns the original outcome and seq | Held |
| 10 | A rejected or not_executed call has no effect | Held |
| 11 | A session's mutations keep their order | Held |
| 12 | Events come only from committed changes (P3) | Held |
| 13 | Events arrive in commit order across rooms, without duplicates (P3) | Held |
| 14 | A join or resume misses nothing without a gap notice (P3) | Held |
| 15 | Event history survives restarts and checkpoint transfers | Held over 194 checkpoint installs |
| 16 | A task occurrence commits at most once, not early, not after replacement (P4) | Held |
| 17 | Due tasks run once a majority is up; intervals keep their times (P4) | Held |
| 18 | Cluster time never goes backwards | Held |
| 19 | A minority settles no write and emits no new event (P5) | Held |
| 20 | Listeners are told within 2 s of losing the majority (P5) | Held, for 64 streams |
| 21 | A connected majority keeps committing | Held: no stall above 5 s |
| 22 | Nodes rejoin unaided in the same epoch, after disk and membership changes too | Held |
| 23 | A deploy is atomic and in effect when it returns | Held |
| 24 | Valid calls get only the documented transient errors | Held |
| 25 | No process exits by itself, and SIGTERM exits cleanly | Held |

These need no faults, or one particular fault. The model tried them ad hoc: 111 checks in a throwaway script, on the first
two binaries, and the README's commands on the first.

| No. | Promise | Verdict |
|--:|---|---|
| 26 | Each error has its documented code, status and outcome | Held for all but `log_compacted` and `invalid_deploy`, whose statuses were not tried |
| 27 | Per-call limits on time, memory, stack, rows, events, tasks, keys and output; the largest allowed value works | Held |
| 28 | Requests past a limit on size, nesting or count get a clear refusal | Refused, but see A5 |
| 29 | Values are exact or refused; strings order by UTF-8 bytes | Held, except A1 |
| 30 | Access rules by role and function, for calls, rooms and token refresh; only admins see internal errors; tokens expire and are not logged | Held |
| 31 | Idempotency keys belong to a subject, replay rejections, and refuse other arguments; old and freed session calls never run | Held; see A3 |
| 32 | Event streams: `joined`, `message`, `heartbeat`, `gap`, `unavailable`, `closed`, `retry`, `Last-Event-ID` | Held; see A2 |
| 33 | No module state survives a call; `Date` is cluster time; promises and locales fail; a failing task is retried and stays visible | Held |
| 34 | A deploy that would drop data is refused | Held |
| 35 | With three disks wiped the cluster stops and says why; `recover` starts a new epoch, and old cursors get a gap | Held |
| 36 | The README's example works as written | Held |

These were **not audited**:

| No. | Promise | Why not |
|--:|---|---|
| 37 | Durability across power loss; full and slow disks; wrong clocks | A killed process keeps its page cache, so a missing sync would pass this audit |
| 38 | Catch-up, fan-out, slow listeners and task counts at the target scale; all speed figures | The load is 220 to 410 mutations a second and 8 listeners |
| 39 | The ends of the retention periods: 10 minutes for keys and events, an hour for sessions | The runs are shorter |
| 40 | The client libraries, `curlew demo`, encryption of peer links, recovery after all directories move | Outside this harness |

## Findings

| Id | Finding | Reproduction | State |
|---|---|---|---|
| A1 | A fraction below a double's precision is rounded to an `int`, although fractions are documented as refused | Call with `{"i": 1.0000000000000000001}`: 200, and `i` is 1 | Fixed |
| A2 | A query with a cursor past the last record succeeds on an earlier state. The pages say that it includes the cursor. | `Curlew-After: EPOCH-99999999`: 200 with `seq` 46 | Documented |
| A3 | The pages do not say that a refusal leaves an idempotency key unused | 403 under a key, then the same key with the role: 200 | Documented |
| A4 | An isolated node's gateway kept serving, because it dialed the membership's addresses and not those in `--peers`, and so bypassed the blocked proxies. Its answers were right. | Promises 19 and 20 in any run on the first binary | Fixed separately in 882efcc |
| A5 | A 413 for a large body lacks `Connection: close`, but the connection closes. A pooling client loses its next request: 10 of 20 with aiohttp. | On one socket, post 4 MiB + 8 bytes, read the 413, then `GET /healthz`: end of file | Fixed |
| A6 | At the onset of one caller's overload, other callers' mutations are refused too. The admission limit shrinks below the backlog, so nobody has a share until that drains. | 700 concurrent callers of one subject, with a mutation of about 7 ms. A second subject, with one call at a time, got 429 for 33 and 44 of 60 calls in two runs, for about 4 s. | Fixed; see [overload.md](overload.md#a-second-round) |

**H1, a fault of the harness.** In seed 4 on the first binary, another program on the machine took the port of a stopped
node, which then failed to start 12 times. Each run now binds a random loopback address of its own. Seeds 1 to 4 on
b235992 started before that change.

## The repeat

A second model, which had written none of the product, repeated the audit on 9c8ada0. That commit includes its own fix to
the recovery of a moved cluster, which this harness does not exercise. Each seed ran for 200 s on its own 8-core virtual
machine. All 25 promises held in all six runs, and no deadline was missed: 242 faults, 433,970 commits, 445,717 reads and
2,420,142 events.

| Seed | Faults | Attempts | Commits | Of tasks | Reads | Events | Checkpoint installs |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 12 | 42 | 238,045 | 79,360 | 5,330 | 81,594 | 442,852 | 18 |
| 13 | 40 | 199,025 | 66,256 | 4,456 | 67,621 | 368,853 | 17 |
| 14 | 39 | 197,119 | 67,002 | 5,201 | 68,668 | 374,828 | 14 |
| 15 | 41 | 237,159 | 78,558 | 5,009 | 79,889 | 436,230 | 25 |
| 16 | 43 | 221,289 | 72,768 | 4,850 | 76,368 | 411,682 | 16 |
| 17 | 37 | 214,929 | 70,026 | 4,465 | 71,577 | 385,697 | 20 |

**H2, a fault of the harness.** The checker crashed on seed 16. One query, on a paused node, was refused with `overloaded`,
and the checker took its documented `data.retryAfterMs` for a journal position. It now skips the data of that one code. The
verdict is that of the corrected checker on the same recorded history; the seed was not run again. Nobody else has
reviewed this correction.

The newer promises and the earlier findings were tried ad hoc, in 33 checks on three nodes and three standalone gateways.

| No. | Promise | Verdict |
|--:|---|---|
| 41 | TLS 1.2 and 1.3 for calls, streams and WebSockets; `--ca-file`; plain text is refused; handshakes end after 10 s | Held |
| 42 | A certificate is renewed within 2 s or at `SIGHUP`; open streams continue; a mismatched pair is ignored | Held |
| 43 | Rates are per subject or address, and admins are exempt; a refusal has a retry delay, no effect, and leaves its key unused | Held |
| 44 | Overload is refused with `overloaded`, and refused calls have no effect | Held for 13,192 calls |
| 45 | One caller's overload leaves the others served | **Not held**; see A6 |
| 46 | A standalone gateway's stream survives the death of each node, and is told within 2 s of a lost majority | Held; told after 1.5 s |
| | A1 and A5 are fixed, and A2 and A3 behave as documented | Confirmed; A5 in 20 of 20 tries, with and without TLS |
| | A4 is fixed | Confirmed by promises 19 and 20 |

The limit of 4,096 concurrent handshakes, the shedding of queries and IPv6 rate limits were not tried.

## A second check of changed tests

These verdicts are model-labelled, by a third model that wrote neither the product nor the changes. It read each diff. The three
tightened tests are in aab0988, after which simulator seeds 0 to 999 pass, with 34 failed backfills among them.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The clients' probe times, 150 and 450 ms | Outdated by a deliberate change | Yes: exact to the millisecond, and a new test keeps the 3 s cases |
| A client test ignores pings | Outdated: a ping now falls inside its 200 ms | **No**, it allowed any number. It now expects exactly one. |
| A rejected call may have one `Effect::Deploy` | Yes: a failed backfill must remove its indexes | **No**, it allowed that for any call, error code and bundle, and any effects in a deploy step. Now only for the deploy, with `invalid_deploy` and the running code. |
| `check_refusal` compares sizes instead of the hash | Only where a backfill runs, whose records change the hash | **No**, a changed row or task would have passed. It now compares every entry outside the bookkeeping trees, and the hash if there was no backfill. |
| `call_behind_unique_index` starts without rows | Yes: with rows, the deploy is no longer one record | Yes: under the old schema both calls would succeed |
| `retry_with_expired_token` holds the retry back | Yes: the faster probe retried before the token expired | Yes: same assertions, and it still waits for the refusal |
| The simulator's checker decompresses entries | Outdated by compression | Yes: it compares the same bytes as before, and a batch that does not decompress fails |
| The full-disk test's filler does not repeat | Yes: compressed, it never filled the disk | Yes |
| A row that leaves one room is sent again to the others | Outdated by a documented change | Yes: still an exact list |
| The history rate's test first opens another listener | Yes: the events could arrive live, which is not limited | Yes: same assertion |
| The three narrowings in [simulator.md](simulator.md#independent-check-of-those-three-changes), 9c8ada0 | Yes, for the reasons given there | Yes: each only adds a condition or an assertion, and it matches its reason |
| The memory test has a watchdog instead of a final assertion | No; it was extended to a node | Yes: the same 192 MiB, checked once more at the end |
| H2, aba78fe | Yes: `retryAfterMs` is documented | Yes: only the system's `overloaded` is skipped, and its outcome and status are still checked |

It also read every other removed or changed line of the tests and checkers since a3cd471, and found no loosened limit. The
hot room's 80 ms became 90 with the flag's default, and its limit on writes fell from 24 to 21. The history's marker test was replaced
by one that checks every missing event, not the first 500. The benchmark's checker became parallel, with the same conditions.

## The extended audit

The same model extended the harness. The journal's head made every operation conflict with every other, so the leader could commit no
speculation, and the earlier method could not test parallel execution at all.

| Way to learn the order without a journal | Why, or why not |
|---|---|
| A journal for each key | Ranges and unique indexes span keys, and those are the risky reads |
| **Replay in the order of `seq`** | Chosen. Sessions resend until each call has its `seq`, and each task emits an event. It trusts `seq` only as a claim: one wrong result, event or read refutes it. |

- **The market** (`audit/app/market.ts`) is a live table with a unique index, range counts and scans, all three kinds of reference,
  a serial key and bursts of tasks. Three sessions send 60 calls each at the same moment, four times a second, and 12% of the keys are hot. A Python model
  checks every result, rejection, read, `$change` event, export and restored backup. The listener speaks protocol version 2.
- **Six more faults:** the death of the leader or all nodes, or wiped disks, inside a backfill, a failing backfill and an import; an export with a paused
  leader; a backup while the leader is killed, restored into a second cluster; and 700 concurrent slow calls of one subject.
- **Also:** a cron task, a client whose tokens are revoked about once a second, half of the blobs incompressible, and with even seeds a
  gateway that has only its credential.
- **Does it see parallel execution?** In the 3 s before the first fault, the leader's metrics showed 880 to 1,330 more records than runs on the
  executor's thread. A build without the validation of read ranges violated promise 47 within its first 300 records, on both seeds tried.

| Commit | Seed | Seconds | Faults | Journal commits | Market mutations | Reads | Events | Revocations | Not held |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| about 5b83a14 | 18 | 10 | 1 | 3,421 | 9,001 | 5,215 | 22,391 | | A7 |
| about 5b83a14 | 19 | 240 | 39 | 46,450 | 109,741 | 68,303 | 326,280 | | H3 |
| about 5b83a14 | 20 | 240 | 45 | 47,331 | 109,801 | 67,407 | 329,023 | | H3 |
| ac18d6a | 21 | 220 | 42 | 59,266 | 113,521 | 83,447 | 399,362 | 234 | A7, H4 |
| ac18d6a | 22 | 220 | 39 | 55,874 | 114,541 | 79,054 | 379,381 | 229 | none |
| ac18d6a | 23 | 220 | 39 | 56,939 | 113,221 | 80,859 | 389,769 | 233 | A7 |
| 1017660 | 24 | 400 | 68 | 93,212 | 188,041 | 130,661 | 633,247 | 399 | none |
| 1017660 | 25 | 400 | 68 | 93,903 | 190,861 | 132,460 | 638,875 | 391 | none |
| 1017660 | 26 | 400 | 71 | 96,567 | 196,201 | 136,957 | 653,960 | 404 | none |
| 1017660 | 27 | 400 | 74 | 101,321 | 198,481 | 143,425 | 678,752 | 418 | none |
| 143be82 | 28 | 220 | 40 | 65,060 | 102,961 | 87,041 | 423,600 | 222 | none |
| 143be82 | 29 | 220 | 40 | 65,112 | 108,541 | 88,239 | 420,439 | 226 | none |
| 143be82 | 30 | 220 | 43 | 66,365 | 113,641 | 90,495 | 441,770 | 234 | none |

They ran two to four at once on the busy 32-core machine. The first binary had no `ctx.revoke`, so those calls failed, which its runs reported under promise
24. Four runs with only the overload fault, two before and two after the fix of A7, had no finding: it needs a slow machine or the direct reproduction.

| Id | Finding | Reproduction | State |
|---|---|---|---|
| A7 | A6 was fixed only for callers with one call at a time. Sessions with 6 or 60 pending were still refused during another caller's overload. | Seeds 18, 21 and 23; directly, about a quarter of a second subject's calls | Fixed in e081192; see [overload.md](overload.md#pipelined-calls-beside-one-callers-overload) |
| A8 | An export whose rows refer to later rows of their table is refused by `curlew import`, although the page promised that exports import. Nothing is imported, and the error names both lines. | Row 1 refers to row 601 | Documented |

**H3, a fault of the harness.** The new listener took every heartbeat for the end of its record. After a resume inside a record, a heartbeat may repeat
that cursor. Only a repeated cursor is now exempt. The failed runs had not recorded the heartbeat's cursor, but the finding has not recurred under that rule. A second, model-labelled check agreed: a cursor that the listener already holds claims nothing new.

**H4, a signal from outside.** A leader that the harness had paused ended with SIGHUP, which the harness never sends. The shell that had started the run exited during that
pause, which is the likely source. Later runs had a session of their own. A node without TLS does not handle SIGHUP.

These were tried once each on 1017660, in 35 checks of a throwaway script. All held, apart from A8.

| No. | Promise |
|--:|---|
| 58 | A gateway credential mints no token, administers nothing and starts no node; its gateway refuses admins and wrong signatures |
| 59 | An import with a wrong type, a repeated key or a missing reference in its last line imports nothing; one during a backfill is indexed |
| 60 | A cancelled deploy changes nothing, also if the leader then dies |
| 61 | A backup whose node dies has no `backup.json`, and a second attempt completes it; a damaged one, or a live cluster, refuses a restore |
| 62 | A backup holds revocations, and a backfill in progress, which the restored cluster finishes |
| 63 | A rotation of the secret under calls loses and repeats none, and then refuses the old tokens |
| 64 | Without a majority, only `export --local` answers |

Still not audited: 37 to 39, the client libraries, outside logins, origin checks, the console, cron across a clock change, CSV files, and
what a stolen credential can do on the peer port.

## The repeat of the extended audit

Six new seeds ran three at once, at idle priority, beside other load tests. The two commits have the same server code. Every run had all 32 kinds
of fault, and no deadline was missed. No run is left out.

| Commit | Seed | Seconds | Faults | Journal commits | Market mutations | Reads | Events | Revocations | Not held |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| bd4baa9 | 31 | 230 | 41 | 52,983 | 112,261 | 74,422 | 359,334 | 228 | none |
| bd4baa9 | 32 | 230 | 42 | 53,262 | 113,341 | 75,033 | 364,098 | 230 | none |
| bd4baa9 | 33 | 230 | 43 | 52,876 | 115,441 | 74,875 | 362,293 | 235 | none |
| 6fcbbce | 34 | 220 | 35 | 30,359 | 86,821 | 45,202 | 220,678 | 171 | none |
| 6fcbbce | 35 | 220 | 36 | 32,633 | 91,381 | 48,607 | 234,868 | 191 | none |
| 6fcbbce | 36 | 220 | 36 | 31,305 | 88,861 | 47,551 | 223,080 | 185 | none |
| Total | | | 233 | 253,418 | 608,106 | 365,690 | 1,764,351 | 1,240 | |

The harness prints promises 47 to 57 as 26 to 36. Each verdict is that of all six runs.

| No. | Promise | Verdict |
|--:|---|---|
| 1 to 25 | [As above](#promises-and-verdicts) | Each held, over 233 hash comparisons, 79 checkpoint installs and 29 isolated streams |
| 47 | A backlog of calls and tasks has the results of serial execution | Held |
| 48 | References restrict, cascade and set null | Held |
| 49 | A join's result plus its `$change` events is the table's state | Held, for 375,168 events of the market |
| 50 | A cron task runs once at each match, across deploys and failovers | Held, for 656 runs |
| 51 | An index built under writes and faults has exactly the table's rows | Held, in 15 deploys; 6 were interrupted after their backfill had begun |
| 52 | A backfill that finds a violation fails the deploy and changes nothing | Held, in 7 deploys |
| 53 | An import commits each row once, also through a failover | Held, in 7 interrupted imports |
| 54 | An export is one committed state, with every earlier write | Held |
| 55 | A restore has the backup's state and outcomes, and old cursors get a gap | Held, in 8 restores |
| 56 | A revoked token gets no later commit, read or event; a new one works | Held; 7,416 calls were refused |
| 57 | One caller's overload gets no other caller refused (45 above) | Held; the overloading caller was refused 3,752 times |

## The audit of the second design

This audit, its review and its verdicts on changed tests are model-labelled, by a model that had written none of the product. It then wrote the
fixes of A9 to A11, which nobody else has reviewed.

### Runs

The binaries were development builds, with `opt-level = 1` and debug assertions, because the machine was too busy for a release build (load
average 110 to 165 on 32 cores). The command was `python -m curlew_audit --binary BINARY --seed SEED --duration-s SECONDS`. A run of 240 s has every
kind of fault, and takes 5 minutes with its checks. No run is left out.

| Commit | Harness | Seed | Seconds | Faults | Journal commits | Market mutations | Record ends | Withdrawals | Retries of committed calls | Pauses | Not held |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 00c9436 | Unchanged | 37 | 230 | 33 | 15,139 | 75,721 | | | | | 24; see H5 |
| 00c9436 | Extended | 38 | 25 | 6 | 4,625 | 14,161 | 4,622 | 85 | 129 | 12 | none |
| 00c9436 | Extended | 39 | 240 | 38 | 33,262 | 103,201 | 33,252 | 597 | 1,701 | 86 | none |
| b2ba026 with the fixes | Extended | 40 | 240 | 37 | 28,830 | 93,721 | 28,815 | 541 | 1,307 | 85 | none |
| b2ba026 with the fixes | Extended | 41 | 240 | 38 | 29,990 | 98,221 | 29,975 | 554 | 1,371 | 89 | none |
| 5a8ce1b with the fixes | Extended | 42 | 240 | 41 | 37,456 | 103,981 | 37,438 | 636 | 1,994 | 90 | none |
| 5a8ce1b with the fixes | Extended | 43 | 240 | 39 | 33,489 | 97,261 | 33,475 | 603 | 1,728 | 87 | none |

**H5, an outdated client in the harness.** In seed 37, sessions got `call_expired` 4,158 times, for 20 calls of `setAlias`. An access function's denial
used to be a stored outcome, and the harness resent every call until it had one. A denial now adds no record, so the session's next call runs and
the resend expires. The protocol says to stop awaiting such a call, which the harness now does. For 3 of the 20 the client had seen no denial, which
is A13. The check now allows `call_expired` for that one procedure in a session, and only if the journal lacks the call. A new check takes each
session's order from the journal, which also has the calls that a session gave up. Nobody else has reviewed this correction.

### The new promises

The harness prints them as 37 to 42. Its own tests plant 14 more violations, at least one for each. A new fault kills the leader during a flood.

| No. | Promise | How it is checked | Verdict |
|--:|---|---|---|
| 65 | A listener gets no event after the record that withdrew its access | A room with an event for each commit, and a rule that reads a row. Three connections of each subject listen and resume while that row is deleted. | Held |
| 66 | The state at each end of a record is a committed one | Each commit emits to two rooms, whose positions must be equal at each end. The listener also resumes from inside records. | Held |
| 67 | A committed call's retry is never refused for good | Retries on every endpoint, after the token has expired or was revoked, or a deploy has narrowed the arguments | Held |
| 68 | A refused caller adds nothing to the log | A subject makes only invalid, forbidden, denied and unknown calls. None gets a `seq`, and `curlew log`, sampled after every fourth fault, never names it. | Held |
| 69 | Session order holds across refusals, `overloaded` and failovers | Two sessions mix refused calls, the flooded procedure and another one. One has the flooding subject. No valid call may expire. | Held |
| 70 | A paused mutation or task does not run | Each counts its runs, and every read between the pause and the resume must have the same count | Held |

Promise 57 was only ever checked for other procedures than the flooded one, and the report now says so. For the flooded one, see A12. Not audited:
access that a deploy or the time withdraws, paused queries, and mutations with `retry: false`. The simulator covers the first and the last.

### The review of the call path

The review of 00c9436 looked for an interleaving that runs a call twice, makes `not_executed` false, reorders a session, lets an uncommitted result leave
the leader, serves from a minority, loses an answer or leaks a credit. It found none of the first six. The later change that runs slow mutations on
workers was read only where it touches the scheduler.

| Id | Finding | Reproduction | State |
|---|---|---|---|
| A9 | A mutation whose `previous` never arrives kept its credit for the 2 s that the leader parks it. After any short overload, one caller could keep that procedure refused to the other callers of its gateway thread. | One caller sends 150 slow calls, and then 200 such mutations a second. Another had 95 of 152 and 81 of 137 calls refused in 8 s, against none of 280 and 315 beside valid calls. Scenario `credits_of_parked_calls`. | Fixed in 778201e: none of 256 and 273 |
| A10 | The reply to a call that follows `hello` at once could precede `welcome`, because the check for a revocation now uses another link | `nothing_gets_through_without_the_right_token_and_no_log_holds_one` failed once. `welcome_precedes_the_reply_to_a_call_that_follows_hello_at_once` is deterministic. | Fixed in 8d6ea32 |
| A11 | After `call_expired`, the clients resent the session's next mutation, which had expired too. That wasted a quarter of a rate limit. | Simulator seed 1720 with the new load, which did not finish in 60 s. `expired_backlog_is_not_sent_again`. | Fixed in df1fa39, in all three clients |
| A12 | A6 is back for the flooded procedure. A gateway refuses every call that has waited 20 ms for a credit, whoever caused the backlog. With calls of 7 ms and many gateway threads, a credit returns less often than that. | In seed 39, a session with 6 calls in flight was refused 41 times in one flood of 4 s. The harness prints the count for each run: 93 and 131 in seeds 40 and 41, and 19 and 1 once slow mutations ran on workers. | Changed in ce0480d: beside a caller that sends most of the queued calls, the others may wait 1 s. See [credits.md](credits.md). |
| A13 | The leader remembers a refusal only in memory, and lets the next call run. If the refusal's reply is lost, the resend gets `call_expired`, so a call that never ran is reported as `unknown`. After a failover, the next call instead waits 2 s and gets `overloaded`. | `call_expired` about 115 times in each full run; the wait 57 times in seed 39 | Fixed; see below |
| A14 | Before a final refusal, the leader looks for committed, pending and parked attempts, but not for one that is queued behind it. That attempt may commit if an access function's verdict changes in between. | By reading. A client cannot tell it from an attempt that the network delayed. | Fixed; see below |
| A15 | The Rust client fetches a token before its backoff, so a token that lives for less than the backoff is expired when it is used | Seed 1720, with tokens of 1 s, lost about 8 s to it | Fixed in all three clients, which now fetch it after the backoff |

Three ways to fix A9 were considered, and only the last was built.

| Option | Why, or why not |
|---|---|
| The gateway takes a credit back after a timeout | It would also do so when the leader is really slow |
| The leader reports each call as it parks it | Fair queues park many calls under load, and each report would cost the executor a write |
| **The leader reports parked calls on its tick, every 100 ms** | Chosen. Most parked calls have run by then. The window also grows by each such credit, so that it outgrows the caller and closes. |

A13 and A14 were fixed later, by another model. Nobody else has reviewed those fixes, or the harness's new expectation of `call_skipped`.

| Problem | Option | Why, or why not |
|---|---|---|
| A lost refusal | Store the refusal when the next call commits | It needs a new stored format, for a rare answer |
| | Answer `rejected` with a cursor, which old clients accept | A cursor promises a record, and the checkers rightly look for it |
| | **The new code `call_skipped`** | Chosen. The state already proves it: the call is within its retention, at or above its session's low mark, and has no outcome. Old clients still report `unknown`. |
| The wait after a failover | The client resends the next mutation after each refusal | It doubles the frames of a refused backlog, and misses old clients |
| | **The gateway lowers `previous` past the refusals that it has passed on** | Chosen. It remembers them for 1 to 2 s. After a longer election, the next mutation still waits 2 s and is retried. |
| A queued attempt | Scan the queue at each refusal | Quadratic in a flood of invalid calls |
| | Index every queued call | Each valid call would pay for two hash lookups on the serial thread |
| | **Build that index at the first refusal, and drop it when unused** | Chosen. |
| | Answer `unknown` at once if the index has another attempt | Built first. Seed 44 of the harness, for 90 s, then broke promise 24 with 29 such answers, for racing duplicates that were both denied. |
| | **Hold the refusal until the other attempt's turn** | Chosen. It is final if that one is refused too. It becomes the stored outcome if that one commits, and `unknown` after 1 s. |

Seed 44 ran again with held refusals. Promise 24 then had 23 findings, because the harness expected the original code for a resend that now gets
`call_skipped`. It had accepted `call_expired` there, and now accepts the new code. The run was not repeated after that correction.

The first rule for `call_skipped` was wrong for a call that is stamped later than its successor: its session could expire first, and the call could then run.
The property test `no_call_runs_twice` found that. The session must now outlast the call.

The simulator's clients now make invalid, forbidden, denied and unknown calls, and one whose arguments a deploy narrows. A retry that was sent after its
call committed must not be refused for good. The fault `Overload` floods one procedure while the executor is slow. Seeds 0 to 7,999 passed on b2ba026 with the
fixes. The last 6,000 of them had 641 floods, 44,380 reported delays, 1,370 refusals for lack of credits and 131,793 refusals of invalid calls.

### The second check of the tests that changed since 4f74857

This covers the changes through 0ac23af. The tests below were read in full. Of the browser, import and outbox tests and the benchmark's checkers, only
the removed lines were read, and the list of removed test names was compared for all languages.

| Change | Is the new one as strict? |
|---|---|
| `session_under_rate_limit` | **No.** With a leader's queue of 8, a session had to commit 72 calls in 10 s, and now 54. The 72 are required only with a long queue. Refused calls now use up the rate, because the refunds were removed on purpose, so the old bound cannot be restored. |
| `move_after_member_change` stalls the disks | Yes. It only forces the situation, which the same assertion confirms. |
| The gateway's link counts, 1 to 4 and 2 | **No.** They are exact, but nothing showed any longer that idle links close. A test now does (8d6ea32). |
| Gateways spread over the followers | Yes: an exact set, changed on purpose |
| The tests of the onset of one caller's overload, and of pipelined calls beside it | **No.** They have no successor, and the behaviour is gone for the flooded procedure (A12). |
| The other admission tests | Yes for bursts, lasting overload, equal time and a caller's share of the bytes. The tests of the delay prediction and the refunds went with their code. That a stall refuses nothing has no unit test. |
| A lasting backlog of queries is shed | Yes: by the credits' tests, and by the limit of 2 s on the node |
| The watchdog's tests, and its log message | Yes. The time limit now stops the same code, and the new tests also check that the core is freed and that blamed work does not run. |
| A delayed HTTP mutation | Yes: the same boundary, to the millisecond, now in the executor |
| `start_restricted_gateway` accepted any status but 503 | **No.** It now needs a result or `unknown_procedure` (f036334). |
| Unknown keys get 401 or 503 | Yes, together with the new test that such a key ends in 401. The bound on fetches is the same. |
| Sparse arrays reach the time limit, not the memory limit | **No**, by one case: `[].concat(1, Array(N))` was dropped, and is back (f036334). The others are as strict. |
| The clients' slow start | Outdated on purpose. The backoff tests cover what replaced it. |
| The simulator lets a `retry: false` call be skipped and expire | Yes: only for those calls. This audit added the same exemption for calls that may be refused for good. |
| Protocol version 1 to 2, the size of an outcome, renamed types | Yes: the same assertions, with exact new values |

## The audit of moves, heavy tasks and large tokens

This audit is model-labelled, by a model that wrote none of the product and none of its fixes. It covers the changes from c3f357c to a73bf96.
Its reading of the code and of the changed tests is in [second-reading.md](second-reading.md#second-reading-of-the-changes-after-c3f357c).

**On a73bf96, all 49 promises held with both seeds, and no deadline was missed.** Each of the two runs had all 37 kinds of fault.

### Runs

The binaries were release builds, on one 32-core machine beside other work (load average 8 to 72). The exact commits of the first three binaries are
unknown. Two kinds of run are left out of the table: the four single floods under A12, and the hot room below.

| Binary | Harness | Seed | Seconds | Faults | Journal commits | Events | Client moves | Skipped calls | Jobs | Not held |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Shortly before 68520bc | 6a87c5e | 44 | 240 | 49 | 63,658 | 354,171 | | 187 | | 24, 47 times; see A14 |
| The same | c8988a2 | 45 | 260 | 40 | 46,168 | 529,061 | 119 | 470 | 1,642 | 24, 14 times; 21 late, see A16 |
| About e73a872 | c8988a2 | 46 | 260 | 43 | 51,962 | 598,624 | 125 | 634 | 1,885 | 24, once; see A17 |
| After 1ceec8f, before 83bec33 | 47f3014, without its check across two faults | 47 | 260 | 53 | 73,430 | 850,002 | 101 | 409 | 2,227 | none |
| a73bf96 | 47f3014 | 48 | 260 | 53 | 85,606 | 994,224 | 183 | 409 | 2,514 | none |
| a73bf96 | 47f3014 | 49 | 260 | 53 | 80,455 | 927,615 | 101 | 370 | 2,348 | none |

The first binary still answered `unknown` at once when two attempts of a denied call raced, which 68520bc had already changed. Its findings that were printed are all of that kind.

### The new promises

The harness prints them as 43 to 49. The new faults are a SIGTERM of the gateway, a crowd of 66 listeners on a follower that is then terminated, the same crowd
on the gateway while each follower is paused in turn, and delays of the gateway's links. Slow mutations and records of up to 600 KB are now part of the journal's load.

| No. | Promise | How it is checked | Verdict |
|--:|---|---|---|
| 71 | In a drain, a client that can move is advised to, and none of its calls fails | One client on each endpoint follows `move`, and never resends a call | Held, for 172 connections |
| 72 | A node that is cut off advises its clients to move | The same clients. Their streams pass the checks of order and gaps. | Held |
| 73 | A crowded node sheds connections, and refuses a client that looks for an emptier one | The crowd, and a `hello` with `maxConnections` 1 | Held, with 54 moves. The rate and the final balance are not checked. |
| 74 | A hot room's listeners miss nothing while they or their gateway's streams move | Each listener of the crowd must get consecutive positions | Held, for 535,046 events |
| 75 | Only a call that a later one has passed gets `call_skipped`, and no awaited call expires | A later call that may have run must have been sent before the answer, and the journal must lack the skipped call | Held |
| 76 | A slow, large or burst task commits once, and never after its replacement | Each job counts its runs, and each call returns the pending job that it replaced | Held, with 341 replacements |
| 77 | A call sees the identity of its connection's current token, however large | Tokens with a random role of 260 to 1,200 bytes are replaced by `authenticate`. Half of the revoked tokens are large too. | Held, for 45,557 calls |

The harness's load does not make a shard busy, so it does not reach the write threads. A throwaway script did, once, on a73bf96: 17,600 event streams on a gateway
with one shard, while each node was paused, the leader was killed and a quarter of the listeners stopped reading for 4 s. All 11,020,088 events arrived once and in
order, and the hot rooms' threads used 26 s of CPU time. It used neither TLS nor WebSockets.

These were **not audited**:

| What | Why not |
|---|---|
| The log with `O_DIRECT` and deferred syncs, across a power loss | Only processes are killed. The runs used both under promise 1, but cannot show how many writes were deferred. |
| That a query was hedged | A client cannot see it. The new faults provoke hedges, and promises 5 to 7 cover their answers. |
| Short heartbeats, and the libraries' own moves | The harness uses no client library |
| The pace of a drain, the time to fill a gateway, and the order of tasks in a backlog | The load is too small |

### Findings

| Id | Finding | Evidence | State |
|---|---|---|---|
| A16 | A healthy leader could stop executing. Nothing ran while the executor's window filled, each job for a worker ended a step, and a window that was 25 ms old was cleared. If waking a worker took about a millisecond or more, that repeated for ever. | In seed 45 a new leader committed three records in 6 s, until the next fault deposed it. The cause was inferred by reading. With 2 ms for each wake-up, `a_backlog_advances_although_each_woken_worker_preempts_the_executor` committed none of 999 calls in 4 s. | Fixed in 829a86e. Seeds 48 and 49 had no stall above 0.7 s during a fault that keeps a majority. |
| A17 | A denial has the outcome `unknown` if another attempt is still queued after 1 s, which the documents did not say | Once in seed 46, after a pause of 12 s, for a call with an unanswered earlier attempt | Documented. The harness accepts it only after 1 s and with an overlapping attempt. Another model checked that change. |

A16 first looked like the busy machine: one late finding of 2.2 s, in a run with a load average of 70. The leader's log showed no election and no slow sync, and
reads were answered throughout. The check saw the stall only because one short fault lay wholly inside it, so it now also looks across two faults.

A12 remains for sessions with six calls in flight, which do not count as light callers: they were refused 191 and 165 times in four floods each. In single floods,
c3f357c refused them 30 and 65 times, and the binary of seed 47 did so 64 and 56 times. One of the runs on c3f357c also had a finding, which was not examined.

## The audit of 27abcde

This audit is model-labelled, by a model that wrote none of the product. It repeats the last one after the followers' handicap and the allocator's option.
Its reading is in [second-reading.md](second-reading.md#second-reading-of-the-changes-from-a73bf96-to-27abcde).

**On 27abcde, all 49 promises held with both seeds. None was violated, late or not exercised.** Each seed ran once, and had all 37 kinds of fault.
The binary was a release build (SHA-256 `12cc999d3490…`), on one 32-core machine beside other work (load average 4 to 42 at the runs' starts and ends).

| Harness | Seed | Seconds | Faults | Journal commits | Events | Client moves | Skipped calls | Jobs | Not held |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 47f3014 | 50 | 240 | 48 | 66,632 | 767,309 | 108 | 360 | 2,206 | none |
| 47f3014 | 51 | 240 | 48 | 65,755 | 754,995 | 118 | 321 | 2,033 | none |

These were **not audited**:

| What | Why not |
|---|---|
| d8ddf58, which runs a slow task no earlier than it is due | It landed during the runs. The audited binary still has the leader's failed assertion that it fixes, and neither run provoked that. |
| The handicap | It needs 5,000 queries a second on one node. The harness recorded about 350 reads a second in all, and does not check for a handicap. |
| A node's memory without purging | The nodes ran with the option, but the harness does not measure memory. |

In seed 51, no fault interrupted a failing backfill while it ran. Seed 50 had one such interruption. A12 remains: the flooded procedure's other callers were refused 101 and 99 times.

Seed 52 then ran once on d8ddf58 with the same harness, started by an author of the code. All 49 promises held through 43 faults and 62,069 commits.

## The audit of the last fixes

The runs shared their machine with the full test suite and the simulator. None had a wrong answer.

| Commit | Seed | Faults | Commits | Verdict |
|---|--:|--:|--:|---|
| c5b35f0 | 41 | 44 | 52,025 | All 49 promises held. |
| 4b4541e | 62 | 42 | 57,082 | 48 held. The drain was `LATE`, with 2 unanswered calls. |
| 4b4541e | 62 | 34 | 42,576 | The same, with 4. |

Both times, a node drained under a crowd, and its moving client left without waiting for its answers. By reading, that client does so only after an urgent advice, which a gateway gives
when it has heard no majority for 350 ms. The links pass through the harness's proxies, whose event loop took 120 to 260 ms for a turn then. So the harness is the likely cause.
That is not proven: the record keeps only a connection's first advice.

An independent model tester's own checker found no violation in 111,580 records through 57 faults at 4b4541e. It noted one join that took over 2 s on the busy machine.
It checks 57 of 189 listed promises fully and 62 in part.
