# From a leader's death to the next commit

## The timeline

| Step | Cost | Change |
|---|---|---|
| A killed process's sockets close | The kernel frees its memory first | Removed; see below |
| Or the leader is silent | 100 ms | None |
| The first follower's delay after a disconnect | 2.5 ms, so that the others noticed too | Removed. A voter keeps the pre-vote that it ignored, and answers when it notices. |
| Each follower before the winner that is down or has a shorter log | 25 ms, or 12.5 after a disconnect | 5 ms, or 2.5 |
| Pre-vote, vote, and the first entry | Three round trips and three syncs | None |
| The first write | One round trip and one sync | None |

Under load the followers' logs differ, so the first follower often cannot win. The earlier test killed a leader whose followers all had the same log, and never saw that.

Followers that campaign 5 ms apart would split votes on slower links. Two rivals now settle it in the pre-vote: the newer log wins, then the earlier voter, and the other withdraws.
The lease and the timeout are unchanged, so a busy leader is deposed no more easily than before.

Write stall in **simulated** time, median and maximum of 150 deaths, where the last append reaches a random subset of the followers:

| Round trip | Silent, before | Silent, after | Closed, before | Closed, after |
|---|--:|--:|--:|--:|
| 0.2 ms | 104, 155 | 104, 115 | 7, 32 | 5, 9 |
| 3 ms | 115, 168 | 115, 128 | 19, 45 | 16, 22 |
| 10 ms | 147, 201 | 145, 161 | 44, 79 | 47, 55 |

With real processes, at a load average of about 100, three elections ended 10, 18 and 12 ms after the first follower noticed the kill. Clients saw stalls of 142, 113 and 91 ms, and
55 to 57 ms when only a follower failed, so that run cannot show what the rest is made of.

## A kill is noticed late

Linux frees a dying process's memory before it closes its sockets. A throwaway script timed `SIGKILL` to end of file, once each, on the same busy machine:

| 0.1 GiB, huge pages | 4 GiB, huge pages | 4 GiB, small pages |
|--:|--:|--:|
| 3.5 ms | 26 ms | 1,300 ms |

At 10 GB that would be about 65 ms, which matches the shortest stalls of the full-size runs. The logs of a kill agree: the election ended 12 to 21 ms
after the first follower noticed, and the rest of the stall came before that.

| Option | Verdict |
|---|---|
| A helper process that shares the address space (`CLONE_VM`) and frees it afterwards | It shows as a second process of the same size, and fails when the out-of-memory killer or a service manager kills both. |
| A shorter election timeout | It costs elections on a busy machine. |
| A thread with a private descriptor table, which holds one socket for each peer | Built. Only the last thread to exit frees the memory, and every other closes its table at once. |

A throwaway program with 512 MiB of small pages and 54 threads was killed ten times, on a busy machine. Its shared sockets closed after 2 to 265 ms, with a
median of 154 ms. Its 40 private ones closed after 0.7 to 6.6 ms. At most one of a node's four can belong to the last thread, and the other three followers are a majority.
In a real cluster, the followers' logs showed the lost connection about 4 ms after the kill.

The thread must block all signals, because the handler of SIGTERM writes to a descriptor that its table lacks.

## After the election

A run on separate machines, at ten times `peak`, showed the new leader running 13,000 calls a second in its first 270 ms, against 50,000 offered. It also went on serving
40,000 queries a second for 0.55 s. Followers had loaded the application only in the executor, so each speculation worker loaded it, for 8 to 34 ms, just when the backlog needed it.
They now load it ahead, and gateways send their queries elsewhere from the new leader's first status on. Neither change was measured by itself.

A new leader needs no credits: a gateway has a window only for a procedure that has lately queued, and resends every call that may have run outside it.

## From the fault to the last late delivery

| Fault | Detection | Then | Limit that the simulator asserts for every delivery |
|---|---|---|--:|
| The leader is killed | Its exit watch closes | An election, and the resend | 30 ms |
| The leader is paused or cut off | 100 ms | The same | 130 ms |
| A streaming follower is killed | The link closes. On a real machine that is late, and the next row applies. | One round trip to a standby link | 15 ms |
| It is paused or cut off, or its applier stalls | [30 to 40 ms of quiet, and 30 ms of probes](stream-moves.md) | The same | 100 ms |

Those scenarios have round trips of under 1 ms, syncs of under 1 ms, and procedures that take no time. Near capacity the backlog dominates instead: a stall of
S at a utilization of U takes S × U / (1 − U) to drain.

## Real processes

One run of each, **on a busy machine** (32 cores, load average 39 to 80), so these show a direction only. The command was `curlew-bench peak --rows 500000 --tasks 40000
--connections 4000 --calls-per-s 6000 --gateways 4 --duration-s 30 --kills 5`, with `--pause-s 1` and `--kill-followers` as the row says. Each cell is the median and the
worst of five faults. No run had a violation or a failed call.

| Fault | Figure | `86f2697` | `db66edd` |
|---|---|--:|--:|
| The leader is killed | Write stall, ms | 49, 61 | 35, 35 |
| | Late seconds | 0, 0 | 0, 0 |
| The leader is paused | Write stall, ms | | 116, 125 |
| | Late seconds | | 0.020, 0.094 |
| A follower is paused | Late seconds | 0.039, 0.064 | 0, 0.028 |

The paused follower's streams left it after 73, 61, 90, 106 and 169 ms, because the faults were 4 s apart and each move doubles the next wait. The last two pauses of the
leader cost five times as much as the first three although their elections were as fast, and that is unexplained. At a load average of about 100, an earlier build with the exit watch had stalls of
36, 66 and 121 ms after kills, against 104, 62 and 65 ms without it, so noise can hide the gain. It also moved a stream from a live node once in 24 s.

The first release's shorter stall after a kill (53 to 61 ms, against 75 to 79) was not reproduced side by side. The stall was mostly the freeing of memory, which is no longer part of it.
Nothing here was measured on an idle machine, at full size, or with a silent cut of real processes.

## Long links

With round trips of 100 ms and 1% loss, the simulator had four needless elections in 30 s, because a resent heartbeat is later than the timeout. The leader now tells each
follower the shortest recent round trip to it, and the timeout is at least four of them. The longest recent gap would have been simpler to measure, but one stall of
a busy machine would then have slowed the next failover.

Sending vote requests while the candidate's own vote is being synced would save one sync. It was not built either.
