# The saved state lacked outcomes or events, or held a changed value (L5, L6, L13, P10)

**Found by** independent model testers of the clients (L) and of deploys (P).

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| L5 | A refused call stayed "pending" in the restored state. | The mutation left the storage before its promise was rejected, and no write followed. | One write marks it as failed, then the promise is rejected, and the next write removes it with the application's reaction. A restored failure is reported and never sent. |
| L6 | A subscription resumed on a state that `onRemoved` had cleared. | `close()` took the cursor before its listeners ran, and the application's state after them. | Both are captured in the next task, and the closure is reported after that. |
| L13 | A subscription that had never joined was resumed without `onJoined`. | One list of rooms stood for all subscriptions. | Each membership has a name. In an older value, a shared room resumes only if all of its subscriptions were in it. |
| P10 | A `Buffer` came back as `{type, data}`. | `JSON.stringify` calls `toJSON` before the replacer. | The replacer reads the original from its holder. |

Only adding a write after the rejection would have left L5 open to a crash between the two. Capturing synchronously in `close()` would have missed the
handler of a promise that was resolved in the same task.

**Cost.** One more write for a `not_executed` outcome. With `persistence`, the effects of `close()` on promises and listeners come one task later.

**Tests.** `test/unit/crashes.test.ts` crashes an application just before and after seeded writes, and checks each outcome and event. `test/unit/restored-state.test.ts` has
L6, L13 and P10.
