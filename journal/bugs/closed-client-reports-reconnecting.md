# A client that a listener has closed stays `reconnecting`

**Found by** a second independent model tester of the clients.

The connection was lost during a `retry: false` mutation with an optimistic update. The mutation's failure ran a live query's listener, which
closed the client, and the handler of the loss then set the state `reconnecting` for good.

Now the TypeScript client's one function that sets the state never leaves `closed`. The Rust core calls no listener. `live-optimistic.test.ts`
shows it.
