# A live list kept wrong rows and stayed `live` (L16, R7, K11)

Independent model testers of the clients and of deploys found L16 and R7. K11 was a caveat of the documents.

| Symptom | Cause | Fix |
|---|---|---|
| A full list with `limit` shows a deleted row until its new query is answered, 13 s in one run (L16) | It froze without changing its status. | It is `reloading` after 250 ms. Doing so at once would flash a page's banner at every removal. A list without a listener is `reloading` too. |
| After a deploy changes the primary key, removals are ignored (R7) | Rows were stored by the option `primaryKey`, and removed by the event's key. | The two are compared. Two rows with one key fail a list of one room. The deploy's plan names the new key as a breaking change. |
| The query returns fewer rows than the room holds, without `filter` or `limit` (K11) | Nothing compared them. | The removal of a row that the list does not have is a contradiction. |

After a contradiction the list reports it once, and takes its rows from the query at each change, until the next deploy. Failing it was the first
plan, but a monitor reloads a failed list within a second, and the list would then trust the next change again. The cost is a query every
0.25 to 2.5 s for such a list while its rows change.

Tests: the last five of `test/unit/live-list.test.ts`, and `another_primary_key_of_a_published_table_is_listed`. Python and Rust have no live list.

**Still open (K11).** A list that joins a room to which its rows are not published gets no change, so it sees no contradiction. Nor is there one
in an inserted row that the query would omit, or in a first removal whose key, of another field, equals a listed row's. `publish` and the query are
arbitrary code, so only running the query again can tell. Polling would add every open list's query to the load and still be wrong between
polls, so it was not built. `a list whose room does not get its rows' changes is not live` is expected to fail.
