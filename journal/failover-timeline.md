# From a leader's death to the next commit

## The timeline

| Step | Cost | Change |
|---|---|---|
| A killed process's sockets close | The kernel frees its memory first | None; see below |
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

At 10 GB that would be about 65 ms, which matches the shortest stalls of the full-size runs. The election timeout bounds it. A helper process that shares the address space (`CLONE_VM`) but not the
descriptors should move the teardown after the close. It was not built: it needs `unsafe`, shows as a second process of the same size, and does not help when the out-of-memory killer or a
service manager kills both.

Sending vote requests while the candidate's own vote is being synced would save one sync. It was not built either.
