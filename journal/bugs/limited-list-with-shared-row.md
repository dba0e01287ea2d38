# A live list with `limit` and several rooms skipped rows (VL6)

**Found by** an independent model tester of the clients.

**How it showed.** A query with the limit 3 returned `1,1,2`, because row 1 was in two rooms. Rows 3 and 4 existed. After row 9 was inserted, the list was live with `1,2,9`.

**Cause.** The list counted its rows after removing duplicates, so it took itself for complete. Only TypeScript has live lists.

**Fix.** The query's own row count decides whether later rows may exist.

**Cost.** While duplicates keep such a list below its limit, most changes run its query again. A query that returns each row once avoids that.

**Test.** "a row that several rooms share counts toward the query's limit for each" in `test/unit/live-list.test.ts`.
