# Replication's connections and messages

## Problem

Heartbeats shared a connection with entries, so 7 MB records five times a second caused elections. The driver copied each append once for every follower.
Every round cost each follower three messages, and the test fleet is limited by packets. A checkpoint used one flow, which carried about 50 MB/s there
([fleet.md](fleet.md)).

The measurements here are from a 32-core machine at a load average of 70 to 150, with a development build. Counts are usable, and latencies hardly are.

## Heartbeats have their own connection

A heartbeat used to prove that an append was lost, because it travelled behind it. Now it may overtake. When a follower reports a missing entry, the leader sends an empty
append behind the entries, and only its rejection causes a retransmission. A probe carries at most 64 KiB, because probes repeat.
In the consensus tests, entries that take 400 ms each cause no election and are sent once. That was not repeated with real 7 MB records.

At first the transport reported a disconnect for each of the two connections. A late append of the dead leader then cancelled a campaign whose voters had already deferred
their own, and one simulated failover of 30 took 67 ms instead of 15. It now reports once both have closed.

An append's entries are shared with the log, and are copied only as each connection encrypts them. Above 64 KiB that happens on the connection's thread. This gain was not measured.

## The commit index rides on the next round

The leader sends the commit index by itself only when nothing is uncommitted. That needs no timer, and the last round of a burst is never held back. A heartbeat and a read
barrier's answer carry it too.

`curlew-bench max-writes --writes-per-s 5000 --rows 30000 --tasks 3000 --connections 500 --duration-s 8`, alternating, with a temporary switch. Segments are from `ss -ti`. The old figures
exclude about 70 heartbeats and reports a second.

| | Own message | Riding |
|---|--:|--:|
| Segments to a follower for each of its acknowledgements, write p50 about 3 ms | 1.97 | 1.85 |
| The same, write p50 about 6 ms | 2.2 | 1.56 |
| Delivery p50 minus write p50, ms, write p50 about 3 ms | -0.11 | +0.07 |
| The same, write p50 of 5 to 8 ms, in each run | -0.50, -0.45 | +0.02, +0.34, +0.37 |

So it costs deliveries 0.2 to 0.8 ms. On loopback it saves little, because a round usually commits before the next starts. With a simulated round trip of 2 ms and a round each millisecond,
200 rounds need one commit message instead of 200, which is a third of replication's messages. It has not been measured on separate machines. Four other runs had a write p50 of 21 to 530 ms, three of them
with the old rule. Runs without any checkpoint were as slow at that load, and I attribute them to the machine.

## Wake-ups were counted, and not cut

At 100 writes a second, with their tasks about 300 rounds, five nodes had these voluntary context switches for each round, timers included:

| Log writers | Peer and link readers | Drivers | Appliers and helpers | Executor and routers | Total, without gateways |
|--:|--:|--:|--:|--:|--:|
| 15.6 | 12.2 | 3.9 | 4.2 | 2.9 | 39 |

One event loop for the peer sockets and consensus was **not built**. A reader already runs the driver's step on its own thread, so by this count a loop could save at most the drivers' four
and three of the leader's acknowledgements. The log writers sleep three times a round each, which makes them the better target.

## Checkpoints use eight connections

The first bulk message to a peer dials seven more connections, and messages take them in turn. The receiver already accepted chunks in any order. It now also sends requests before it
writes a complete file, with at most eight such files waiting, so that the network and the disk work at once. Several sources would need range boundaries that all nodes share.
Loopback has no limit for each flow, so the gain is unmeasured. A fleet disk's 200 MB/s would bound a 5.9 GB transfer at 30 s.

Entries still use one flow for each follower, which on the fleet bounds the compressed log to about 50 MB/s.
