# A million clients on one machine

## Problem

`national` has a million connections. At a tenth of its scale, the gateways and the generator use 3.7 cores and the five nodes 2.6, so on one
machine the clients' side runs out of CPU before the nodes do.

## Options

| Option | Result |
|---|---|
| Workers write link messages themselves | Not built. It would be the cheapest, but it repeats the gateway's sessions, credits, batching, redirects and stream switches. The nodes would be measured under traffic that no gateway sends, and each change of the link would be made twice. |
| Workers run the gateway's `Core` and the clients' `ClientCore`s, joined in memory | Chosen. It is about 300 lines, and the nodes cannot tell it from a gateway. |

## Measurements

Single runs of `national --scale 0.1 --rows 600000 --duration-s 20`, in a release build, on a 32-core machine with a load average of about 60 from other work.
The figures are `cpu_us_per_write`, and neither run had a violation.

| | Leader | One follower | Gateways | Generator |
|---|--:|--:|--:|--:|
| Sockets | 63 | 30 | 131 | 112 |
| `--link-load` | 67 | 32 | | 116 |

The nodes' cost agrees within 8%, and the clients' side costs half as much.

## What remains

The expectation was that 16 workers would carry `--multiple 2`. One worker with a sixteenth of that load (`--scale 0.0625 --multiple 2 --workers 1`) saturated
at 55 µs a write, which includes a read and six deliveries. That extrapolates to 16 cores, so the default is now up to 32 workers.

The worker's profile is flat: 9% `memmove`, 9% allocation, and no other function above 4%. Cache misses on each client's state are the likely cause, but were not
counted. If the generator limits a measurement on an idle machine, the next step is a smaller client than `ClientCore`, behind the same gateway.

## The other profiles' traffic

`national` made the mix of calls a parameter. For one seed, the generated calls of `peak`'s mix, with and without extra calls, had the same hash before and after that change.
