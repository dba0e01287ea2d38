# Three rules without a timeout or an exception

## A vote never goes behind a reported commit

A node that left quarantine without a leader voted only for the newest answering log, but only for 6 s, because that log may be an uncommitted tail on a node that cannot win. A holder with a
stalled disk outlasted that, and a rolled-back node then elected a log without an acknowledged write.

Reports now carry the committed position, and a node never votes for a log behind one. That costs no liveness: without a rollback, every log that can win holds it. The 6 s rule stays, because after a power loss a
holder may not know that its last entries committed. Removing its timeout instead would let one stalled node with an uncommitted tail stop every election.

Only peers of the same epoch count. A node of an unfinished recovery has committed old entries that their own epoch never did.

`forgotten_vote_is_void_once_the_fence_commits` now hides the reports from one node, which would otherwise ignore the vote request before the fence is tested.

## No service until `--peers` confirms the cluster

A node on another cluster's directory served it until one of its peers answered.

| Option | Result |
|---|---|
| A required `--cluster-id` | Rejected. Every deployment and every restore would need a new setting. |
| Compare addresses too | Rejected. `--peers` overrides stored addresses, so a recovered minority behind other addresses would never serve. |
| **Most names in `--peers` are present or removed members, or have answered without another cluster's data** | Chosen. Removed names count, so that a shrunken cluster with an old list keeps serving. |

A node that fails this is also not eligible to lead. Two clusters with the same member names stay indistinguishable while the peers are silent, because a recovered node must serve without its lost members.

## A leader that cannot commit steps down

This closes the open case of `bug-leader-without-entries-keeps-leading.md`. The leader stepped down only if the overdue followers were a quorum. It now steps down unless it and the responsive followers that are
not overdue are one. The alternative was for followers to report whom they reach, which adds a message for one fault.

The cost is that a leader with one dead and one overdue follower gives up its reads too, until it is elected again 5 s later. A test tries all 27 assignments of working, cut and lossy links among three nodes. Each
of the 19 with a working link commits within 10 s.
