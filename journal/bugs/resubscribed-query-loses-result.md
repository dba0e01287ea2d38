# A live query that is subscribed again loses its result

**Found by** an independent model tester of the clients and connectors. A model tester of live queries had found two other effects of the cause.

If the first answer of a TypeScript `LiveQuery`'s second watch was an error, its result became `undefined` and its `seq` 0. Until that answer, the
old result also got no optimistic updates, and a list sorted its bigints as text.

The last result was kept only as a snapshot of the `LiveQuery`, which stood in while the new view was loading. Now the new view starts from that
result, with its field types and its position. The position tells which pending updates the result already reflects. An error also no longer
discards the rows that the next result reuses.

Another live query of the same call now shows that result as `reloading`, where it showed `loading`. The other clients' watches cannot be
subscribed again. `live-resubscription.test.ts` shows it.

## The update of a mutation that committed meanwhile

**Found by** a model's reading, as a lead, and then reproduced with a scripted node. A query showed an optimistic update, lost its listener, and was
subscribed again after the mutation's reply. Its old result then lacked the update until the new one arrived, because a committed update ends once no
view uses it. Now the retained result names the updates that it showed, and the new view adds those again that have committed. A query without a
listener still shows no update. "the last result keeps an update only if its mutation commits unwatched" shows it.
