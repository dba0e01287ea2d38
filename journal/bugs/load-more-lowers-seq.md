# `loadMore()` lowered a live list's `seq`

**Found by** an independent model tester of the clients. By reading, release 0.4.0 has it too.

**How it showed.** Another live query of the client already watched the list's next page. `loadMore()` showed the right rows at once, with a lower `seq` than before.

**Cause.** A query's `seq` is that of its last result. The shared query had not changed since before the list's first page was read.

**Fix.** A live result also holds at the previous page's `seq`, so the list keeps that until the new page gets another result. Only the TypeScript client has live lists.

**Test.** `live-list.test.ts: loadMore keeps the seq if another live query already watches the next page`.

**A regression of that fix.** An independent model tester of the fix found, with a scripted gateway, that the list kept the previous history's `seq` if the new page's result
was the first to arrive from a restored cluster. The list now keeps a `seq` only if the live results have reached it. The test is `a page from a restored cluster does not keep the previous history's seq`.
