# Reconnections under saturation

## Problem

`capacity --multiple 10 --rows 2000000` filled all cores, and [79,000 to 184,000 clients moved](gateway-limits.md#one-idle-machine). On a fast link, a client pinged after 150 ms without an
answer, opened another connection 300 ms later, and dropped its own after 300 ms more. Those times followed only the handshake, which preceded the load. Each attempt costs several calls' worth of CPU.

## Options

| Option | Verdict |
|---|---|
| Keep the backoff until a timely answer | Not built. It was the first suspect, but that backoff starts only after a move, and 95% of the attempts below were cancelled before one. |
| The gateway announces that it is saturated | Not built. The announcement waits in the same queues, and says nothing about a saturated client. |
| Count the latency of calls | Not built. A slow procedure would slow the detection of a frozen node. |
| Keep the connection until the second one is welcomed | Not built. A page without a network would report that 3 s later. Only 29 clients below got that far. |
| **Timeouts follow the round trips of pings** | Chosen, in the TypeScript client and in the Rust core, which Python and Kotlin use. |

A ping's timeout is at least four times the longest round trip of the last 15 s, and a request's ping waits for twice that of the last 5 s. The two periods differ because the longer delay stops the pings, and
so the measurements. With one period, the short timeout would return in the middle of an overload.

The lateness of the client's own timer counts as a round trip too, and postpones the verdict by 50 ms. Node runs timers before it reads sockets, and the Rust driver can see a fresh time with a stale readiness.

The price: a node that freezes within 15 s of a slow ping is left later, after at most 10 s. A client also stays on a gateway that is only slow, until that gateway [withdraws](slow-gateways.md).

## Measurements

`taskset -c 28-31 curlew-bench peak --rows 100000 --tasks 50000 --connections 33000 --calls-per-s 6500 --multiple 10 --gateways 3 --workers 8 --nodes 3 --duration-s 10`, on four cores of a shared Xeon
machine, with temporary counters in the client. One run each, without a violation:

| | Before | After |
|---|--:|--:|
| Connections opened for an overdue ping | 11,986 | 0 |
| Moves | 638 | 0 |
| Connections dropped for an unanswered ping | 29 | 0 |
| Successful reads a second, of 52,000 | 12,688 | 19,381 |
| The generator's send lag p99, ms | 1,151 | 160 |

With six gateways and six workers, the generator was the slower side, and neither version opened a connection. The time from the end of the load until calls are normal was not measured.
