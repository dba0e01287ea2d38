# Light callers beside a flood, and what limits gateways on one machine

## A flood that a shard cannot see

In [the audit](rewritten-engine-audit.md#findings), a session with six calls in flight was refused after about 1 s without a credit. A shard let light callers wait
for 6 s only while it saw a flood: a heavy caller in its own queue, or twice its credits at the node. A flood that has stopped sending, or that uses another shard, need show neither.
That cause was found by reading, and the audit's seed was not run again.

| Option | Verdict |
|---|---|
| **Light callers always wait for 6 s** | Chosen. It removes the detection. Over 64 waiting calls of pipelining callers are still an overload. Below that, an overload by equal callers is now refused after 6 s instead of 1. |
| Send a light call without a credit after 1 s | Not built. Each shard could add 64 calls a second to a node that runs fewer. |
| Count credits for each caller | Not built. It does nothing for a flood through another shard. |

## One idle machine

c7535137 on a 32-core AMD EPYC virtual machine, with five nodes and fsync. Each cell lists three runs. None had a violation.

| | `national --scale 0.3 --rows 3000000 --duration-s 12` | `capacity --multiple 10 --rows 2000000 --duration-s 14` |
|---|---|---|
| Result | **Carried**, with an eighth of that scale's rows | **Missed** |
| Late share | 0, 0, 0 | 92%, 95%, 99% |
| Failed writes | 5, 5, 4 | 91,710, 141,678, 47,217 |
| Failed reads | 0, 0, 0 | 477,119, 713,782, 247,652 |
| Clients' moves | 0, 0, 0 | 110,963, 79,144, 184,073 |
| The generator's send lag p99, ms | 1.9, 2.7, 1.9 | 2,933, 987, 7,397 |
| Cores of the nodes | 5.9, 6.2, 6.0 | 8.1, 7.3, 7.4 |
| Cores of the gateways | 8.6, 8.9, 8.7 | 10.3, 10.6, 12.2 |
| Cores of the generator | 8.7, 8.7, 8.8 | 10.9, 11.4, 10.3 |

The failed writes of `national` are [probably overtaken positions](executor-core.md#the-few-failed-writes).

| `hot-room --rows 700000 --duration-s 6` | Pacing delay of 90 ms, the default | 70 ms |
|---|---|---|
| Hot room p99, ms | 112, 105, 108 | 120, 130, 107 |
| Write p99, ms | 13.4, 12.5, 12.5 | 14.7, 15.5, 14.7 |
| Cores of the gateways | 10.6, 10.8, 10.8 | 11.1, 11.1, 11.2 |
| Cores of the generator | 10.0, 9.9, 10.0 | 10.6, 11.0, 10.7 |

**The hot room's 100 ms is missed.** I expected the shorter delay to meet it, and it was worse. The likely cause is that the listeners' workers are saturated, so more writes lengthen their turns.
The other rooms' p99 was not recorded.

On a shared Xeon machine, `fan-out --duration-s 4` took 1.31, 1.41 and 1.00 cores at 46df65c, and alternately 1.37, 1.49 and 1.18 in a build without LTO from shortly before c7535137.
The p99 was 90 to 91 ms, except in the third pair, which other work disturbed: 348 and 292 ms.

## The profile

211b4730 passed one run of `capacity --rows 700000 --multiple 7 --duration-s 8` on a shared 32-core Intel Xeon machine. At ten times, one run was 36% late, with no move and no failed call.

| For each call at seven times, with its one delivery | Gateway | Generator |
|---|--:|--:|
| µs in the kernel | 17 | 12 |
| Of those, sending, with loopback's receive processing | 12 | 7 |
| Of those, sleeping and waking | 0.7 | 0.6 |
| µs outside the kernel | 20 | 26 |

The machine sent at most five TCP segments for each call. With the kernel's 29 µs as the floor, 250,000 calls a second need 7 cores for their sockets, where the two sides take 17 to 19.
So the headroom is outside the kernel: **the gateway's budget of 8 µs is missed here, and the generator's cost was not halved.** Both profiles are flat.

| Process | Largest entries, in percent of its samples |
|---|---|
| Gateway | `memmove` 4.0, allocation 2.7, `append_event` 2.2, `serialize_bytes` 2.1, which parses each payload again, and UTF-8 checks 1.3 |
| Generator | UTF-8 checks 3.5, `validate_nested` 3.3, `deserialize_any` 3.0, allocation 2.6, `memmove` 2.5 and `read_key` 2.1. `next_key_seed` bypasses the fast path for ASCII field names. |

## Longer turns: rejected

A sixth of ten times the peak, one run each at a load average of 37:
`peak --rows 200000 --tasks 70000 --connections 33000 --calls-per-s 4200 --multiple 10 --gateways 3 --workers 3 --nodes 3 --duration-s 4`.

| A shard's turn, and a worker's tick | Gateways' cores | Generator's cores | Nodes' cores | Read p50, ms |
|---|--:|--:|--:|--:|
| At most 1 ms, and 0.2 ms: the defaults | 1.43 | 1.68 | 1.86 | 4.0 |
| At most 1 ms, and 1 ms | 1.49 | 1.63 | 1.94 | 4.8 |
| 2 ms, and 1 ms | 1.31 | 1.56 | 1.85 | 7.2 |
| 3 ms, and 2 ms | 1.30 | 1.52 | 1.85 | 9.3 |

They save at most 10% for twice the read latency, because the cost is in each call and not in each turn.

## The collapse past capacity

The last command with `--duration-s 8`, under `taskset` on three cores, reproduces it cheaply: 10,945 moves of 33,000 clients, and 14,000 successful calls a second in the worst 5 s, against 22,000 later.

By reading, both clients have a feedback. A client that left a connection for a late ping lengthens its timeouts, but the first answer on a connection that is 1 s old resets them, however late that answer is.
A move that a late answer cancels lengthens nothing. Timeouts that follow the measured round trip of pings would remove both. [A later entry](reconnect-collapse.md) built them.

## The coordinator's memory

Its peak was 922 to 945 MiB for the 1.35 million calls of `national` above. At `--scale 0.02`, it grew by 770 bytes a call from a run of 8 s to one of 58 s. The records' sizes account for about 150, and the rest was not traced.
By extrapolation, ten minutes at `--scale 1` need over 100 GB.

## Eight and nine times the peak

4e73db8c on the idle EPYC machine, one run each of `capacity --rows 2000000 --duration-s 12`, without a violation, a failed call or a move. **Neither is carried.**

| `--multiple` | Late share | Late seconds of the kill | Generator's read lag p99, ms | Cores of the nodes, gateways and generator |
|--:|--:|--:|--:|--:|
| 8 | 0.13% | 0.0005 | 61 | 7.9, 8.7, 8.4 |
| 9 | 27% | 1.11 | 250 | 8.4, 8.9, 8.5 |

Most of the reads' p99, 75 and 487 ms, matches the generator's own lag. The machine gives out at about 26 counted cores, and ten times the peak needs about 31.

A gateway took 28 µs for each call on the Xeon machine, 52% of it in the kernel. So removing all of its own code would save 4 of those 31 cores. I tried these together, and dropped them:

- Prefetching a connection's state and its identity before its socket is read.
- A table in `skip_value` and `validate_nested` for scalars that need no check, and one masked word for the check of a short ASCII string.
- Matching field names as bytes in `next_key_seed`.

I expected 8% on both sides. `peak --rows 100000 --tasks 30000 --connections 11000 --calls-per-s 1400 --multiple 9 --gateways 1 --workers 1 --nodes 1 --duration-s 6` ran alternately at a load average of 110, too noisy to show that little:

| Cores | Before | After |
|---|--:|--:|
| Gateway | 0.37, 0.30, 0.34 | 0.35, 0.33, 0.36 |
| Generator | 0.44, 0.38, 0.43 | 0.43, 0.41, 0.44 |

## The hot room with spare cores

One full-size run of 4e73db8c on the idle machine had a hot p99 of 227 ms, a write p99 of 30 ms and 9,035 moves. A sixth of that load, on the shared Xeon machine, is
`hot-room --rows 100000 --tasks 10000 --connections 33000 --calls-per-s 4200 --listeners 8400 --gateways 3 --nodes 3`, for 6 or 8 s:

| Run | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| Hot p99, ms | 106 | 197 | 91 | 90 |
| Write p99, ms | 11 | 145 | 7 | Not recorded |
| Moves | 0 | 0 | 8,128 | 3,470 |

**The moves were a false withdrawal.** The fourth run's log named an excess delay of 200 ms, which is what lossy clients count as, 6 s into the measured time. The stalled listeners' retransmissions are the likely loss.
d0f5fd02 keeps slow readers from causing a [withdrawal](slow-gateways.md).

The last two runs show that the pacing allows 100 ms while cores are free. The kernel has 64% of a gateway's samples and 51% of the generator's. The largest entries outside it are the gateway's `memmove`, at 2.3%, and the generator's
comparison of each delivery, at 7.3%. At full size, 50,000 listeners need 555,000 writes a second, and each costs about 11 µs on either side: 12 cores, beside the 12 of `peak`. Fewer writes would pass 100 ms by the delay alone. No change to that path was tried.
