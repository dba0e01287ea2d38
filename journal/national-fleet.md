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

The nodes had 8 cores and 32 GiB. No run had a violation or a gap notice. Each ran once, with thin LTO: the first three at `4e73db8c`, the fourth at `b2af3ed8`, and the last three at `b5e2bcc2`.
Gateways and workers had a machine of 3 cores each: 18 and 18 at scale 0.3, and then 63, 69, 90 and 69 gateways with 60 workers. `--link-load` ran 60 workers on 15 machines of 4 cores.
Every run in the table reported `generator_saturated`, so its latencies include the workers' own delays.

From the fourth run on, machines were selected by *steal*, the CPU time that a host withholds: the best 5 of 8 or 9 for the nodes, in a test of 12 s without Curlew.
The later runs also left out 10 of 70 workers' machines and, except for the lost zone, 21 of 90 gateways'. The last run chose those by their steal in the two runs before it.
The test predicted little. One node had 0.02 cores of steal in it, and 2.8 in the last run.

| Question | Load | Fault | Writes a second | Late share | Late seconds | Failed writes, reads | Write p50 |
|---|---|---|--:|--:|--:|--:|--:|
| 2 | Scale 0.3, 3 million rows, 30 s | Leader killed | 43,338 | 0.73% | 0.0004 | 28, 0 | 18 ms |
| 1 | The same, 100 s | Three power losses of all nodes | 36,487 | 35% | 10 each | 674,471, 6,592 | 26 ms |
| 2 | A million sockets, 5 million rows, 40 s | Leader killed | 128,864 | 49% | 6.3 | 616,339, 1 | 85 ms |
| 4 | `--link-load`, 80 million rows, 600 s | A follower wiped, leader killed | 139,220 | 10% | 0.03 | 3,023,616, 0 | 20 ms |
| 5 | A million sockets, 5 million rows, 40 s | Leader killed | 142,992 | 4.8% | 0.29 | 52,822, 0 | 25 ms |
| 5 | The same under TLS, 70 s | The leader's zone lost | 136,539 | 32% | 7.4 | 474,520, 158,526 | 47 ms |
| 6 | A million sockets, 80 million rows, 600 s | Leader killed in a checkpoint | 144,090 | 2.7% | 2.6 | 102,556, 67 | 26 ms |

## Thread placement

These trials led to [the executor's own core](executor-core.md). They changed the leader's threads from outside, under `--link-load` at 144,000 writes a second.
Two runs with 2 million rows alternated affinities, priorities and idle-priority spinners every 7 and 2 s, and were stopped before their checks. Latency followed the steal and not the setting,
and I wrongly concluded that affinity gains nothing. The fourth run of the table then alternated four settings 25 times, from about second 270 to 420, so its late share includes them.

| Mean time of a mutation in the leader, ms, for each sample of 1.1 s | At most 0.1 cores of steal | 0.9 to 1.7 cores |
|---|--:|---|
| Default | 7 to 14 | 26, 39, 47, 48 |
| The executor alone on one core | 6 to 9 | 17, 16, 16, 28, 47, 21 |
| Workers at nice 10 | 7 to 10 | 30 |
| Workers under `SCHED_BATCH` | 7 to 10 | 33, 35, 50 |

Without its own core, a saturated executor waited for one for 22 to 36% of the time. It still ran a quarter of the calls itself, at about 8 µs each, and committing a worker's result cost it an estimated 4.5 µs.
In the fourth run the leader lost 1.2 to 1.7 cores to steal for a minute and committed 109,000 to 122,000 writes a second, and the leadership did not move.

## The bottleneck

In the last run, the executor's thread used 0.81 of a core on the first leader and 0.85 on the second, and waited for a core for only 0.03 to 0.04. The leader had 2.7 idle cores.
Most failed writes in the runs that only lost a leader were refused because their procedure got more calls than the cluster could run. So one thread limits the rate, and a burst or a pause of its host fills the queue.
One follower's host withheld 2.6 to 2.9 of its 8 cores throughout.

The executor does not explain all of the late share. In the last run its mean queue time was 1.4 to 1.7 ms, and 0.9% of the reads, which never reach it, were late too.
The workers' read lag was 129 ms at p99.9 and 1.8 s at most, and clients moved 403,768 times. In the short run before it, 18 of 60 workers' machines and 12 of 69 gateways' had over 0.15 cores of steal.
The shares of those causes were not separated. 18,725 calls with `retry: false` failed because their connection was lost, although no gateway was stopped; that was not examined.

Seconds with 1 to 2% late deliveries recurred without any fault. The second half of question 6, the largest scale that is carried, was not run.

## The coordinator's memory

About 750 bytes for each call allowed two minutes in 32 GiB. With packed deliveries and one announcement for each record, ten minutes took 27.9 GB, and checking took 236 s.
A delivery takes about 9 bytes in place of 16 and a share of a 56-byte event, and the order is a sorted list of references in place of a copy and a map of all writes.
Checking in partitions and spooling to disk were considered, and not built. Ten minutes are near the limit of 32 GiB.

## A wiped node

With 80 million rows under 144,000 writes a second, fetching a checkpoint of about 7.6 GB from one node took 58 s. Fetching and replaying the log behind it took 41 s more.
In the last run, the machine of the restarted leader had 3.4 of its 24 GB of disk left at the lowest point. The others kept over 9 GB.

## A lost zone

After a failed connection, a client tried the next URL of its list. The lost zone's 30 URLs were adjacent, so 77,000 clients were still waiting for one after another 50 s later.
They also all reached the first live URL after that zone. My first guess, that withdrawn gateways left too few sockets, was wrong: the other gateways held 16,700 connections each, and one reached 18,800.
Clients now draw the next URL at random from those that they have not tried. A unit test shows the spread, but the run was not repeated.
