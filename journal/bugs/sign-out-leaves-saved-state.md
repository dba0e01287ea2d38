# `localStorage.clear()` no longer signed a user out (TG5)

**Found by** an independent model tester of the clients, in the fix of L2.

**How it showed.** After `client.close()` and `localStorage.clear()`, the next user's page got the previous user's state from the copy in IndexedDB.

**Cause.** A key that is absent from `localStorage` was always taken for a first write that a crash had lost.

**Fix.** A crash ends every page. So a page that has seen the key, and later finds it absent, knows that it was removed, and deletes the copy. It looks before each
read and write, once a second, on another tab's `storage` event, and when it is hidden or left.

**What no rule can separate.** If no page that has opened the key is open at the removal, the library runs no code until the next `ClientStore.open`. That finds the value in IndexedDB and no key in
`localStorage`, exactly as after a crash that followed the first `saveState()`. A marker in IndexedDB is the same in both histories. One in `localStorage` is removed by `clear()` just as it is lost by the crash.
`sessionStorage` and session cookies are restored after some crashes, and are gone after a sign-out and a restart. The copy is restored, because the other choice loses a saved mutation (L2). Such a page must call `ClientStore.remove`.

**Cost.** One `getItem` a second for each key.

**Tests.** In `test/cluster/browser-storage.test.ts`: "a key that the application removes from localStorage is empty", for the same and the next page, and the expected failure for a page without the library.

## The rest: a page that has not opened the key

Since no rule can separate the two histories, `ClientStore.open` now refuses `localStorage`, so that no program can believe that `clear()` signs out.
That removed the marker, its polling and the tests of both. `indexedDB` selects the same data and imports the same old values, and `ClientStore.remove`
still accepts `localStorage`, because a sign-out must not fail.

**Cost.** A program that passes `localStorage` must change that word, and sign out with `ClientStore.remove`.

**Test.** "no state is saved through localStorage, whose clear() would not remove it".

**Checked by** an independent model tester of the fix, in Chromium. The script that showed this bug now ends at the refusal. Four earlier scripts
passed `localStorage`: a browser crash that lost a saved mutation, committed one twice or ran a refused one, and a navigation that overtook one. Copies
that pass `indexedDB` to `ClientStore.open`, and are otherwise unchanged, all pass. No example, page or guide passes `localStorage` to `open`.
