# The load generator

## Problem

The main figure is the share of deliveries that arrive more than 100 ms after their call was *scheduled*. A generator that
waits for answers sends less exactly when the cluster stalls, and hides the stall. But the calls depend on each other: a job
can be accepted only after it was created. The generator must also grow to 200,000 connections, while one process may hold
only 20,000 descriptors, and it must add little to a read latency whose target is 1 ms.

## Decisions

The rejected options were not built, so they have no figures.

**Pools of jobs, not a script per job.** Each kind of call has its own Poisson arrivals, and an arrival takes the earliest
planned job from its city's pool. An answer only refills a pool, and an arrival that finds its pool empty becomes the call
that fills it, so the rate does not depend on the cluster. A script that fixes every job's times from the seed would repeat
exactly, but with jobs that live 400 s, a burst or a ramp would change the rate of `acceptJob` only minutes later. The cost
is that two runs with one seed differ in which job a call names.

**Seeding in steady state.** A job's open and assigned phases each last a uniform time. A seeded job gets the remainder of
such a time as seen from a random instant, which is triangular. With a fresh uniform time instead, seeded jobs would leave
at half the rate of creation at first.

**Workers that share only a clock.** A worker owns every nth client and job, and is driven through the phases by
serializable commands. The same code runs as a thread or as a process. Races stay inside one worker, whose drivers are spread
over all nodes. All workers read the machine's monotonic clock, so that the checker can compare their times. Load from
several machines needs more: either a bound on their clocks' error, or real-time checks per machine only.

**One task for all of a worker's connections.** Each connection has a waker that queues its index. The generator then calls
straight into the client and writes the socket in the same turn, without a channel or a task switch between the scheduled
time and the send.

**A timerfd for the schedule.** Tokio's timers round up to a millisecond, and latency counts from the scheduled time.

**Failures count as 30 s.** If refused calls were left out of the percentiles, shedding load would improve them.

## Its cost

All figures here are single runs on a 32-core machine that was busy with builds and tests (load average 40 to 100), with
`peak` at 25,000 calls a second and 15,000 connections unless stated.

A call is one send and, with its deliveries, about two receives. The profile was flat: 56 to 60% kernel, and no function of
ours above 3%. A third of all samples were wake-ups, of the worker and of the gateway thread that its send wakes. So the cost
of a call depends mostly on how idle the threads are:

| Generator | Workers | Calls a second | Cores | µs a call |
|---|--:|--:|--:|--:|
| Before | 8 | 25,000 | 2.80 | 112 |
| Before | 2 | 25,000 | 1.64 | 66 |
| After | 2 | 25,000 | 1.47 | 59 |
| After | 5 | 25,000 | 2.32 | 93 |
| After, 200,000 connections and their pings | 12 | 25,000 | 3.34 | 134 |
| After | 4 | 80,000 | 2.91 | 36 |
| After, `gps` | 16 | 250,000 | 9.29 | 37 |

Of the 36 µs, 20 are the kernel's, which is the floor with one TCP socket per client. The changes in user space gained 10%
together, and were not measured apart:

- The client reads through one buffer per thread, and keeps no buffer per connection.
- It moves its timer after a reply, instead of letting it fire 2 s later on a connection that is out of cache.
- Digests use foldhash instead of SipHash.

Three changes aim at the send lag. The history is written to before the load, because page faults were 2 to 3% of the samples
and each clears a huge page. A due call goes out between two connections' turns, not after up to 256. Connections open at an
even pace, since they opened 200 at a time and would ping together ever after. With two workers, the send lag's p50 went from 0.25
to 0.11 ms and its p99 from 15.6 to 5.6 ms. At 200,000 connections they were 0.09 and 2.5 ms. A p99 of 3 to 4 ms appeared even
with one worker at 1,200 calls a second, and 0.12 ms once at 16,000 writes a second, so what remains is probably the busy
machine. The `gps` run had too few cores, and a send lag p99 of 1.3 s.

Not tried: io_uring, which would save the system calls' entry but not TCP's work, and skipping UTF-8 validation of field names (under 4%).

The checker sorts, matches streams and rebuilds rows on all cores. It took 1.9 s for 2 million calls.

## Ticks, and ten times the peak

A C prototype cost 30 to 50 µs a call with exact timing, and 20 µs on ticks of 250 µs (prototype figures). A worker with 6,000 calls a
second or more therefore sleeps from tick to tick, outside epoll. **No gain has been shown here.** At 50,000 calls a second, 15,000
connections and three workers, with a load average of 60, one run each took 2.20 cores before and 2.21 after: 44 µs a call. Three more
pairs, at a load average near 200, are void, because the server fell seconds behind. The likely reason is that these workers were
three quarters busy and seldom slept anyway. Beside an overloaded server, four workers took 30 µs a call.

