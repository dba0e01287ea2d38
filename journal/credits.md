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
  majority vote among the queued calls now finds such a caller, and the others may wait for 1 s. Two callers that flood equally have no
  majority, so light callers beside them are still refused.
- Slow mutations, once they ran on workers, waited in a queue that reported no delay, so their gateways never refused any. A fault test
  showed it. That queue now reports like the others. A gateway that has over twice its credits at the node also refuses without the 20 ms.

## Measured

In the unit tests' model, 1, 8 and 120 gateway threads at four times the capacity keep all of the throughput, with node delays under 40 ms.
The gain of the credits alone was not measured on a cluster; [leader-links.md](leader-links.md) has that of the whole path.

Credits count calls and not bytes. The node's limits on queued bytes are the only bound on those.
