# Audit of release 0.4.0

A model that wrote none of the product did this review and ran these audits. Every verdict is model-labelled.
All runs used release builds without LTO, on a shared 32-core virtual machine, with their data on a tmpfs.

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

## Three changes that nobody had reviewed

| Change | Reading | On real processes |
|---|---|---|
| Loading a checkpoint while it arrives (c96dddb7) | No defect. A range is added once, only after its hash matches, and only to the load of its own manifest. `finish` reads every other range from disk. | 10 transfers were interrupted (seed 8104). Each node caught up, and all 17 comparisons of state hashes matched. |
| Rolling upgrades (39fade51) | No defect. The rule for revised time zone data would skip an occurrence of a cron task whose due time is no occurrence, but `schedule` refuses `cron` with `atMs` or `delayMs`. | Not run by the reviewer. |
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
| The simulator's mixed versions (e7c2d80d) | It finalizes only in the build with `test-next-version`. Other builds check only that the version does not rise. |
| Ping timeouts follow the round trip (e8f558ce) | As strict, for an intended change. The new timeout is pinned from both sides. |
| The benchmark's packed deliveries (b2af3ed8) | As strict. Packing loses nothing, and each delivery's own hash is now compared. |
| `late_share_surviving` (3ac3d2c9) | A changed measure, not a test. It now leaves out a late delivery whose client reconnected before it arrived, so it is not comparable with earlier figures. |

## Runs before the last changes

| Audit | Commit | Seed, duration | Scale | Verdict |
|---|---|---|---|---|
| Main, before the additions | Between c96dddb7 and 87834128 | 7302, 150 s | 32 faults, 60,342 commits | 46 of 50 held, and 4 were not exercised. An earlier model ran it. |
| Main, before the additions | 4e73db8c | 8101, 480 s | 15 faults, 18,528 commits | 42 held, 7 were not exercised, and **progress was late** |
| Main | 4e73db8c | 8102, 400 s | 46 faults, 63,810 commits | 55 of 56 held, and 1 was not exercised |
| Main, only floods and interrupted catch-ups | 4e73db8c | 8104, 130 s | 17 faults, 59,809 commits | 42 held, among them the one that 8102 did not exercise |

In seed 8101, no write settled for 19.7 s after a flood. The load average was 130 to 240. The nodes logged link delays of up to 1.2 s and handshakes that timed out, while their own
loops paused for under 100 ms. So the likely cause is that the audit's proxy process lacked CPU time.
