# Regressions, the release profile and the executor's last tuning

Nothing may be over 10% worse than at 46df65c, and [four throughput targets were missed](executor-thread.md). *Idle* below is a 32-core AMD EPYC virtual machine that ran nothing else.
*Shared* is a 32-core Xeon with a load average of 20 to 130, on which the benchmark had a raised priority. Names such as `two-cores` are cases of `scripts/measure_targets.py`. No run had a violation.
[The final figures](final-results.md) are in their own entry.

## Regressions

46df65c and dcb2bbc5 ran alternately on the idle machine. A cell with one figure is one run.

| | 46df65c | dcb2bbc5 | Result |
|---|---|---|---|
| A lone write over WebSocket, ms | 1.07, 1.40, 1.23 | 1.04, 1.21, 1.25 | No regression |
| A lone read, ms | 0.139, 0.186, 0.162 | 0.145, 0.153, 0.167 | No regression |
| A lone transfer, ms | 1.38, 1.16, 1.07 | 0.91, 1.06, 1.05 | No regression |
| `failover`: the longest of three write stalls, ms | 14.3 | 14.6 | No regression |
| `fan-out`, cores | 1.79 | 1.40 | No regression |
| Import, backup and restart of 5 million rows, s | 26.8, 4.0, 1.0 | 26.9, 3.0, 1.1 | No regression |
| `two-cores`: write p50, write p99 and read p99, ms | 2.4, 4.5, 1.3 | 4.6, 10.0, 4.1 | Fixed |
| Five idle nodes, cores | 0.170, 0.204, 0.198 | 0.242, 0.274, 0.235 | Reduced |
| A lightly loaded node, MB | 420, 388, 426 | 486, 505, 496 | Not fixed |
| A wiped node's catch-up with 5 million rows, s | 1.4 | 9.9 | Not fixed |

**The lone call's regression was noise.** Both commits have about two wake-ups of the executor, two of the gateway and two of each follower for each call. The earlier pairs came from a busy machine.

**A small cluster's latency had doubled**, which nobody had suspected. [Pacing](leader-path.md#rounds-and-wake-ups-at-the-peak) makes every link wait 2 ms once a node gets 3,000 calls a second from many callers.
It saves a third of the CPU time, which the target for `peak` needs. A cluster whose clients are on its nodes is small, and gains little from that. So a node now keeps the lower latency if over a twentieth of its calls come from its embedded gateway (35935b97).
`two-cores` then had 2.4, 4.2 and 1.3 ms on 4.7 cores, where 46df65c has 4.7 and pacing had 3.3. Deciding by the number of links was rejected by reasoning: a follower has about as many in both kinds of cluster.

**Idle nodes** have two causes, by the threads' CPU time on the shared machine:

| Five nodes, ms of CPU time a second | 46df65c | b2af3ed8 |
|---|--:|--:|
| 6 s after a deploy | 145 | 242 |
| 70 s after it | 129 | 157 |
| The peer loops' part of that | 40 | 61 |

- For a minute after a write, the embedded gateways have links to more nodes, and wake twice as often. From the code, a shard that learns of a record from the leader before its own node reports it starts a comparison of paths, and then keeps its standby links. That was not changed.
- The peer loops wake as often as before, but decode [messages with named fields](versioned-messages.md). `rmp_serde` is the largest item of their profile. That is the price of rolling upgrades.
- The thread that watches the resident size took 8 to 10 ms of each second. It now sleeps for up to 1 s while the limit is far (c97b9724). That gain was not measured by itself.

**Memory.** A node has about 40 more threads, of which eight are watch workers with an interpreter each, and a binary of which 12 MB more are resident.

**A wiped node's catch-up** was not profiled. The default log retention rose from 256 MiB to 1 GiB for archives, so the leader probably still had its first entry, and the node replayed the import instead of fetching a checkpoint.
That affects only a cluster that has never compacted its log. Sending a checkpoint whenever it is cheaper than the log would fix it.

## The release profile

Thin LTO stays. Thousands of calls a second on the idle machine, with the variants in turn:

