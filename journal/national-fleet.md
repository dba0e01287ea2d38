# `national` on separate machines

## Questions

Each was written before its machines were borrowed.

1. Does any acknowledged write disappear when all five nodes lose power under `national`? One machine cannot drop unsynced writes. Scale 0.3 needs 18 gateways and 18 workers.
2. Do five nodes of 8 cores carry scale 1 through the leader's death, and if not, what limits them? One machine has neither the cores nor the memory for a million sockets.
3. At scale 1 the leader's executor waits for a core for 22% of the time, while two of eight cores idle. Does a core of its own, or a priority, remove that wait, and do the
   executor's changes help there? The 32-core machine has another scheduler and no tunnel. `--link-load` with 63 workers loads the leader alike, on a quarter of the cores.
4. With 80 million rows for ten minutes: does a node stay within 26 GB and its disk, does a wiped node serve within 60 s, and does the history fit the coordinator? Five such nodes do not fit one machine.
   `--link-load` answers this without the clients' machines.
5. Do a third of a million clients resume within 30 s when the leader's zone is lost silently, under TLS? Two zones must then hold every socket, which takes 90 gateways. And is scale 1 carried now that the executor has a core of its own?
6. What is the late share of the whole profile, with a million sockets and 80 million rows for ten minutes? If it is not carried, which scale is, on the same machines?
