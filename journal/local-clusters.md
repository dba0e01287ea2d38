# Local clusters without orphans or port collisions

## Problem

`dev`, `demo`, the benchmark and many parallel tests each start node processes, kill them, and restart them on the same
ports. Their parent is sometimes killed with SIGKILL, and a node is sometimes stopped with SIGSTOP at that moment.

## Ending the children

| Option | Verdict |
|---|---|
| Destructors alone | Do not run after SIGKILL. |
| `PR_SET_PDEATHSIG` | Linux only, needs `unsafe`, and fires when the spawning *thread* exits. |
| Nodes exit when their standard input closes | A stopped node cannot, and a real node must not. |
| **A watchdog shell that leads the children's process group** | It blocks on a pipe from the parent, and then kills the group. |

The separate group also keeps Ctrl-C from reaching the nodes before their parent has cleaned up.

## Ports

Binding port 0 yields an ephemeral port, which any outgoing connection may take while the node is down. Ports are
therefore drawn from below the ephemeral range. To keep two launchers from drawing the same one, each holds the UDP port
of the same number, which the kernel releases on exit. Lock files would need a directory that all users share.

## A wrong guess

`curlew init` first gave each attempt 3 s, to report progress sooner. A node names its missing peer only when its own
10 s wait ends, so the command printed "operation timed out" forever. It now lets the node answer.
