# `national` on separate machines

## Questions

Each was written before its machines were borrowed.

1. Does any acknowledged write disappear when all five nodes lose power under `national`? One machine cannot drop unsynced writes. Scale 0.3 needs 18 gateways and 18 workers.
2. Do five nodes of 8 cores carry scale 1 through the leader's death, and if not, what limits them? One machine has neither the cores nor the memory for a million sockets.
3. At scale 1 the leader's executor waits for a core for 22% of the time, while two of eight cores idle. Does a core of its own, or a priority, remove that wait, and do the
   executor's changes help there? The 32-core machine has another scheduler and no tunnel. `--link-load` with 63 workers loads the leader alike, on a quarter of the cores.
4. With 80 million rows for ten minutes: does a node stay within 26 GB and its disk, does a wiped node serve within 60 s, and does the history fit the coordinator? Five such nodes do not fit one machine.
   `--link-load` answers this without the clients' machines.
5. Do a third of a million clients resume within 30 s when the leader's zone is lost silently, under TLS? Two zones must then hold every socket, which takes 90 gateways. And is scale 1 carried now that the executor has a core of its own?
6. What is the late share of the whole profile, with a million sockets and 80 million rows for ten minutes? If it is not carried, which scale is, on the same machines?

## Runs

The nodes had 8 cores and 32 GiB. No run had a violation or a gap notice. Each ran once, on the development build of its time; the commits were not recorded.

| Question | Load | Fault | Writes a second | Late share | Late seconds | Failed writes, reads | Write p50 |
|---|---|---|--:|--:|--:|--:|--:|
| 2 | Scale 0.3, 3 million rows, 30 s | Leader killed | 43,338 | 0.73% | 0.0004 | 28, 0 | 18 ms |
| 1 | The same, 100 s | Three power losses of all nodes | 36,487 | 35% | 10 each | 674,471, 6,592 | 26 ms |
| 2 | A million sockets, 5 million rows, 40 s | Leader killed | 128,864 | 49% | 6.3 | 616,339, 1 | 85 ms |
| 4 | `--link-load`, 80 million rows, 600 s | A follower wiped, leader killed | 139,220 | 10% | 0.03 | 3,023,616, 0 | 20 ms |
| 5 | A million sockets, 5 million rows, 40 s | Leader killed | 142,992 | 4.8% | 0.29 | 52,822, 0 | 25 ms |
| 5 | The same under TLS, 70 s | The leader's zone lost | 136,539 | 32% | 7.4 | 474,520, 158,526 | 47 ms |
| 6 | A million sockets, 80 million rows, 600 s | Leader killed in a checkpoint | 144,090 | 2.7% | 2.6 | 102,556, 67 | 26 ms |

The runs of question 3 led to [the executor's own core](executor-core.md). Their figures are not in this table.

## The bottleneck

In the last run, the executor's thread used 0.81 of a core on the first leader and 0.85 on the second, and waited for a core for only 0.03 to 0.04. The leader had 2.7 idle cores.
Most failed writes in the runs that only lost a leader were refused because their procedure got more calls than the cluster could run. So one thread limits the rate, and a burst or a pause of its host fills the queue.
One follower's host withheld 2.6 to 2.9 of its 8 cores throughout.

Seconds with 1 to 2% late deliveries recurred without any fault. The second half of question 6, the largest scale that is carried, was not run.

## The coordinator's memory

About 750 bytes for each call allowed two minutes in 32 GiB. With packed deliveries and one announcement for each record, ten minutes took 27.9 GB, and checking took 236 s.

## A lost zone

After a failed connection, a client tried the next URL of its list. The lost zone's 30 URLs were adjacent, so 77,000 clients were still waiting for one after another 50 s later.
Clients now draw the next URL at random from those that they have not tried. A unit test shows the spread, but the run was not repeated.
