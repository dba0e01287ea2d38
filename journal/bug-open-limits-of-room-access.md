# Limits of room access that remain open (K12, K13, K15)

All were caveats in the documents. An independent model tester of recorded histories showed K12 on the running system. No fix was built. Each has a test that is expected to fail.

| Id | Bug | Why it is open | Test |
|---|---|---|---|
| K12 | A refused listener misses the events between an earlier change of what its rule read and the withdrawal. | The check runs on the newest version, which cannot show whether the earlier change had already withdrawn access. Delivering the events would turn a loss into a leak. A fix needs the state before each record that writes a watched key, so the applier would have to publish and retain versions for single records. A gap notice ahead of `left` was rejected: it would tell a refused listener that events exist, and make clients reload a query that is refused. | `a_withdrawal_during_a_pending_check_loses_no_earlier_event` |
| K13 | A gateway credential reads any room. | A link subscribes to a room once for all of its listeners, and names no token. Nodes would have to track an authorized, unexpired token for each room of each link. | `a_gateway_credential_reads_no_room_whose_token_it_lacks` |
| K15 | A restore undoes the revocations made after its backup. | They are writes after the backup, which holds no trace of them. Only refusing all earlier tokens would cover them, and rotating the secret does that. | `a_restore_keeps_the_revocations_made_after_its_backup` |
| K15 | A resume reads retained events from before the listener had access. | A resume must be served on any node from a cursor alone, and no node knows when a rule first held. It needs past states, as K12 does, or cursors that are signed for a subject and its rooms, which protocol 2 lacks. | `a_resume_reads_no_event_from_before_its_access` |
