# A load generator for millions of deliveries a second

## Problem

The dispatch workers decode every frame through the Rust client and keep 16 bytes for each delivery. The hot room makes
25 million deliveries a second for ten minutes, which would be 240 GB of history, and the generator shares its cores
with the servers.

All figures below are from one 32-core machine that other builds kept at a load average of 50 to 200, and from single
runs of a few seconds. They show where the cost is. They are not results.

## Options

| Option | Why, or why not |
|---|---|
| The Rust client for every listener | Not built: it allocates for every frame, and keeps the history above. |
| Decode a sample of the listeners, and count the others' bytes | Not built: it would miss a swap or a corruption in most listeners. |
| Decode an event once per worker, and compare the other copies' bytes | Chosen. Every delivery is checked and timed, and nothing is kept for a correct one. |

The schedule is a function of the seed, so a listener holds only the index of the event that is due next. What it passes
over is judged at the end, against the publisher's outcomes and the gap notices that it had by then.

At 5 million deliveries a second, `perf` put 83% of the generator's samples in the kernel, 4% in the histogram and 3% in
the comparison. So its cost follows the server's writes, each of which costs a read and an acknowledgement, and sampling
latencies would gain little.

Wrong guess: that one worker could read 2.5 million deliveries a second on half a core. Two workers used 1.96 cores and
added up to 46 ms (p99 of a turn), so the default is now four, and `read_lag` reports that delay.

## The peer

Bun gets every advantage that keeps one message per event: the bare data instead of Curlew's frame (111 against 190
bytes), no compression or pings, several processes, and a timer that publishes events together so that they share a
write. hot-room.md has the sweep behind the default settings, and the later, smaller frame.

## Clocks on several machines

Measuring on one clock would need each listener to answer every event, which doubles the traffic. Instead, the coordinator
estimates each host's offset from the shortest of 64 round trips, before and after the load, and reports the bound. A
drift within the run is reported, not corrected.

## 200,000 connections

The first run, on 13 gateways, took 34 s to connect and 13 s to resume 40,000 dropped clients, with the generator's sends
up to 1.9 s late. The suspect was `connect`'s search for a source port, as each gateway had more clients than there are
even ports, so the default became 18 gateways. They took 27 s to connect. A worker then used 5% of a core while it
connected, so it was waiting for the overloaded machine, and the gain of more gateways is unproven.

The end of that second run took 157 s. Every client was asked for its cursor at once, which probably made clients time out
and reconnect, so at most 200 of a worker's are now asked at a time. The checker took about 7 s for 3 million rows on one
thread, so it now rebuilds the final rows on every core. While seeding, the generator used less than 1 s of CPU in 7 s.
