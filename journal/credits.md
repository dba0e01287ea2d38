# Credits

## Problem

A node predicted each call's delay and refused it on arrival. By then it had paid for reading, decoding and routing the call, and it paid
again for the refusal and for the retry. Past capacity, that work displaced the calls that it could have run.

## Design

Refusals moved to the gateways, which scale out. The leader pays nothing for a call that it will not run.

| Option | Why, or why not |
|---|---|
| The node grants each link a number of credits | It needs each procedure's cost in advance, which is the prediction again, and idle links hold credits that busy ones need. Not built. |
| One window for each link | One slow procedure would close it for all others. Not built. |
| **A window for each procedure, sized by the queue delay in each reply** | Chosen. A procedure without a queue has no window, and costs nothing. |

- By Little's law, `in_flight × (latency − delay + 20 ms) / latency` calls give the same throughput at the target delay. Adding one makes the
  windows of all gateway threads converge.
- A backlog is a burst for 1 s, so that a failover refuses nothing. After that, a call that has waited 20 ms is refused.
- The retry hint is 20 ms times the square of offered over admitted calls, so that early retries push later ones back.
- A call lends its credit to the earlier calls of its session, for which the leader would wait. A call that may have run needs no credit.

## What failed

- Parked calls kept their credits: A9 in [the audit](independent-audit.md).
- One caller's flood got the other callers of that procedure refused (A12), because a credit can return less often than every 20 ms. A
  majority vote among the queued calls found one such caller, but not two. The gateway now counts each caller's queued calls, and the light
  callers, whose calls half of the credits cover, may wait for 1 s.
- A wait for a credit counted as overload, and any reported delay could shrink a window. So slow commits alone got calls refused: in the
  model, at half the capacity, with commits of 20 to 90 ms. Now only a delay of over 20 ms shrinks a window, and only an unbroken backlog is overload.
- A refused location update with retries held its session's `acceptJob` for a whole backoff. By calculation, that alone made 1.4% late. A new
  mutation now takes up to four held ones along, and lends them its credit. Its gain was not measured apart.
- Slow mutations, once they ran on workers, waited in a queue that reported no delay, so their gateways never refused any. A fault test
  showed it. That queue now reports like the others. A gateway that has over twice its credits at the node also refuses without the 20 ms.

## Measured

In the unit tests' model, 1, 8 and 120 gateway threads at four times the capacity keep all of the throughput, with node delays under 40 ms.
[leader-links.md](leader-links.md) has the gain of the whole path.

### The profile

All runs are single ones on an idle 32-core AMD EPYC machine, with 2 million rows and 200,000 connections. Each pair of figures is for
twice and four times the sustained rate. The first runs lasted 27 s, of which the second of grace is a ninth of the first pair's phase.

| First runs | Sustained calls/s | Read share | Write share | `acceptJob` late | Recovery |
|---|--:|--:|--:|--:|--:|
| A core for each node | 54,525 | 2.0, 3.3 | 0.60, 0.66 | 32%, 17% | 0.3 s |
| A target delay of 10 ms | 50,000 | 2.0, 3.4 | 0.85, 0.83 | 7.8%, 8.2% | 0.1 s |
| That, and no speculation threads | 47,880 | 2.0, 3.2 | 0.72, 0.87 | 0.01%, 0.11% | 0.8 s |
| 20 ms, no speculation threads, `--retry-all` | 42,045 | 2.0, 3.5 | 0.81, 0.77 | 2.6%, 14% | 2.4 s |
| 10 ms, and two cores that all nodes share | 32,421 | 1.6, 1.4 | 0.37, 0.17 | 83%, 96% | over 6 s |

- **Shared cores fail, and that is not fixed.** Queries and writes have separate queues, and the kernel gives the query threads most of the
  time. The profile's default changed from four shared cores to one for each node, as separate machines have. Shared cores were not run again.
- **A single core gets no speculation threads.** The likely cause of the late calls is that the workers preempt the executor, which then takes
  short calls for slow ones. That was not profiled.
- **The executor had a third of the leader's core.** The rest went to wake-ups, packets and a round each millisecond. Once a backlog has
  stood for 100 ms, links and rounds now keep 6 ms between batches, until 1 s after it. Doing that only after the first refusals would have
  raised the shares more, by keeping the sustained rate low. But a load between the two capacities would then be refused without need.
- **The search was too lenient.** It passed a step with 5% of its writes late. It now checks the writes apart, and confirms its best rate for 12 s.

[The earlier figures](earlier-figures.md#overload) have the runs after these changes. Their writes at four times were 15,100 to 21,400 a second, against 6,400
to 8,300 before. The changes were not measured apart, and others' work on the call path came between. A run of 45 s had the shares 2.0 and 4.0 for reads and 1.9
and 2.5 for writes, with no late `acceptJob`.

The stricter search found only 35,862 calls a second, although the nodes then carried twice that with few late calls. A step of 3 s probably fails on
one stall, or on the backlog that it takes to start the longer batches. So the shares overstate the margin, and "four times" was about twice what the
nodes can do. Against the highest rate of any search, 54,525, the write shares are 1.2 to 2.0. A load of four times 70,000 was not run.

The clients of `4f74857` have no retry budget. On a busy machine, their generator offered 60,000 calls a second for 13 s to three nodes that shared one core.
The servers kept answering, with no election or violation. But the clients built a backlog of 607,000 calls, which took 32 s to end, and every delivery was late.

Credits count calls and not bytes. The node's limits on queued bytes are the only bound on those.
