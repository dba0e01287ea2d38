# The size limit

## The problem

Every node holds the whole state. When it outgrew their memory, all of them were killed within seconds of each other, and again at every
restart while they replayed the same log. Nothing could be deleted.

## What to count

| Option | Result |
|---|---|
| Resident memory, or the trees' live bytes | They depend on how a node's leaves were split and on its allocator, so a new leader would decide differently. The leader could not predict a call's growth either. |
| Counters in the state's metadata, kept by each kind of write | Backfills, dropped trees and task migrations would each need their own accounting, and old checkpoints have no counters. |
| Each tree counts the bytes of its keys and values | Chosen. It follows from the entries alone, a load computes it, and dropping a tree stays constant time. |

The leader adds up each transaction's growth as it writes, and the overlay keeps the growth of its pending batches. The check is one
comparison, and it is exact for calls and tasks. A speculation carries its growth, and is checked in order.

My first guess was 8 bytes of overhead for each entry. A million rows of `curlew-bench` then counted for 164 MB and took 141 MB, so 120 million
would have passed the 19.0 GB that a 32 GiB node got. With 4 bytes they count for 152 MB, and the limit is now 20.5 GB. That extrapolates to 18.3 GB for
120 million rows, which was not run.

A node of 32 GiB cannot hold those rows, every budget at its maximum and a checkpoint's worst case at once. Above 2 GiB, the history and the
outcomes therefore share the allowance for old versions. Below 16 GiB their budgets shrink with the memory, because 4 GiB of them would
otherwise kill a small node that holds no row.

## Blocked tasks

| Option | Result |
|---|---|
| A record postpones the task | The log grows while the cluster is full, and the overdue metric hides the problem. |
| The leader keeps a set of blocked tasks | It takes memory for each, when memory is short. |
| The overlay's search for the next task moves past it | Chosen. It takes no memory. A pass over the blocked tasks is followed by a delay of ten times its length, from 1 s to 5 min. |

## Under a cap

Three nodes of a development build ran with default settings, two cores each and `RLIMIT_DATA` at 4 GiB, while one client inserted rows of about 1 KB.
At first a node took that value for its memory. The cluster refused growth at 1.5 GiB of data, with at most 2.5 GB resident. After all three were killed and restarted,
deletes and then inserts committed. But queries failed, because a new interpreter could not map its heap: `RLIMIT_DATA` also counts 1.6 GB of
address space that is never touched. A node now takes half of that value. With 6 GiB, the cluster then refused growth at 1 GiB of data and at most 1.9 GB resident,
and queries, deletes and inserts all worked after a restart. Under the 4 GiB cap, a node of the previous release aborted after 41 s.

A cgroup counts only touched pages. Its files are covered by unit tests, and no run had a real cgroup limit.

Under an `RLIMIT_DATA` of 1 GiB, a node on 32 cores had reserved 0.9 GiB when it refused growth, and its first query then could not map an
interpreter's heap. Half of so small a cap is still too much. The test of the default limit uses 3 GiB.
