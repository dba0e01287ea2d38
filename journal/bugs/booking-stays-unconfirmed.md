# The booking page showed a committed booking as unconfirmed

**Found by** an independent model tester of [the pages' fixes](console-and-example-pages.md), which had caused it. After a reload, another tab of the same user
adopted the mutation and committed it. The first tab went on saying "is not confirmed yet".

**Cause.** The page's copy of the request was in one tab's session storage, and only the tab that gets the outcome removes it.

**Fix.** Each unconfirmed booking is a key of local storage, which any tab removes. A page that shows it then says that another tab got the outcome.
The key is written once the mutation is saved, because nothing would remove the key of one that a reload has lost.

**Test.** "a booking whose outcome another tab received is no longer shown as unconfirmed" in `example-pages.test.ts`.
