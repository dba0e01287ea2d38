# A node that became the leader just after a restart handed over as slow

**Found by** two independent model testers of other fixes.

**Symptom.** Under load, `curlew leader transfer` to a node that had just restarted succeeded, and about 300 ms later the node handed over again. It logged a round trip
of about 100 ms on loopback. That undid 22 of 30 transfers, and 2 of 15 on release 0.4.0. With 1.5 s between the restart and the transfer, it undid none of 15.

**Cause.** The peers had pinged the stopped process. Each unanswered ping counts with its age until it leaves a window of 640 ms, and the peers reported that delay to the new process.

**Fix.** A node forgets its pings to a peer at the first report of that peer's new boot. None of 60 transfers was then undone.

**Limit.** Peers of release 0.4.0 still report that delay. During a rolling upgrade, wait 2 s between a restart and a transfer.

**Test.** `placement::restarted_node_keeps_the_leadership_after_an_immediate_transfer`.
