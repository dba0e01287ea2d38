# Backup, a deploy and catching up at full size, on a busy machine

`curlew-bench` at 60 million rows, 400,000 tasks and 200,000 connections, once each, without LTO. The 32-core AMD EPYC virtual machine
was **also compiling and running tests** (load average 15 to 90), so the checks count and the latencies are upper bounds.
[full-size.md](full-size.md) has the runs on an idle machine. No run had a violation or a gap notice, and only `rolling-restart` had failed calls.

| Commit | Arguments | Result |
|---|---|---|
| `1017660` | `peak --duration-s 120 --action '$CURLEW_BIN backup DIR'` | The backup took 33.3 s for 5.5 GiB. Write p99 was 21.5 ms before and 15.7 ms during it, and no delivery was late during it. |
| `1017660` | `curlew restore DIR` of that backup, into five empty nodes | 83 s. It printed the backup's sequence number and state hash, and `curlew verify` then gave five equal hashes. |
| `1017660` | `peak --duration-s 450 --action deploy --action-at-s 45` | The field and the index were usable after 333 s. Write p99 was 21.2 ms before and 9.4 ms during it, with a late share of 0.025% during it. Largest node 10.9 GB. |
| `bd4baa9` | `catch-up --duration-s 300` | **No result:** the paused node needed no checkpoint. |
| `6fcbbce` | `catch-up --duration-s 360` | Serving again after 37 s (paused) and 53 s (wiped), with one transfer each. Late share 0.070%, write p99 16.8 ms, largest node 10.4 GB. **Two elections**, with a longest stall of 130 ms. |
| `6fcbbce` | `rolling-restart --duration-s 300` (five nodes, then 18 gateways) | **Missed:** late share 36%, write p99 23.8 s, and 10,300 writes and 45,335 reads failed. Each node was back in 10 to 40 s, and the longest stall was 149 ms. The generator took 6.5 cores, with a send lag p99 of 4.5 s. |

- The deploy's "before" is inflated, because the machine became quieter during the run. Against `peak` on an idle machine (7.1 ms), the
  9.4 ms is 1.3 times.
- The first `catch-up` paused the follower for 75 s. A log is compacted only after a checkpoint, and at this size each node writes one about
  every 110 s. The profile now keeps the follower paused until the leader's log has moved past it.
- The two elections were not diagnosed, since the nodes' logs were not kept. The test suite was running beside the benchmark.
- The rolling restart was not diagnosed or repeated. A full build and the test suite ran beside it. The same profile fails no call at
  [10,000 connections](feature-timing.md). The load was steady through the nodes' restarts, until about 150 s, so I suspect the clients of the restarted gateways: about 11,000
  reconnect each time, and a client that waits 450 ms for a busy gateway reconnects too, which could feed itself. That is a guess.

## The cost of metrics, revocation and origin checks

`peak --rows 200000 --tasks 40000 --connections 15000 --duration-s 10` on an idle machine, the two commits in turn, three times:

| | `54214c9` | `bfada16` |
|---|---|---|
| Write p50, ms | 2.56, 2.59, 2.65 | 2.60, 2.65, 2.60 |
| Write p99, ms | 4.43, 4.43, 4.23 | 4.66, 4.75, 4.51 |
| Read p99, ms | 1.20, 1.22, 1.16 | 1.20, 1.21, 1.18 |
| Server cores | 7.74, 7.72, 7.88 | 7.80, 7.94, 7.85 |

The write p99 is about 5% higher, and the rest is within the noise.

## One node with 60 million rows, at 89ef910d

`curlew-bench peak --link-load --nodes 1 --duration-s 120 --restart` ran once on a 32-core Xeon virtual machine with a load average of 115 to 280 from other work. The build had no LTO, and the data directory was in memory.

| | Measured | Target |
|---|--:|--:|
| The node's highest resident memory, through seeding, its checkpoints and about 90 s of load | 11.1 GB | 13 GB, met |
| The checkpoint | 5.5 GB | |
| Three later restarts without load, at a raised priority, until ready | 26.5, 23.4 and 17.0 s | 30 s, met |
| Memory after each of them | 10.6 to 10.7 GB | |

Loading the checkpoint took 4.7 to 8.6 s of each restart, and replaying the log the rest.

The node kept up for the first 60 s. A benchmark with a higher priority then left it a third of a core, and it answered almost nothing. Its own restart took over two minutes under that load, and the run was stopped without a check of its history.
So the memory figure covers one minute of the full rate, in which the event history had yet to fill. Neither catching up at this size nor 200 million rows was measured.
