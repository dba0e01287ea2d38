# Failures of the log output, of reads and of a leader's progress

## Standard error

Every thread wrote its own log lines. A closed or full standard error made the subscriber print its own error there, which
panicked and aborted the node. An unread pipe blocked the executor in `console.log` while heartbeats went on.

| Option | Why not |
|---|---|
| Make the descriptor non-blocking | The flag belongs to the open file, which the parent shares, and it does nothing for a file on a stalled disk. |
| A bounded channel of lines | An application's line has up to 4 KiB, so the bound must be in bytes. A panic must also wait for the queue, with a timeout. |
| **A queue of 4 MiB and one writing thread** | Chosen. Lines that are still queued at a `SIGKILL` or a native crash are lost. |

The last error of a stopping server goes through the same queue. Printed directly, it would keep a failed node alive behind the pipe.

## A leader that commits nothing

The driver cannot ask a blocked executor for its backlog. Counting forwarded calls instead would mistake a repeated call, which needs
no record, for waiting work. So the executor reports when it has no work, at each clock update, and the driver takes 5 s without such
a report or an applied entry for a stall. That also covers a blocked router, which sends the clock. The leader then counts as unfit,
exactly as with a stalled disk.

The extra message shifted the simulator's random delays, and a scenario that relied on a power loss outrunning a sync no longer reached
its situation. It now stalls the disks to reach it.

## Unreadable files

Treating `EIO` as damage is one line, and alone it would have destroyed data: a node removed the manifest of a damaged checkpoint at
start, and a scrub removed a damaged range. An outage of shared storage would have done that on every node at once.

Now a node whose log does not suffice keeps the manifest until a leader admits it, which proves that a majority has the data. An
unreadable range is marked in memory, and replaced by a rename. The cost is that nodes which all failed their reads wait for a restart,
where they used to exit into their supervisor's restart loop. Three attempts over half a second keep a short error from getting that far.

## Unknown keys of a login service

Fetches are limited to one in 5 s, and a token that arrived in between was judged by the older keys. Holding it until the next fetch
would let unknown keys occupy the four verifying threads, so it gets `unavailable`. A forged key id still ends in `invalid_token`, when
its own attempt causes the fetch.
