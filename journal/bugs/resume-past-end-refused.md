# A resume from past the last record was refused, and got no gap notice (UG1)

**Found by** an independent model tester of the gateways, in the fixes of K6 and K3.

**How it showed.** After a rollback of all disks, a listener returned before the cluster had passed its position. It got `malformed_request` and lost its rooms,
its live list failed with the lost rows, and every later query of the client failed. a382b02 gave a gap notice.

**Cause.** K6's fix refused every read whose cursor is past the last record. A resume passes its cursor to the node in the same way, so the gateway's check for
`unknown_cursor` could not be reached. The gateway's tests have a model of the node, which did not refuse, and K3's tests all wrote past the cursor first.

**Fix.** Only a query is refused, and only if its cursor names the current branch. The position of another branch is not comparable, like that of another epoch, so the query reads after a barrier.
It already did so once the log had passed the position. Clearing the cursor in the clients was the alternative, but would not have helped released clients.

**What remains.** If the lost records were of the branch that the snapshot ends in, queries with their cursors are refused until the first write starts a new one. That refusal is true.

**Test.** `end_to_end::a_lost_cursor_past_the_last_record_gets_a_gap_notice_and_fails_no_query`.
