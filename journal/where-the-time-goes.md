# Where the time of the main job goes

One run of c6e60389 at the full size: 60 million rows, 200,000 connections, 4,970 writes and 19,990 reads a second, with the leader killed once.

```sh
curlew-bench failover --duration-s 60
```

One 32-core AMD EPYC virtual machine ran the five nodes, 18 gateways and the generator. No separate machines were available, so the network was loopback, and
the five logs shared one disk. The run had no violation and no failed call. Its host was busy: the machine waited 134 s for cores during the 322 s of set-up, load
and checks.

## A write

The stages are the differences of the nodes' `curlew_stage_duration_seconds` and `curlew_call_duration_seconds` over 15 s before the kill. Their percentiles are
the upper bounds of histogram buckets. The client's figures are exact, from the scheduled send time, in the same 15 s.

| Part | Spent | Mean, ms | Half, ms | 90%, ms | 99%, ms |
|---|---|--:|--:|--:|--:|
| **At the client** | | | **5.2** | | **11.2** |
| At the leader, from arrival to answer | | 3.97 | 5 | 10 | 10 |
| Before the executor takes it | Waiting | 0.52 | 0.5 | 2.5 | 2.5 |
| The handler | Computing | 0.03 | 0.025 | 0.1 | 0.25 |
| Its round, from proposal to commit | Disk and sending | 1.46 | 1 | 5 | 10 |
| Within that, one node's append and sync | Disk | 1.02 | 1 | 5 | 10 |
| Applying the round | Computing | 0.35 | 0.5 | 1 | 2.5 |
| The rest at the leader, by subtraction | Waiting | 1.61 | | | |
| Outside the leader, by subtraction from the client's median | Waiting and sending | About 1.2 | | | |
| **The limit** | | **About 0.35** | | | |

The limit is one `fdatasync` of 4 KiB on that disk when idle (0.20 ms, the median of 500), the handler (0.03 ms), and three round trips on loopback, assumed to take
0.04 ms each: client to gateway, gateway to leader, and leader to follower. The typical write takes 15 times as long.

Of the 3.97 ms at the leader, 10% is computing, 26% is disk, 11% is the rest of the round, and 54% is waiting. That waiting was not measured by cause. It fits the
design, which trades latency for CPU time: a write waits for the next round, and gateways send in batches 2 ms apart. No thread was near its limit. The executor
used 0.21 of a core, and all servers 9.8 cores.

A read took 1.9 ms at the client (the median of the whole run), of which 0.07 ms was at the node. An event reached its listeners after 5.1 ms.

## The slowest 1%

Over the whole run, the write p99 was 71 ms and the maximum 510 ms. 0.5% of the deliveries were late.

| Seconds | Write p99, ms | Why |
|---|--:|---|
| The median interval | 9.2 | The sync's own tail reaches the bucket of 10 ms, against 0.3 ms on the idle disk. |
| 27.9 to 28.6 | Up to 34 | Just after the leader's kill. The longest stall of all writes was 57 ms, and the 10 s after the kill had no late second. |
| 51 and 52 | 407 and 209 | Not established. Reads were as slow, so it was not the log. The killed node was rejoining, six checkpoints fell in the run, and the host was busy. |

So the typical write mostly waits, and the tail comes from one episode that one run cannot explain. The next measurement should repeat this run with
`--kills 0`, and record the times of the checkpoints and of the host's stolen time.
