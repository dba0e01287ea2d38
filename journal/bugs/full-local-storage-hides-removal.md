# A full `localStorage` kept the saved state through `clear()`

**Found by** an independent model tester of the clients.

**How it showed.** Other data filled the quota. A client saved its state, and the page signed out with `localStorage.clear()`. The next user got that state.

**Cause.** The client ignored the quota error, since IndexedDB had the value. It detects a removal by the key's disappearance from `localStorage`, which had never held it.

**Fix.** Before it writes a key that `localStorage` lacks, the client stores an empty value of about 60 characters there. That has the previous revision, so the copy in IndexedDB wins.
If even that does not fit, the write fails before it reaches IndexedDB.

**Cost.** With no free space at all, mutations wait and `onListenerError` gets the quota error, as in a382b02.

**Test.** "clearing a localStorage with N free characters removes the state", in `test/cluster/browser-storage.test.ts`.
