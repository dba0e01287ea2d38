# Fan-out below 1.5 cores, and the hot room beside ordinary traffic

write-threads.md continues this entry.

## Problem

`fan-out` took 2.1 cores against a target of 1.5. `hot-room` saturated the machine, with a write p99 of 3.2 s. A call cost
its gateway about 130 µs.

"Quiet" figures are from an otherwise idle 32-core AMD EPYC virtual machine, where the same `fan-out` run still varies by up to
30%. "Busy" ones are from such a machine at a load average of 20 to 110. Each is one run of 4 to 18 s unless several are listed.

## The cause of most of it: writes that multiplied

Server-Sent Events used 30% less CPU than WebSockets, on both sides, with larger frames. I guessed at delayed
acknowledgements. The kernel's segment counter said otherwise: 153,000 writes a second against 114,000, after a few seconds.

A reply moved a paced connection to the urgent queue and left its paced entry behind. The next event queued it again, and then
both entries counted as current, caused a write, and were renewed. So every ping added a sweep of that listener for good.
Event streams send no pings. Short runs hid the growth, and a ten-minute run would have ended at the CPU's limit. Entries now
carry a ticket (3270558).

## `fan-out`

| After | Cores | Delivery p99, ms |
|---|---|---|
| The start | 2.06 to 2.16 (quiet) | 87 to 88 |
| `events` frames: 122 bytes a delivery instead of 191 | 1.98 (busy) | 95 |
| Pacing: forced writes spend the budget, 10,000 a second; 90 ms; sweeps start ahead of their deadline | 1.88 (busy, next run); 1.96 (quiet) | 97; 90 |
| Tickets | 1.30 to 1.76 in twelve runs (busy) | 91 to 96 |
| The generator's listeners poll instead of waiting, so that no write pays for waking them | **1.25, 1.22, 1.23** (quiet) | 90 |

The last two rows were not measured apart on a quiet machine. Later runs of the same quiet series gave 1.61 cores with two
threads, 1.68 with JSON, 2.09 with TLS and 3.0 with 1,000-byte events, at a p99 of 91 to 92 ms.

The frame was a wrong guess as far as CPU goes: a write's cost is cache misses on the socket, and the copies are 4% of it. It
stays for the third of the bandwidth, and because a browser handles one message per sweep. A frame per event with positional
fields (135 bytes by arithmetic) and runs that also share the event's name (115, but short runs for mixed rooms) were not built.
Giving the listeners Ethernet's segment size, to move the acknowledgement, changed nothing (1.79 and 1.99 cores against 1.75 and
1.89, busy).

### Bun's settings

Busy, 3 s each, with Curlew's figure from the same run. Bun's latency is its batch plus one sweep, so more processes allow a
longer batch, but each costs CPU of its own. The default is now 4 and 65.

| Processes, batch ms | 2, 50 | 3, 50 | 3, 65 | 4, 65 | 4, 75 | 4, 80 | 5, 80 | 6, 75 | 6, 85 | 8, 80 | 12, 85 | 16, 90 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Bun's cores | 1.91 | 2.28 | 2.30 | 1.94 | 2.48 | 2.53 | 2.65 | 1.88 | 2.53 | 2.43 | 2.36 | 2.68 |
| Bun's p99, ms | 161 | 91 | 98 | 83 | 99 | 103 | 100 | 86 | 99 | 92 | 92 | 95 |
| Curlew's cores | 1.72 | 1.51 | 1.76 | 1.46 | 1.71 | 1.71 | 1.57 | 1.30 | 1.72 | 1.56 | 1.47 | 1.50 |

Quiet, Bun used 2.25 cores at 96 ms (6, 80) and 2.44 at 99 ms (4, 75), beside Curlew's 1.22 and 1.23.

## `hot-room`: still missed

`hot-room --rows 300000 --tasks 40000 --duration-s 12` (250,000 sockets), quiet. The first row is 8 s, before the tickets.

| Setting | Server + generator cores | Hot p99, ms | Write p99 before and during, ms |
|---|---|--:|---|
| Before the tickets, no yield, listeners at nice 5 | 16.8 + 7.4 | 524 | 5.6, 357 |
| The defaults | 16.5 + 7.9 | 270 | 4.9, 37 |
| Listeners at normal priority | 15.5 + 7.1 | 339 | 11.6, 83 |
| ... and no yield between a sweep's slices | 16.1 + 8.3 | 170 | 5.7, 67 |
| ... with the yield, and one thread in each gateway | 16.3 + 8.3 | 191 | 4.9, 35 |

None had a violation. The host withheld CPU during the second and third rows, so the yield's gain is unproven. About 500,000
writes a second are the least that a p99 of 100 ms allows. With every core in use, a write and its read cost about 30 µs
together, or 15 cores, on top of the ordinary load. Threads then wait for a processor: in a busy run, the gateways' threads
waited 24 s each second and ran for 9.4. The generator's turns took 49 to 165 ms at p99, so much of the hot room's tail is its own.

- Listeners in `SCHED_IDLE` starved (hot p50 3.3 s, busy). Their full sockets then made the servers touch fresh pages, which took
  a quarter of the gateways' time. Nice 5 is a compromise.
- Up to a tenth of the deliveries went to listeners that were more than 3 s behind, each of which read and encoded its own pages of
  history. A hot room's events now stay buffered for 60 s, so a gateway's memory grows for that first minute. This was not measured
  by itself.
- Threads of a lower priority for the sweeps were not built: a listener's replies would wait for a starved thread.

## Ordinary calls

In a profile at `peak`, 58% of a shard's samples were in switching to it and in unlocking with interrupts, as a wake-up does. So the changes remove wake-ups:

- A shard reads its link's socket itself instead of through a thread.
- The answer to a ping replaces the next heartbeat, which by arithmetic saves 20,000 writes a second at 200,000 connections.
- An idle shard ticks when its link's status arrives, 10 times a second, and has no timer of its own. A nearly idle
  gateway switches 26 times a second and uses 0.4% of a core (busy), where it woke 170 times and used 1 to 3%.
- A shard with eight calls in flight lets input gather for a quarter of their latency, at most 1 ms. A fixed interval would
  slow a lone caller.
- A standalone gateway has a shard for each 10,000 descriptors instead of four.

`gps --rows 200000 --tasks 20000 --connections 30000 --gateways 6 --calls-per-s 8000` makes 80,000 calls and 88,000 deliveries a second:

| Threads in each gateway | Gathering | Gateways' cores (busy) | All servers' cores (busy) | All servers' cores (quiet) |
|---|---|--:|--:|--:|
| 4 | no | 7.4 | 16.8 | |
| 4 | yes | 5.5 | 13.3 | 15.9 |
| 2 | no | | | 16.4 |
| 2 | yes | | | 16.0 |
| 1 | no | 3.6 | 10.0 | |
| 1 | yes | 3.2 | 9.1 | 15.5 |

At best a call and its 1.1 deliveries cost the gateway 40 µs, of which its three socket calls are about 30. On the quiet machine
the settings hardly differ; I did not find out why.

## Memory

- A node's 6 to 8 KB per listener is a fixed 35 to 55 MB: it was 17.3, 6.0 and 2.5 KB with 2,000, 9,000 and 16,000 listeners.
  It is probably the threads' first use of their heaps, in huge pages. A standalone gateway grows by 1.1 KB per idle connection.
- Under load, a quiet room kept each event and its encoding for 3 s. They are now freed once every listener has them. In
  `hot-room` a gateway holds 3.6 KB per connection, which includes its empty process and the hot room's buffers.
