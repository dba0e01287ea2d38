# A join in a live query's listener precedes the resume, and removes every subscription

**Found by** an independent model tester of the clients and connectors.

After a restore, an unrelated subscription of a TypeScript page got `onRemoved` with `malformed_request`, in place of a gap notice.

The `welcome` of a new epoch fails the sent mutations. That ends their optimistic updates and calls the live queries' listeners, while the
connection is open and has sent no `resume`. A join in such a listener went first, and the gateway allows a resume only in no room.

Requests now wait until `handleWelcome` reaches the resume, at no cost. The shared core calls no listeners, so the other clients did not have the
bug. `live-resubscription.test.ts` shows it.
