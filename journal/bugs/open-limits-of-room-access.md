# Limits of room access that remain open (K13, K15)

All were caveats in the documents. Each was examined twice, and needs a new feature or breaks documented use, so no fix was built. Each has a test that is expected to fail.

| Id | Bug | Why it is open | Test |
|---|---|---|---|
| K13 | A gateway credential reads any room. | A link subscribes to a room once for all of its listeners, before the join is authorized, and names no token. After a switch it subscribes to all of its rooms again, and the stream must start at once. Nodes would have to authorize a listener of each room before that, and then track its token's expiry, revocation and withdrawal. That is a second access system, in the nodes. Checking only that some token once joined the room would leave every room that was ever used through the gateway readable. | `a_gateway_credential_reads_no_room_whose_token_it_lacks` |
| K15 | A restore undoes the revocations made after its backup. | They are writes after the backup, which holds no trace of them. Only refusing all earlier tokens would cover them. That would close every client with a fixed token, and every service without an issue time, at each restore. Rotating the secret does it on request. | `a_restore_keeps_the_revocations_made_after_its_backup` |
| K15 | A resume reads retained events from before the listener had access. | A resume must be served on any node from a cursor alone. The [undo log](listener-misses-permitted-events.md) covers seconds under load and nothing after a checkpoint is loaded, while the history covers 10 minutes. Refusing where the past is unknown would lose the events of listeners that always had access. Access that comes from a new token's roles is in no state at all. It needs cursors that are signed for a subject and its rooms, which protocol 2 lacks. | `a_resume_reads_no_event_from_before_its_access` |
