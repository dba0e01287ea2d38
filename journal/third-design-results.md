# The third design on one idle machine

A 32-core AMD EPYC virtual machine ran 46df65c and 78cf568 alternately, three times each: five nodes, default settings and fsync, each commit with its own generator. Each cell lists the runs in order.
In the first run of each, the host was busy: the virtual CPUs waited 188 s and 72 s for it, against 1 to 9 s later. No run had a violation. The runs are short, and none was profiled.

| Command and figure | 46df65c | 78cf568 | Target |
|---|---|---|---|
| `transfer --duration-s 6`, uniform, thousands a second | 231, 263, 263 | 374, 378, 369 | 600, missed |
| Zipf | 111, 129, 134 | 237, 205, 190 | 600, missed |
| `forum --duration-s 4`, uniform, thousands a second | 77, 94, 89 | 140, 142, 136 | Three times, missed |
| Zipf | 46, 54, 59 | 83, 91, 83 | Three times, missed |
| `peak --rows 2000000 --duration-s 6`, the nodes' cores | 6.6, 5.2, 5.2 | 3.6, 3.5, 3.5 | 2.5, missed |
| The gateways' cores | 5.9, 4.9, 4.9 | 4.5, 4.4, 4.3 | |
| Write p50, ms | 7.5, 2.9, 2.8 | 4.4, 4.3, 4.3 | |
| Write p99, ms | 21.8, 5.2, 5.1 | 7.6, 7.5, 7.3 | 10, at 60 million rows |
| Read p99, ms | 13.7, 1.7, 1.7 | 3.6, 3.5, 3.5 | 5, at 60 million rows |
| A node's memory, GB | 1.43, 1.40, 1.40 | 1.58, 1.57, 1.66 | |
| `capacity --multiple 8 --rows 2000000 --duration-s 14`, late share | 100%, 10%, 27% | 99.6%, 13%, 1.5% | Carried at 10, missed |
| Failed calls | 724,831, 0, 0 | 0, 0, 0 | |
| Clients' moves | 56,858, 0, 0 | 197,523, 0, 0 | |

`national --link-load --scale 0.5 --multiple 2 --rows 3000000 --tasks 600000 --duration-s 10` offers 145,000 writes and 155,000 reads a second, which is half of the target, and kills the leader. It was not carried.

| At 78cf568 | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Writes a second | 135,101 | 143,678 | 144,001 |
| Failed writes | 90,553 | 4,059 | 1,060 |
| Failed reads | 236,069 | 162,848 | 192,512 |
| Late share | 58% | 39% | 35% |
| Write p50, ms | 53 | 31 | 31 |
| Cores of the leader, all followers and the generator | 3.7, 7.1, 14.5 | 4.0, 6.6, 14.9 | 3.9, 6.4, 14.6 |

## What they show

- Paced rounds and fewer wake-ups came with 1.5 ms more for each write, and twice the read p99, at `peak`.
- At eight times the peak, the gateways and the generator take 17 cores and the nodes 8. So cheaper nodes alone cannot carry ten times.
- The cause of `national`'s failed reads was [found later](executor-core.md#why-reads-failed). The share of the 197,523 moves that came from gateways that withdrew was not examined.
- The profiles behind the misses are in the entries on [compiled handlers](compiled-handlers.md), [the table of calls](table-of-calls.md), [cells](cells.md) and [a call's cost in a gateway](gateway-call-cost.md).
