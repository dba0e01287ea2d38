# A live query shows another call's result, another listener's order or an older state

**Found by** independent model testers of live queries and of the clients. All six are in the TypeScript client. The Rust core shares no watch, and
has neither pages nor optimistic updates.

| How it showed | Cause | Fix |
|---|---|---|
| The sort specifications `{fee, eta}` and `{eta, fee}` got one result. | A call's key sorted the keys at every depth, but a handler sees the order of a JSON value. | Only the arguments themselves are sorted. |
| One listener's `sort` reordered another live query's `committedResult`. | All live queries of a call got one unfrozen array. | Each copies it. Freezing it would break the programs that sort it. |
| After `loadMore()`, `seq` fell from 16 to 9, and deleted rows returned. | The list switched at the larger page's first result, which was late. | It switches once that page is `live` or as new. |
| `onChange` got a row twice after `loadMore()`. | The new watch reused the rows from the time of the call, and changes are found by identity. | A list that has loaded more reuses the rows that it last showed. |
| A watch that was refused as `overloaded` dropped its optimistic updates, also after the commit. | Any error ended them. | They stay during that error, which the client retries. |
| A live query without a listener showed an equal query's result, and then its own older one. | It retained a result only when it unsubscribed. | It retains each result that it shows. |

Waiting for a larger page that is as new is not enough: if every run of its query is late and the first page keeps changing, that never happens. So
the first page stops at the larger page's first result, and the next run overtakes it.

## Two regressions of that fix

An independent model tester of the fix found both on a real node. The library of 0.4.0 has neither.

- Offline, `loadMore()` stopped a list for as long as the client stayed offline, if another list watched the larger page and had a lower `seq`. A
  failed mutation's row stayed, and new optimistic updates did not show. A stopped page now follows its live query at an equal `seq`, and offline.
  Neither can keep the larger page from overtaking it.
- Retaining each result that it shows made a live query drop its own newer result, when an equal one had restored an older result. It then lacked
  the client's own write until the next result. A random load under faults showed it too. A live query now ignores a view that is older than its own result.

## Cost

An optimistic update must name its call with the same order of keys inside each argument, since the client does not know which arguments are JSON.
While a connected list's first page has stopped and changed again, its optimistic updates do not change. Each live query copies each array result that it reads, and a list that has
loaded more makes one more pass over its rows.

The last tests of `live-query.test.ts`, `live-list.test.ts`, `live-optimistic.test.ts` and `conformance/watches.test.ts` show them.
