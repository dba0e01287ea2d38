# `localStorage.clear()` hid a takeover from a frozen tab

**Found by** a model's reading of the code, and reproduced by a model developer in Chromium.

**How it showed.** Without Web Locks, an offline tab saved a mutation and was frozen. A second tab took it over, committed it, and signed out with `localStorage.clear()`.
The first tab resumed, saved the mutation again, and reported it as `not_executed` at its timeout. After `ClientStore.remove`, it reported `unknown`.

**Cause.** An owner learns of a takeover from a record in the value. `ClientStore.remove` kept those records, but the tombstone of a removed key did not.

**Fix.** Both use `createClearedValue`. A tab writes its tombstone without reading first, since its page may be being left, so the frozen tab's would erase the records again.
That transaction now also returns the copy that it replaces. If the copy has newer records, a conditional second write restores them.

**What remains, by reading.** The records are lost if a third tab that missed them is left between those two writes. The owner then acts as if the key had been [deleted and written again](deleted-key-hides-takeover.md).

**Cost.** At most one more transaction for each removal. The random ids of up to 64 earlier owners stay in IndexedDB. The format is the same.

**Test.** "a tab learns of a takeover although the key was removed before its next read", in `test/cluster/browser-storage.test.ts`.
