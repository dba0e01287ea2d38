# Audit of release 0.4.0

A model that wrote none of the product did this review and ran these audits. Every verdict is model-labelled.
All runs used release builds without LTO, on a shared 32-core virtual machine, with their data on a tmpfs.

**No run lost data or gave a wrong answer.** Three [final runs](#the-final-runs) printed `VIOLATED`, and every final run of the main audit missed a deadline.
The machine was overloaded throughout those runs, so they do not show that the deadlines hold.

## Additions to the audit

The documents promised more than [the audit](../audit/README.md) checked.

| Promise or risk | Addition |
|---|---|
| Actions | An HTTP origin records each request, and then accepts it, refuses it, fails, hangs or closes the connection. Four checks compare its record with the orders that committed. |
| Presence and rate limits | `onOnline` and `onOffline` must alternate, and no window may exceed its count. |
| Slow disks | A preloaded library delays syncs during leader transfers. Another fault stalls two followers as soon as a new leader is elected. |
| A checkpoint that loads while it arrives | A wiped node, or its source, is killed during the transfer. |
| Live queries | Their audit now also uses both engines, leader transfers and the two faults with slow syncs. |

It still has no rolling upgrade between cluster versions, point-in-time restore, endpoint, login or failover to a standby region. The product's own tests cover those.
No run reached the scale of the performance targets: each has tens of clients, and a state of tens of megabytes.

## Three changes that nobody had reviewed

| Change | Reading | On real processes |
|---|---|---|
| Loading a checkpoint while it arrives (c96dddb7) | No defect. A range is added once, only after its hash matches, and only to the load of its own manifest. `finish` reads every other range from disk. | 10 transfers were interrupted (seed 8104). Each node caught up, and all 17 comparisons of state hashes matched. |
| Rolling upgrades (39fade51) | No defect. The rule for revised time zone data would skip an occurrence of a cron task whose due time is no occurrence, but `schedule` refuses `cron` with `atMs` or `delayMs`. | A throwaway schedule ran the main audit's load through a mixed cluster, a refused finalization, a reversal, and a finalization during partitions, with kills and wipes in between (seed 8106). |
| A proof of a majority waits for the leader's first commit (87834128) | Correct. A follower's own probes count only beside a recent proof from the leader, so they do not bypass it. | See below. |

### The proof of a majority

The audit of live queries ran only `stall_syncs_and_kill_leader`, on 4e73db8c with and without that commit (seed 8103, 120 s).
Without it, watches stayed live for seconds without acknowledged writes: 1,436 findings in 7 faults. With it, 6 faults gave none.
The run without it also ended with watchers that were not live. The load average was then 135, and link delays reached 800 ms.

The fix makes nodes wait for one more sync before they serve. To see what that costs, a script delayed every sync of five nodes, and then killed the leader or ran
`curlew leader transfer --timeout 5s`. Each cell has four tries at a load average below 30: the seconds until the next write committed, and whether any node stopped serving.

| Each sync takes | Killed, without the fix | Killed, with it | Transfer, without the fix | Transfer, with it |
|---|---|---|---|---|
| 100 ms | 0.4 to 0.6, no | 0.4 to 0.7, no | 0.6 to 0.7, no | 0.4 to 0.7, no |
| 200 ms | 1.3, no | 1.1 to 1.3, no | Timed out, no | Timed out, no |
| 300 ms | 2.3, yes | 2.0, yes | 2.2 to 2.7, no | 2.0 to 2.8, **yes** |

Writes resume no later. Nodes stop serving in one more case, in which no write or read without a cursor could be answered anyway. At a load average of 80, the fixed build also
stopped serving in two of three kills at 200 ms, and the other build in none. A large first record was not tried: by the code, it has the same effect once it takes a second to commit.

**A transfer fails while syncs take 200 ms, with or without the fix.** The leader aborts a handover after the longest election timeout, which is 200 ms and allows nothing for the successor's sync.
The command then starts another, and writes pause during each. This is a [known issue](../docs/known-issues.md#delays).
A first series, at a load average of 100 to 200, showed outages of up to 14 s at 100 ms. That was a wrong lead: the audit's proxy process lacked CPU time, and link delays reached 730 ms.

## Second reading

| Change | Verdict |
|---|---|
| `read_tcp_info` | Sound. The kernel writes at most the given length, and the four offsets match Linux's `tcp_info`. |
| `shorten_retransmission_timeout` | Sound. The pointer's type makes the value a `c_int`, which outlives the call. |
| `prefetch_spare_capacity` | It has no `unsafe` block, and only prefetches. |
| The rate limit's burst gets idempotency keys (d56580bf) | As strict. The expected counts are unchanged, and a second test adds a fault. |
| Light callers wait for 6 s without a visible flood (c7535137) | As strict, for an intended change. Both timeouts are pinned from both sides. |
| A received checkpoint is corrupted (da949171) | As strict. The old assertions now run on a lagging node, and the wiped node has its own test. |
| The simulator's checks of seals, watches and restores (775fda7f) | Stricter, except that a guest's `left` frames may come in any order, which no document promises. Each must still come once, and at once. |
| The simulator's mixed versions (e7c2d80d) | It finalizes only in the build with `test-next-version`, which CI runs since 5503c20f. |
| Ping timeouts follow the round trip (e8f558ce) | As strict, for an intended change. The new timeout is pinned from both sides. |
| The benchmark's packed deliveries (b2af3ed8) | As strict. Packing loses nothing, and each delivery's own hash is now compared. |
| `late_share_surviving` (3ac3d2c9) | A changed measure, not a test. It now leaves out a late delivery whose client reconnected before it arrived, so it is not comparable with earlier figures. |
| `watch_recovery_ms` | Also a changed measure: an interval now ends when its client vanishes. Only its description was read. |
| The simulator accepts `procedure_failed` for a watch (327fb122) | Weaker, as it must be now that a blame reaches queries. It is bounded by the injected crashes, but it does not check that the failed query is the one that crashed. |
| The planted livelock removes two guards (dfbe9b31) | Right: with either guard there is no livelock to find. |
| A follower's clock offset (ba49b7d6) | Correct. A kept offset never exceeds the newest exchange's upper bound, so a stopped clock can lengthen a proof by one round trip at most. |
| The servers' other changes up to cfa5971c | No defect found. The moves that removed import cycles were compared line by line, ignoring order. Since 8d6136f5, a session's search precedes the check for blamed work, so a crash in that search would blame no call. No trigger is known. |

## Runs before the last changes

| Audit | Commit | Seed, duration | Scale | Verdict |
|---|---|---|---|---|
| Main, before the additions | Between c96dddb7 and 87834128 | 7302, 150 s | 32 faults, 60,342 commits | 46 of 50 held, and 4 were not exercised. An earlier model ran it. |
| Main, before the additions | 4e73db8c | 8101, 480 s | 15 faults, 18,528 commits | 42 held, 7 were not exercised, and **progress was late** |
| Main | 4e73db8c | 8102, 400 s | 46 faults, 63,810 commits | 55 of 56 held, and 1 was not exercised |
| Main, only floods and interrupted catch-ups | 4e73db8c | 8104, 130 s | 17 faults, 59,809 commits | 42 held, among them the one that 8102 did not exercise |
| Live queries, persistence and recovery | 4e73db8c | 8105 | 21 faults; 17,305 commits; 23 scenarios | All held |
| Main, through a rolling upgrade | dfbe9b31 | 8106 | 18 steps, 33,861 commits | 45 held, and 11 were not exercised |

In seed 8101, no write settled for 19.7 s after a flood. The load average was 130 to 240. The nodes logged link delays of up to 1.2 s and handshakes that timed out, while their own
loops paused for under 100 ms. So the likely cause is that the audit's proxy process lacked CPU time.

## The final runs

cfa5971c has the servers' final code. It differs from 89ef910d by a rule of stream balancing and by the count that `member readmit` reports.
The load average was 100 to 310, from the full CI, the simulator's sweep and benchmarks. Each of the main audit's 56 promises held in at least one of these runs.

| Audit | Commit | Seed, duration | Scale | Verdict |
|---|---|---|---|---|
| Main | 89ef910d | 9101, 500 s | 26 faults, 29,646 commits | 50 held, 4 not exercised. Progress and a drain were late. |
| Main | 89ef910d | 9102, 500 s | 39 faults, 41,606 commits | 52 held. **Findings 1 and 2.** Notices and a drain were late. |
| Main | cfa5971c | 9103, 330 s | 29 faults, 20,242 commits | 46 held, 9 not exercised. Progress was late. |
| Main, only isolations | cfa5971c | 9104, 110 s | 5 isolations, 7,935 commits | 40 held, 14 not exercised. Notices and one advice to move were late. |
| Main | cfa5971c | 9106, 240 s | 21 faults, 22,701 commits | 47 held, 7 not exercised. **Finding 4.** Progress was late. |
| Live queries | 89ef910d | 9101 and 9102, 150 s | 44 faults, 19,532 commits | All 16 held |
| Live queries | cfa5971c | 9103, 130 s | 21 faults, 6,335 commits | 14 held. **Finding 3.** |
| Live queries | cfa5971c | 9105, 110 s | 21 faults, 9,031 commits | All 16 held |
| Persistence | 89ef910d | 9101 and 9102, 120 s | 45 cluster faults, 40,221 commits | All 9 held |
| Recovery | 89ef910d | 9101 and 9102 | 46 scenarios, with upgrades from 46df65c | All 17 held |
| Recovery | cfa5971c | 9103 | 23 scenarios | All 17 held |

No check was changed, and no seed was run again.

| | Finding | Cause | State |
|---|---|---|---|
| 1 | Isolated nodes answered new writes and emitted their events: 661 findings, in two isolations. | **The audit's partition leaked.** Each node has its own proxy ports in `--peers`, and a gateway dials the addresses of the node that streams to it. The isolated gateways' logs show them sending to the majority's new leader. Every such write was in the final journal. | Fixed in the audit (35d63414), which now redirects those connections: 48,792 in seed 9103. The later runs had no such finding. |
| 2 | A 70 ms interval task ran 118 ms late, and its next occurrence ran too instead of coalescing. | A task that ran slowly [may catch up](../docs/guide/tasks.md), and no other code gives that due time. The log's rate limit hides whether this run was slow. No occurrence ran twice or early. | The check is stricter than the documents. The audit's README says so. |
| 3 | A deliberately slow live query gave `time_limit_exceeded` twice. | It passed the limit of 1 s at a load average of 200 to 310. The audit's model expects no such error. | Documented behaviour |
| 4 | During a follower's drain, clients did not move in time, and calls got `unavailable`. | The other nodes lost their proof of a majority 3 s into the drain, so there was no node to move to. Shortly before, nodes logged pauses of their own loops of up to 1.8 s. | A [known issue](../docs/known-issues.md#delays) |

The missed deadlines were stalls of writes of 5.4 to 8.3 s, against the audit's 5 s, and notices after over 2 s, 3.2 s in one case. In seed 9102 the leak may explain the late notices.
In seed 9101, the audit's proxy process waited for a core for 402 s and ran for 101 s. It has had a scheduling group of its own since (cfa5971c). The later misses were not traced one by one.
The last run of the main audit that met every deadline is seed 8102, on 4e73db8c, at a load average of about 40.

The leak also means that the isolations of earlier audits were weaker than they seemed for a gateway that was streaming from another node.
It shows a cost in the product too: when nodes have different addresses in `--peers`, a gateway closes and redials its standby links whenever it takes another node's list.

A second model read 35d63414, the change to the audit's partitions. It redirects connections to a process's own proxy ports, and changes no check.
