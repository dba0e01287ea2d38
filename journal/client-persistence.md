# Persisting a client across restarts

## Problem

A phone's operating system ends an app at any instruction. With its state in memory, a pending mutation was lost, or was
repeated if the user tapped again, and the events of the downtime were never delivered.

## Decisions

The alternatives were rejected on paper, not built.

| Question | Chosen | Alternative, and its failure |
|---|---|---|
| When is a mutation saved? | Before its first send, with `epoch` and `firstSentMs`. This adds one write to its latency. | After the send: a crash between the two leaves a committed call that the app knows nothing of. |
| Which session do new mutations use? | A new one. They wait until the restored ones have ended. | Continuing the saved session keeps the order without waiting. But an old copy of the storage (a phone's backup, a second tab) then reuses ids for other calls. |
| How is an event applied exactly once? | The application's state is part of the same value as the cursor. | Saving only the cursor repeats or loses the events between two writes, since key-value storages have no transactions. |
| How are subscriptions resumed? | They are declared in the constructor. | A flag on `join` works only if the call precedes the connection, because `resume` needs a connection that is in no room. That is a race. |
| When is the storage read? | Before the client exists, by `ClientStore.open`. | Reading it in the background would have to hold back every request until the saved ids are known. |

Two cases are easy to miss. A mutation that times out offline is `not_executed` only after it has left the storage, since a
restart would otherwise run it. And `lowest` must not pass a saved mutation, or the cluster forgets an outcome that the next run
asks for.

Every write holds the whole state, so its cost grows with the number of pending mutations. That suits a phone's few calls, and
keeps the interface at the `getItem` and `setItem` that hosts already have.
