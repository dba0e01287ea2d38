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

## What was wrong at first

- One worker per 6,250 calls a second was guessed to be mostly idle. At 25,000 calls a second and 15,000 connections, four
  workers used 2.37 cores (on a 32-core machine that was busy with other work), mostly in the kernel. At 60% use, a worker's own
  queue shows in a p99, so there is now one per 3,125.
- The first run at the full rate on an overloaded machine reported a late share of 99%. The send lag's p99 was 4.8 s, so the
  generator was the late party. A result with `generator_saturated` says nothing about the cluster's latency.
- Seeding a tenth of the assigned jobs as abandoned made too many expire, because the jobs that lose their race against the
  timeout are never assigned. The share is now 7.5%.
- The write stall was first the longest time without any acknowledgement. In an overloaded run it came out as 23 and 27 ms
  after leader kills, which suggested that delayed answers to older writes were filling the gap. Only answers that raise the
  highest sequence number count now.
