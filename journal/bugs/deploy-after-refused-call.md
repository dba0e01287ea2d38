# A deploy with a backfill ran twice if its session's previous call was refused

**Found by** an independent model tester of the sequencer.

**How it showed.** An admin's client pipelined a paused mutation and a rollback that needed a backfill. The log had two switches of the application, and the second undid the first.

**Cause.** The executor admits a call whose predecessor it has refused, which only its memory knows. The deploy's last record admitted the call again from the state alone,
got `WaitForPrevious`, and took the call for abandoned. It stored no outcome, so the gateway's resend ran as a new deploy. A cancelled or failed deploy started again in the same way.

**Fix.** `finish_deploy` counts `WaitForPrevious` as awaited, since the call was admitted when it was staged. That is the leader's choice of a record, and no rule for applying one, so it needs no cluster version. It costs nothing.

**Test.** `a_deploy_that_follows_a_refused_call_of_its_session_stores_its_outcome`.
