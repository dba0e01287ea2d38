# Overload and fairness

The admission by predicted delay that this entry describes was replaced by [credits](credits.md).

## Problem

A node limited only counts: 32,768 pending mutations and 65,536 waiting queries. Under overload the queues filled, so every
call was slow, and many mutations ended as `unknown` after 10 s. One caller could also hold all 64 MiB of pending arguments,
the executor or every query worker, and the router checked 4 MB arguments itself while its gateways took it for dead.

## Options

Only the chosen ones were built. The others were rejected by argument.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where mutations are shed | At the origin, before the first forward | At the leader's queue: a refusal from there would have to be committed to be true. |
| By what signal | Pending count ÷ measured completion rate, once even the fastest call of three 100 ms windows was delayed | The age of the oldest call: at five times the capacity, 50 ms of arrivals are 250 ms of work before it reacts. A lower fixed count: right for one procedure's cost only. |
| Bursts and failovers | The allowed delay starts at 1 s, and shrinks after 1 s of backlog. A change of leader restarts the measurement. | The target from the start: a burst and the onset of overload look the same. |
| Where queries are shed | When a worker takes them, since they have no effects | Prediction, which is less exact and not needed. |
| Sharing the executor and the workers | Fair queueing by measured run time, switched on once a call has waited 10 ms | Round robin by call: a 1 s call would count like a 10 µs one. Always on: hashing for every call on the busiest thread. |
| Slow queries | Their callers get three quarters of the workers | That cap for every caller: a backend with one subject would lose half of a two-worker node. |
| Rate limits | One table per gateway, cleared each second | A bucket per shard: the limit would depend on where a caller's connections land. |

The default rates are above what an honest backend sends through one gateway. So by default it is the fair shares that
protect a node, and the rates are for operators who know their callers.

## Measurements

A script that the profile `overload` has replaced, `scripts/measure_overload.py BINARY mutate 25000 RATE` and `query 50000 RATE`: five nodes in the dev profile, 100 subjects, open
loop, no retries. Latencies are of admitted calls scheduled after the first 4 s, and include the generator's own stalls. The
32-core machine was shared, with a load average of 60 to 240, so the capacity (about 2,200 calls a second) varied between runs.
"Before" is the first complete system, so it lacks unrelated changes too. Its mutation runs lasted 8 s and were not
alternated with the final ones, which lasted 14 s. The query runs lasted 8 s, and were alternated.

| Load | Version | Completed/s | p50 ms | p99 ms | Excess |
|---|---|---|---|---|---|
| 5,000 mutations/s (2×) | before | 2,443, 2,128, 2,378 | 6,917, 7,688, 7,731 | 8,648, 10,083, 10,062 | None refused, up to 5,890 `unknown` |
| | after | 1,938, 2,068 | 178, 188 | 494, 445 | Refused, none `unknown` |
| 13,000 mutations/s (5× to 6×) | before | 2,221, 1,005, 2,022 | 10,110, 10,476, 10,056 | 10,296, 10,836, 10,220 | None refused, about 48,000 `unknown` |
| | after | 1,974, 2,261 | 226, 231 | 650, 524 | Refused, none `unknown` |
| 4,500 queries/s (2×) | before | 1,728 | 2,010 | 2,022 | Refused after 2 s |
| | after | 1,776, 1,530 | 36, 39 | 155, 67 | Refused |
| 11,000 queries/s (5×) | before | 2,214 | 2,005 | 2,034 | Refused after 2 s |
| | after | 1,577, 2,253 | 63, 45 | 1,304, 72 | Refused |

Mutations missed the 50 ms target. At this capacity the least limit, 64 calls on each of five nodes, is itself about 150 ms of
work. A model with 20,000 completions a second stays within 60 ms (`lasting_overload_keeps_the_throughput_and_the_target_delay`),
but no real run at that capacity was made. Calls admitted during the onset waited up to 3.6 s. The cost in throughput is within
the noise of these runs, which is too large to exclude a loss of 10 to 15%.

**A reconnect storm.** `curlew-bench failover --rows 100000 --tasks 10000 --connections 50000 --gateways 3 --calls-per-s 2000
--kills 0 --duration-s 15` has the full workload's connections per gateway, on a quarter of the gateways. Its 10,000 dropped
clients were back in 2.6 s, with no gap, election or violation. The write p99 was 1.7 s and the generator was saturated. An earlier
run, at a load average of 240, still had 217 calls unanswered after 30 s of draining and was stopped; the cause was not found.
40,000 clients on 12 gateways were not measured.

## What failed

- **A livelock that the simulator found** with a limit of 8. A session's later mutations were admitted after an earlier one was
  refused, waited for it, and filled the node so that its retry was refused too. Such calls now get half of the limits at most.
- **That fix made sessions crawl.** Clients retried each refused mutation on its own timer, so only the first in order was
  admitted: one call per backoff, of up to 3 s. Clients now resend all refused mutations together.
- **The onset was taken for the network's delay.** To tell a slow disk from a queue, a delay that remains at the least limit becomes
  the new base. The first version took it from the onset's calls, which held the target at 1 s: p50 was 420 to 2,500 ms at 5×. The
  limit must now have been at its least for longer than those calls waited.
- **A least limit of 256** gave a p50 of 607 ms in one run at 2×. 64 is a compromise with bulk loaders, which have tens of calls in flight.
- **A caller counted as slow for 5 s** after one query of 50 ms. On the busy machine preemption alone causes that, and four runs
  completed only 439 to 1,109 queries a second where the old version did 1,168 to 1,981. The mark now lasts four times the run
  time. The load average fell at the same time, so this cause is likely but not proven.
