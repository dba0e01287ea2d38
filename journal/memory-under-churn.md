# Memory under churn

## Problem

A node's memory [grew during a long run](full-size.md), and no run showed whether that ends. Real clients also keep changing their sessions, rooms
and idempotency keys, which the benchmark's do not.

## The state

`memory_levels_off_under_churn_and_returns_afterwards` runs five hours of record time without a cluster. At `CHURN_CALLS_PER_S=5000` it has 200,000
clients that reconnect every ten minutes, a quarter of them as a new subject. A fifth of the calls have a new idempotency key. Each call adds a row, a task
and a room of its own, and removes the oldest row and task. A version is pinned for 30 s in every 300. One run of 90 million records:

| Peak in hour | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Entries, millions | 16.7 | 19.5 | 19.6 | 19.6 | 19.6 |
| Live MB | 1,685 | 1,995 | 1,996 | 1,996 | 1,996 |
| Reserved MB | 1,961 | 2,286 | 2,416 | 2,397 | 2,431 |

**The state grows for two hours, which is how long a session is kept, and then stays level.** Every run that is shorter shows growth. Reserved memory peaks while a
version is pinned, and is about 2,170 MB otherwise. After three idle hours only the rows, indexes and tasks were left.

| At the level | Entries | Keys and values, MB |
|---|--:|--:|
| Events of ten minutes, with their sealed chunks | 6.2 million | 840 |
| Sessions and outcomes, with their expiry index | 6.6 million | 740 |
| Rooms, of which up to a quarter await the sweep | 3.1 to 4.0 million | 90 to 110 |
| Subjects | 0.8 million | 17 |
| Rows, indexes and tasks | 2 million | 30 |

Revocations are the one kind of system entry that never expires: each revoked subject keeps two entries. The test makes none.

## The processes

A throwaway script ran three nodes with `--log-retention 4MiB` and a standalone gateway for 20 minutes, on a build from before cells. It opened 300 WebSockets a second, each with a new
subject, a new session and 11 new rooms, one of them behind an access function that reads a table. Each made two mutations, a query, and an HTTP call with a new key, and was closed or
reset after 2 s. None of the 1.8 million requests failed.

| MB after | 4 minutes | 10 | 15 | 20 |
|---|--:|--:|--:|--:|
| Each node's resident memory, less what its trees reserve | 192 to 193 | 196 to 214 | 198 to 210 | 209 to 225 |
| The gateway's resident memory | 46 | 31 | 30 | 31 |

The gateway moved between 30 and 47 MB throughout. The nodes' remainder rose by about 20 MB while 290,000 clients and 3 million rooms passed, and single samples varied by more than that. So a leak
there would be under about 100 bytes a client. Twenty minutes cannot exclude one, and no cluster was run for the two hours.
