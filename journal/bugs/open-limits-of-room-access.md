# Limits of room access that remain open (K13, K15)

All were caveats in the documents. Each was examined twice, and needs a new feature or breaks documented use, so no fix was built. Each has a test that is expected to fail.
K13, that a gateway credential read any room, [is now fixed](credential-reads-every-room.md).

| Id | Bug | Why it is open | Test |
|---|---|---|---|
| K15 | A restore undoes the revocations made after its backup. | They are writes after the backup, which holds no trace of them. Only refusing all earlier tokens would cover them. That would close every client with a fixed token, and every service without an issue time, at each restore. Rotating the secret does it on request. | `a_restore_keeps_the_revocations_made_after_its_backup` |
| K15 | A resume reads retained events from before the listener had access. | A resume must be served on any node from a cursor alone. The [undo log](listener-misses-permitted-events.md) covers seconds under load and nothing after a checkpoint is loaded, while the history covers 10 minutes. Refusing where the past is unknown would lose the events of listeners that always had access. Access that comes from a new token's roles is in no state at all. It needs cursors that are signed for a subject and its rooms, which protocol 2 lacks. | [Partly fixed](resume-precedes-grant.md) |
