# A forced recovery gives up acknowledged writes (open)

**Found by** a model reader of the documents, where both cases were stated limits. An independent model tester of the record reproduced them.

## Lost members go on acknowledging writes

Two of five nodes were cut off and recovered with `--lost`. Both sides then gave job 7 to a driver.

| Run | n1 and n2 | n3, n4 and n5 must |
|---|---|---|
| A | have crashed | serve, as with any two failed nodes |
| B | are cut off, and are recovered | stop |

The three get the same messages in both runs: none. So they serve in B. The other side cannot tell B from the run in which the three are destroyed, where the command must succeed.
A lease does not help, because a majority renews its own. A lease from the minority would stop the cluster in A. Only something that both sides reach can fence one of them, and Curlew
depends on no outside service. Clients and gateways that have seen the recovery do carry that evidence, and [are refused](../cursors-across-recoveries.md).

## A standby lacks the last writes

The link to the replicas failed, the voters acknowledged 20 writes, and were then lost. The recovered standby had none of them.

| Run | After the link fails |
|---|---|
| A | The voters commit nothing, and are lost. |
| B | They commit 20 writes, and are lost. |

The standby has the same files in both, and in B no remaining disk holds the writes. So a fix has to keep the voters from acknowledging them. But they cannot tell B from the loss of the
standby, which a replica exists not to stop them for. Members that writes wait for are voters, and three regions of voters lose nothing.

The manual said that a standby lacks only the writes in transit. It now says that the voters go on while the link is down.

## Tests

`lost_members_commit_nothing_after_a_recovery` and `standby_failover_keeps_every_committed_entry` are expected to fail. The third case of this kind is
[the unconfirmed end of the recovered log](recovery-commits-rejected-call.md).