| Variant | `transfer`, uniform | Zipf | `forum`, uniform | Zipf | Build, s |
|---|---|---|---|---|--:|
| Thin LTO, 66b1bf10 | 349, 376, 376 | 198, 196, 209 | 124, 108, 143 | 74, 70, 77 | 303 |
| With one codegen unit | 375, 369, 399 | 218, 212, 211 | 141, 132, 142 | 90, 81, 71 | 411 |
| Fat LTO with one unit | | | | | Over 480 |
| Thin LTO, c97b9724 | 346, 377, 373 | 210, 208, 212 | 127, 145, 140 | 87, 89, 94 | 174 |
| With one unit for the seven crates of the executor's thread | 397, 348, 370 | 222, 213, 247 | 130, 120, 130 | 78, 75, 82 | 249 |

The first three builds ran at once, beside a fourth, and so did the last two. One unit gains about 6% on Zipf transfers, nothing on uniform ones, and has both signs on `forum`. It makes every `cargo install` about 40% longer.
So the 13 to 19% that fat LTO had gained over no LTO were mostly thin LTO's. Profile-guided optimization was not tried: a profile in the repository would be tuned to the benchmark's procedures, and to one compiler version.

## A collapse of `max-writes`

`max-writes --writes-per-s 100000 --rows 1000000 --connections 15000` on the shared machine answered half as many writes as at 70,000. A call that follows a refused one of its session is parked, so up to 131,072 calls are.
Ten times a second, the executor scanned the table twice and sorted all parked calls, with two cache misses for each comparison.

| One run each | Writes a second | The scans and the sort, share of the executor's time |
|---|--:|--:|
| Before | 47,000, and 35,000 in a longer run | 35%, without their copies |
| One scan, a sort of only the due calls by copied keys, and no JSON value for `retryAfterMs` (f818d8da) | 68,000 | 19% |

A list of the parked calls by deadline would remove most of the rest. It was not built, because it helps only under overload.

## Tried and not kept

Postcard writes a varint to the stack byte by byte, and `memmove` then loads it at once. That load had 2.7% of the executor's samples. Pushing up to seven bytes one at a time gained nothing:
Zipf transfers on three nodes were 183, 225, 171 and 177 thousand a second before, and 187, 187, 165 and 174 after. The samples probably belong to earlier stores that missed the cache.

## The missed targets

Each is limited by the executor's thread, whose profile is flat. The roofline is that thread's time for one call at the target's rate.

| Profile | Roofline, µs | Measured, µs | Where the time goes, on the shared machine |
|---|--:|--:|---|
| `transfer`, uniform | 1.7 | 2.7 | Appending writes 5%, validating speculations 5%, the window 3%. The rest is queueing and the calls that it runs itself. |
| `transfer`, Zipf | 1.7 | 4.7 | Every call runs serially. The instruction loop 9%, reading rows 8%, `memmove` 7%, pending writes 3.5%, encoding effects 3%, `memcmp` 3%. |
| `forum`, uniform | 3.7 | 7.1 | Workers use 2 cores, and the executor commits about seven writes for each call. `memmove` 9%, sorting the pending keys of scanned trees 6%, appending writes 5%, validation 5%. The instruction loop has under 4%, so `--no-compile` is only 12% slower. |
| `max-writes` | 6.7 | 11.8 | At 70,000 a second it is 81% busy, and workers use only 0.4 cores. The instruction loop 11%, `memmove` 9%, reading rows 4%. |
| `timer-burst` | 5 | 6 | It is 60 to 66% busy at 100,000 tasks a second. A task's key is searched when it is scanned, queued and admitted: searches take 25%, and sorting pending keys 6%. |

In `timer-burst` no thread is saturated: the applier is 45% busy, and the four threads of an embedded gateway use 0.9 cores. The limit of 512 to 2,048 pending tasks for each commit sets the rate, and
[a deeper pipeline only delays calls](executor-thread.md#tried-and-not-kept). Even without it, 400,000 tasks would take the executor 2.4 s.

No single item closes a gap. The executor would have to do less: commit a worker's writes without copying them into the overlay, or run calls that share no key on several threads.
