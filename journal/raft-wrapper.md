# How much of the `raft` crate to use

## Problem

Failover has to stall writes for at most 150 ms in the median, a seed has to replay exactly, and a slow disk must not
cause an election. Prototype figures, with five nodes in memory:

| | `raft` 0.7.0 | `openraft` 0.10.2 |
|---|---|---|
| Records a second, in batches of 64 | 1.33 million | 0.72 million |
| Simulated failover, p50 and p99, with a timeout of 100 to 200 ms | 121 ms, 182 ms | 322 ms, 377 ms |

So `raft` was chosen, although it has had no release since 2023 and depends on protobuf 2, which has an advisory. Peers
exchange our own message types, so no protobuf is ever parsed. The prototype also showed that `raft` sends 16 messages
for a lone proposal, draws its election jitter from the operating system, applies only after the local sync, queues
heartbeat responses behind that sync, and panics on a heartbeat to a follower whose log went backwards.

## Options

1. `RawNode` and its `Ready` loop, with a workaround for each of those. Reading the source showed that most are
   properties of that loop, of `tick` and of the heartbeat handler. It was not built.
2. The public `Raft` type below it, for votes, log matching, progress and commitment only. **Chosen.** The library is
   unmodified, but the wrapper sets several of its public fields, so its version is pinned.

What the wrapper does instead:

- **Timers.** `raft` is never ticked. Followers time out in a fixed order, 25 ms apart, so the first waits for the minimum
  and votes rarely split. In our simulator a silent death stalls writes for 104 ms at a round trip of 0.2 ms, and for
  139 ms at 10 ms. The prototype's 121 ms is from another simulator, so the two are not a controlled comparison.
- **Heartbeats.** A follower commits only up to an entry of the leader's term in its own log. Responses wait for no
  write. They also repair lost appends and acknowledgements, within two heartbeats.
- **Flow control.** The storage withholds entries from `raft` except during the wrapper's flush. That gives one append
  for each follower and batch, and a limit in bytes. A lone proposal costs 12 messages: an append, an acknowledgement and
  a commit notice for each of four followers.
- **Read barriers.** They wait for a heartbeat round that began after the request arrived. There is no context to reuse.
- **Configurations** take effect when they commit, without waiting for the applier.

## Wrong guesses

- The first version resent its probe at every heartbeat until the follower acknowledged it. A follower with a stalled
  disk would have got up to 512 KiB every 20 ms. A heartbeat response that says that the logs match now ends the probing.
- The backoff first decayed with time alone. When each election takes longer than the decay period, it then never
  grows. It now decays only under a leader. Both were found by reading.
- Early campaigns seemed not to work: 103 ms, the same as without. The test network delivered the disconnect notice
  ahead of the leader's last appends, which restarted the timer. In order, the stall is 7 ms. A transport has to report a
  closed connection after the messages that it read from it.
