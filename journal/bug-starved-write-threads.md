# A socket that was lent to a starved thread was not read (K21, K19)

**Found by** a second reader of the code ([second-reading.md](second-reading.md)). It never showed in a run.

**Cause.** A busy shard lends hot rooms' sockets to other threads, and neither reads nor writes them until they return. Those threads ran in
`SCHED_IDLE`, which gets about 0.3% of a core that an ordinary thread also uses. On a full machine, the calls and pings of up to 512 connections of
each shard could wait for seconds.

**Fix.** The threads keep the shards' priority. Reading a lent socket would not help, because its replies wait for the same thread. An unprivileged
thread cannot leave `SCHED_IDLE`, so raising the priority on demand is no option.

**Cost.** A hot room now competes with other work for full cores. When every hot write was lent, [write-threads.md](write-threads.md) measured a
write p99 of 30.6 ms at normal priority, against 19.3 ms. It was not measured again. A shard lends only past 70% of a core.

**Test.** `write_threads::tests::a_thread_that_holds_sockets_keeps_the_priority_of_the_shards`.

## What no test shows

- That a hot room triples the write p99 is a latency on full cores. It remains, and has no deterministic test.
- The collapse of K19 happened in one run of three, with 26 to 30 of 32 cores in use ([second-design-results.md](second-design-results.md)). Its cause
  is unknown, smaller runs did not show it, and no idle machine was available for a large one. One way for a collapse to outlast its load is
  [fixed](bug-link-overflow-loops.md), and `a_backlog_of_calls_that_have_timed_out_is_not_sent_after_the_congestion` shows that. Nothing shows that it
  was K19's.