- **Resident memory is a noisy test.** A gateway with no stalled listener varied from 146 to 200 MB, as much as a stalled tenth was
  owed. The test therefore also stalls nine tenths.

## A second round

| Problem | How it showed | Change | Rejected, and why |
|---|---|---|---|
| One caller's backlog got every caller refused | The audit's A6: 33 and 44 of 60 calls of a second subject, for about 4 s | The executor is fair, so a call waits for at most as many calls of each caller as its own has pending. Admission now predicts with `callers × (own + 1)` where that is less than all pending calls. | The exact sum of `min(pending, own + 1)` over callers needs a histogram on the router's hot path. |
| The onset of an overload got a burst's 1 s | Admitted calls waited up to 3.6 s | What is left of a burst shrinks, and an overload grows. After three delayed windows with growth, the allowed delay starts to fall from the present one. | A shorter grace for both refuses the backlog of an 800 ms stall. |
| Idle time counted as low capacity | Simulator seed 21322 | The rate is taken over busy time. | |
| Retries moved the queue into the client | `max-writes` showed a p99 of 4 s past the capacity | The clients can report `overloaded` at once. A session's mutations run in order, so each retried one holds up all later ones, and an open loop above capacity has no bounded latency while nothing is dropped. | Making that the default would fail calls that existing programs expect to succeed. |
| All anonymous callers had one share | Reading | 16 groups by a hash of the address | A share for each address lets one host with many addresses outweigh every subject. |
| 256 slow uploads of 4 MiB filled the input pool, and blocked deploys | Reading | Shares by subject and by address, one more for all anonymous callers, and none for admins | A least upload rate also fails honest phones. |

`scripts/measure_overload.py BINARY mutate 25000 7000 8`, release builds, alternated on the busy 32-core machine. The load is
about three times the capacity. "After" is `05d6c63`, which has the first three changes; they were not measured apart.

| Version | Completed/s | p50 ms | p99 ms | Longest admitted call, onset included, ms |
|---|---|---|---|---|
| before | 2,928, 2,116, 1,880 | 151, 160, 246 | 404, 527, 379 | 1,377, 1,843, 1,713 |
| after | 2,432, 1,992, 1,935 | 236, 200, 263 | 458, 618, 428 | 1,045, 1,097, 1,078 |

The onset is shorter, but still holds what arrives before three windows are measured. The settled latency was higher in all three
pairs, by 17 to 85 ms at p50. A likely cause is that a caller with nothing pending now passes a full limit, and the least limit
dominates at this capacity.

One run of `max-writes --calls-per-s 250000 --rows 200000 --tasks 10000 --connections 2000 --duration-s 20` at `7a0a81a`, without
retries and at a load average of about 80: a step of 50,000 writes a second completed 46,000 a second and refused 1,177 writes.
The admitted writes had a p99 of 654 ms. Such a short step is all onset, so it misses the 50 ms of a lasting overload.

**A native crash in the interpreter is not contained.** Parking the faulting thread in the signal handler would let the watchdog
fail the call, but a wild write may already have changed the state, and stopping is the only safe answer to that. A note on the
crashing node's disk would protect only that node, so a majority would still crash once each. The fault model states the case.
[engine-containment.md](engine-containment.md) later reversed this decision.

## Pipelined calls beside one caller's overload

The audit's A7: `callers × (own + 1)` protected a caller with one call at a time, but not one with several. The limit is a count,
derived from the rate of the overloading caller's slow calls, so it fell to between 16 and 64 although the executor ran the short
calls of the others at once.

A caller that is refused while it has over half of the node's pending calls is now *dominant* for 500 ms. Meanwhile each other caller
may have 64 pending, and all of them 256. The cost is that bound: if the others' calls are slow too, up to 256 of them wait.
The exact sum of `min(pending, own + 1)` would not do, since a burst of 60 exceeds such a limit by itself. Predicting by run time
would be right, but the router does not know run times. Two overloading callers of equal size are not covered.

700 concurrent HTTP calls of one subject, each about 7 ms, for 20 s on five nodes. A second subject sends 30 short calls at once to
one node every 500 ms. The two release builds ran side by side on the busy 32-core machine, three times:

| Version | The second subject's refused calls | Its p50, ms |
|---|---|---|
| before | 230 of 960, 257 of 960, 220 of 930 | 50, 56, 59 |
| after | 0 of 930, 0 of 900, 0 of 930 | 61, 71, 67 |

## A retry storm in the client

`max-writes --rows 1000000 --connections 8000 --tasks 400000 --writes-per-s 55000` on a busy machine, which was near its capacity,
had a profile full of refusals. A session with N refused mutations drew N backoffs, and the first to end resent all N. Each new
mutation was sent at once, was refused as blocked, and drew the shortest backoff again. So the more a node refused, the more it got.

1. **One backoff for the session, during which it sends no mutation.** In one run each, the gateways fell from 6.8 to 4.5 cores, the
   generator from 7.5 to 5.0, and write p50 from 1,405 to 47 ms (the first of the two runs was also being profiled). Simulator seed
   325 then failed: each round still resent the whole backlog, so every mutation's backoff reached 3 s, and a session made only 4 of
   its 8 calls a second.
2. **A credit as well:** eight mutations after a backoff, and two more for each that ends, like TCP's slow start. Few are refused in
   a round, so their backoffs stay short. Seeds 0 to 2,999 pass.
3. **A backoff below one second.** With the credit alone, the scenario `session_under_rate_limit` committed 68 calls where it
   requires 72. Restarting the backoff whenever a mutation ends gave 66. The rate limit counts whole seconds, and a backoff of up
   to 3 s skipped some. So a mutation's backoff now also stops doubling at 800 ms.