The kernel had 46% of the samples, which is the prototype's 20 µs. The rest is flat: allocation 5%, UTF-8 validation 4%, the client's
B-trees 5%, probably mostly as cache misses on cold connections. A leaner client would not be the one that users run, and was not built.
At 44 µs, eight times the peak needs about nine cores. That was not run.

Sends go ahead of reads, so a saturated worker could show a low send lag. The length of its turns now counts towards
`generator_saturated` too. Past 14,000 connections to one destination, `connect` spent 77% of its time searching for a port in an earlier
load test, so each worker binds 16 loopback addresses.

Ten minutes at 250,000 calls a second are 150 million calls. By the sizes of the records, not by a run, the coordinator needed about 29 GB
to receive them. It now takes four workers' histories at a time, and drops the events that several recorded, which leaves about 21 GB with the
checker's own. The checker's model spent most of its time in B-tree searches, and now has a hash table and builds the rows of reads on all
cores. On the overloaded machine, 400,000 calls took 6.2, 4.7 and 3.8 s before, and 2.8, 2.8 and 1.5 s after.

Deleting old jobs was capped at 1,000 rows ten times a second, exactly the creation rate at ten times the peak, so it could never catch
up. Batches now stay at 200 rows and become more frequent.

## Cache misses and names

With 16,000 connections on one worker, the kernel had 54% of the samples, allocation 5%, and checks of MessagePack and UTF-8 5.5%. Most of the
rest was probably the first touch of a cold connection. Four changes were measured together: a worker prefetches the connections of a tick, keeps its
clients' locations in a dense table, and decodes rows without copying their strings, and ASCII names skip the UTF-8 check.

`peak --rows 300000 --tasks 40000 --connections 16000 --calls-per-s 16000 --workers 1 --duration-s 6 --gateways 1`, alternately on a busy machine, took
39, 44 and 42 µs a call before, and 35 and 41 after. The third run after did not take place. That suggests 7 to 11%, within the noise of such runs. The floor of 20 µs is missed.

On an idle 32-core machine with 2 million rows, one run each:

| Command | Generator | Gateways | Nodes | Result |
|---|--:|--:|--:|---|
| `capacity --multiple 8 --duration-s 40` | 7.9 cores, 40 µs a call | 8.7 | 9.8 | No call failed, but 10% of the deliveries were late, and the send lag's p99 was 250 ms. |
| `gps --duration-s 45` | 11.4 | 11.6 | 7.7 | 42,700 writes and 130,500 reads a second. The send lag's p99 was 4 s, and 99% of the deliveries were late. |

Both had `generator_saturated`, and `gps` used every core. In it the gateways' threads for HTTP and for accepting took 1.3 cores, so clients were probably reconnecting. That was not examined.

## Faults from outside

A new term is seen only after the election, so the fault's time is the start of the longest write stall before it. A status that
times out is not taken as a fault: an overloaded node would then excuse its own late deliveries. For the same reason, `capacity`
gives its allowance to one fault only. Each of its runs has a new cluster, because the jobs' lifetime is in the seeded rows and
depends on the multiple.

## Finding the maximum

Twenty steps of a quarter each reported up to a fifth less than the maximum. A bisection is finer, but one stall in an early
step would cap it for good. The staircase of `search.rs` keeps moving: with a sharp limit anywhere from 2,000 to 300,000 it ends
within 3%, and within 10% if any one step fails by chance.

Two mistakes: the city burst fell into the late steps and raised their rate by almost half at small scales. And a step waited for
every answer, including that of a phone that had just vanished for up to 10 s, which left a 14 s search as few as two steps.

## Seeding

Old rows do not depend on the time of the run, so `--seed-cache` restores them from a backup. For 6 million rows on one node,
seeding took 23.1 s, the backup 3.7 s and the restore 2.5 s. The final read took 3.2 to 3.6 s. Copying data directories was not
built: it needs five copies, and a node whose files are copies takes a new id.

## What was wrong at first

- One worker per 6,250 calls a second was guessed to be mostly idle. At 25,000 calls a second and 15,000 connections, four
  workers used 2.37 cores (on a 32-core machine that was busy with other work), mostly in the kernel. At 60% use, a worker's own
  queue shows in a p99, so there are now five.
- The first run at the full rate on an overloaded machine reported a late share of 99%. The send lag's p99 was 4.8 s, so the
  generator was the late party. A result with `generator_saturated` says nothing about the cluster's latency.
- Seeding a tenth of the assigned jobs as abandoned made too many expire, because the jobs that lose their race against the
  timeout are never assigned. The share is now 7.5%.
- The write stall was first the longest time without any acknowledgement. In an overloaded run it came out as 23 and 27 ms
  after leader kills, which suggested that delayed answers to older writes were filling the gap. Only answers that raise the
  highest sequence number count now.
