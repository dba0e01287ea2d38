# A socket that was lent to a starved thread was not read (K21, K19)

**Found by** a second model reader of the code ([second-reading.md](../second-reading.md)). It never showed in a run.

**Cause.** A busy shard lends hot rooms' sockets to other threads, and neither reads nor writes them until they return. Those threads ran in
`SCHED_IDLE`, which gets about 0.3% of a core that an ordinary thread also uses. On a full machine, the calls and pings of up to 512 connections of
each shard could wait for seconds.

**Fix.** The threads keep the shards' priority. Reading a lent socket would not help, because its replies wait for the same thread. An unprivileged
thread cannot leave `SCHED_IDLE`, so raising the priority on demand is no option.

**Cost.** A hot room now competes with other work for full cores. When every hot write was lent, [write-threads.md](../write-threads.md) measured a
write p99 of 30.6 ms at normal priority, against 19.3 ms. It was not measured again. A shard lends only past 70% of a core.

**Test.** `write_threads::tests::a_thread_that_holds_sockets_keeps_the_priority_of_the_shards`.

## Whether a call starves, or a collapse outlasts its load

Neither happens at the sizes that a deterministic test can have.

- **K21.** A lent socket is still not read. But a shard takes back sockets, reads them and only then writes, in that order in each turn. So input waits for one loan at most, and so does
  its reply. `gateway::slow_threads_starve_no_call_of_a_hot_room_s_listener` keeps 600 listeners behind in a hot room, with loans of 20 ms on average, and each gets its reply within 500 ms.
  It runs the gateway's core. The read after a loan is checked on real sockets, by `other_threads_write_every_event_in_commit_order`.
- **K19.** `sim::the_cluster_serves_a_light_load_again_after_an_overload` sends 100 calls a second for 10 s to an executor that runs about 8, while stalled gateways make clients move and reconnect.
  The executor stays that slow, and 2 calls a second go on. A call of another procedure commits beside the backlog, no client moves after the first 5 s, and every call succeeds again from 45 s on.
  Clients resend the backlog until their timeout of 30 s, and until then most new calls of that procedure wait or fail. In ten seeds the backlog was gone about 35 s after the load.
  The simulator charges no CPU time for a handshake, so it cannot show that handshakes feed a collapse.

A first version let the slow executor take one input in each step, as some seeds do. It then committed almost nothing for 12 s at a time, and still drained within about a minute. A real thread takes all waiting inputs.

## What no test shows

- That a hot room triples the write p99 is a latency on full cores. It remains, and has no deterministic test.
- The collapse of K19 happened in one run of three, with 26 to 30 of 32 cores in use ([second-design-results.md](../second-design-results.md)). Its cause
  is unknown, smaller runs did not show it, and no idle machine was available for a large one. One way for a collapse to outlast its load is
  [fixed](link-overflow-loops.md), and `a_backlog_of_calls_that_have_timed_out_is_not_sent_after_the_congestion` shows that. Nothing shows that it
  was K19's.
