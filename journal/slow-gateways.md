# Moving the clients of a slow gateway

At 46df65c, one gateway of three with 100 ms of delay made half of all deliveries late for as long as the fault lasted (an earlier model-written study, at a tenth of the peak).

| Question | Choice | Why |
|---|---|---|
| What does a shard measure? | The mean round trip of its probes to the nodes, beyond each path's shortest, without the worst path. It adds the lateness of its own timers. | The probes exist already. A process that runs 8 ms of every 80 gets its answers within its slice, so only its timers show that. |
| Who decides? | The leader, from the load reports. | Only one process can keep the withdrawn gateways to a third. |
| With which gateways is it compared? | All of its kind, and not only those of its zone. | Each delay is relative to the gateway's own past, so distances cancel. With one gateway in each of three zones, a comparison within the zone never has a second gateway. |
| How many clients leave? | Each is advised at a random time within 1 s, if the shard is still slow then. | A gateway that lacks bandwidth or CPU time recovers with part of its clients. Moving all could overload the next one. |
| What does a client with one address do? | The advice has `maxConnections`, so the same gateway refuses the second socket, and the client stays. | Refusing every new client would cut off those without another gateway. Released clients need no change. |

The first version dropped the worst path only if there were three or more. An embedded gateway probes only its own node and the leader, so a cut-off leader made a healthy gateway withdraw, and a
scenario counted eight moves in place of five. The worst path is now always dropped, and one slow path makes the shard probe the others.

At this point the paths to clients were not measured. [A later entry](packet-loss.md) adds them, and has newer results.

## Results

`curlew-bench slow-machine --rows 30000 --tasks 8000 --connections 2000 --calls-per-s 2500 --duration-s 25`, which is a tenth of the peak's calls. One run each, four at a time, on a 32-core machine at a load average
of about 90. The cells are late seconds, and the late share from 5 s on. No call failed, and no run had a violation. The rows with loss and the black hole used a debug build.

| Fault | Leader | Follower | Gateway |
|---|---|---|---|
| 50 ms of delay | 0.62, 0% | 0, 0% | 0.20, 0.02% |
| Half the bandwidth | 0.76, 0% | 0.17, 0% | 0.39, 0% |
| A tenth of the CPU | 0, 0% | 0, 0% | 0.004, 0% |
| MTU black hole | 0.50, 0% | Not run | 0.16, 0% |
| 20% loss | 0.51, 0% | Not run | 0.24, 0.05% |
| 5% loss | 0.31, 0% | 0.002, 0% | 0.16, **0.13%** |
| 1% loss | 0, **0.45%** | Not run | 0.05, **0.71%** |

At 5% loss a gateway at first stayed in use, with 8.2% late. The next probe repairs a lost one within 100 ms, so the mean excess stayed just under the margin. A client's quiet connection waits for TCP's timeout
instead, so a probe that is 40 ms late now counts as 250 ms.

With half the bandwidth or a tenth of the CPU, all of the gateway's clients left, and not only a part. Eight probes take almost as long as the whole pass.
