# A restart during the reload after a gap notice loses that notice

**Found by** an independent model tester of the clients and connectors.

A persistent TypeScript client got a gap notice and queried its state, as the guide's example does. An event arrived, and the client ended before
the reply. The next client had the offers 1 and 3 of three, and no notice.

The next write saved a cursor past the gap, with the state from before the reload. Now the state has `hasGap` from the call of a persistent
subscription's `onGap` until the promise that it returns resolves, and keeps it if the listener fails. Holding the cursor back instead would
repeat the events that the saved state already reflects.

The saved state has one more optional field, `gapReason`. The notice goes to all resumed subscriptions of the next client, and so can cost a
needless reload. The Kotlin client saves no cursor, and the others save nothing. `pending-gaps.test.ts` shows it.

A second independent model tester of the fix found that the repeated notice was lost if a synchronous `onGap` called `close()`, although a first
notice was kept then. The client cleared `hasSavedGap` before it captured the final state. Now a closed client keeps it. The last test of
`pending-gaps.test.ts` shows it.
