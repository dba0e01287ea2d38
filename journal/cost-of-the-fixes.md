# What the correctness fixes cost

a382b02 and d4a16f2 ran alternately, three times each, in release builds on one otherwise idle 32-core AMD EPYC virtual machine. Each run was

```sh
curlew-bench peak --rows 2000000 --duration-s 15
curlew-bench failover --rows 1000000 --tasks 400000 --connections 15000 --kills 3 --duration-s 24
```

No run had a violation or a failed call. The host took CPU from the third pair (310 s and 1,011 s of waiting for a core, against 2 to 5 s), so its figures are in parentheses.

| | a382b02 | d4a16f2 |
|---|--:|--:|
| `peak`, write p50, ms | 2.96, 2.94, (2.84) | 2.95, 2.79, (32.7) |
| `peak`, write p99, ms | 6.3, 5.5, (5.2) | 5.5, 5.3, (94) |
| `peak`, read p99, ms | 2.3, 2.1, (2.0) | 2.1, 2.0, (74) |
| `peak`, server cores | 11.1, 11.0, (10.7) | 11.2, 10.5, (11.2) |
| `failover`, write p99, ms | 14.1, 15.1, (105) | 12.1, 11.4, (94) |
| `failover`, longest write stall, ms | 19, 15, (44) | 15, 15, (54) |
| `failover`, late share | 0.063%, 0.098%, (0.88%) | 0.053%, 0.050%, (0.92%) |

The two undisturbed pairs show no cost on the main job. Not measured: 60 million rows, where each checkpoint now reads the files that it shares; hot rooms, whose write
threads lost their low priority; bursts of tasks; and the fixes after d4a16f2. Each `bug-*.md` names its own costs in availability and format.
