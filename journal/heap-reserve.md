# The heap of a node in a virtual machine

The first write to new memory runs at 0.28 GB/s a core on our virtual machines, and freeing much of it stalls their network ([fleet.md](fleet.md)).
The trees already have a thread for that. The heap had the same two problems.

## A reserve for the new leader

In a new leader's first 300 ms at ten times `peak`, a fifth of all samples cleared pages, and free memory fell by about 75 MB. The executor, the driver and the
threads that write to the peers had never needed much memory, and each 2 MiB page stopped one of them for milliseconds.

| Option | Result |
|---|---|
| A purge delay of 60 s | No gain. The heap was growing, not being purged. |
| No huge pages for the heap | Not tried. The allocator's switch also takes them from the trees. |
| A thread that touches and frees 128 MiB every 400 ms | In a test program, six new threads allocated in 3 ms, not 76. But the allocator purged the reserve each second. |
| Hold 96 MiB, and free it on becoming the leader | Built. Only a node that has had over 10,000 calls a second holds it. |

Four runs of 18 s alternated on the same machines. The samples are milliseconds of clearing pages in the new leader's first 300 ms.

| | Without | With |
|---|--:|--:|
| On the executor, the driver and the peers' writers | 197, 138 | 20, 39 |
| Late seconds | 1.88, 0.68 | 0.61, 1.14 |

The page faults are gone from those threads. **A gain in late seconds is not shown:** these machines had 5 to 8% late deliveries without any fault.

## Keeping freed memory

In ten minutes at eight times `peak`, a leader lost an election 2 s after its checkpoint ended. It logged a link delay of 108 ms, and its free memory had
risen by 392 MB. With 25 million rows on one machine, a node's anonymous memory fell by 253 and 290 MB a second after two checkpoints, which is the
allocator's purge delay. That is about the log's retention, so it is probably the part of the log that the driver keeps in memory.

A longer delay would only make the stall rarer, so a node no longer purges. The next run of ten minutes had no unplanned election. A node's largest
size rose from 12.8–13.0 GB to 13.1 GB, with the reserve. The cost is that the heap never shrinks after a burst, and the trees cannot use what it holds.

## The heap's share of a small node

One run each of `curlew-bench peak --rows 2000000 --nodes 1 --connections 15000 --calls-per-s 10000 --gateways 1 --duration-s 6`, on a shared 32-core Xeon virtual machine, with the mappings from `/proc/PID/smaps`:

| | Resident, MB | The allocator's arenas | The trees' segments | Threads |
|---|--:|--:|--:|--:|
| 46df65c | 1,266 | 841 | 365 | 88 |
| 211b4730 | 1,386 | 958 | 365 | 100 |
| The same with `MIMALLOC_ALLOW_THP=0` | 902 | | | |

So the growth since 46df65c is all heap, and not cells or the history. It is about 10 MB for each of the 12 new threads, nine of which hold an interpreter. That threads are the cause is an inference.
Huge pages make a third of the node resident without being used. **The growth is not fixed.** The allocator's switch also takes huge pages from the trees, and its cost in throughput was not measured.
The next steps are to start the workers of live queries at the first watch, and to compare a heap without huge pages beside trees that keep them.
