# A browser crash repeated, lost or revived a saved mutation (L1, L2, L17, K8 in browsers)

**Found by** an independent model tester of the clients, who killed Chromium 1 to 2 s after a write. K8 was a caveat of clients.md.

**How it showed.** After the restart, a mutation that had committed ran again (L1, three hours later), one for which `saveState()` had
resolved was gone (L2), and one that had been reported as `not_executed` committed (L17).

**Cause.** Chromium writes `localStorage` to the disk seconds to a minute after `setItem` returns. The client took the return for durability.

| Option | Verdict |
|---|---|
| Treat a restored mutation without `firstSend` as first sent when it was saved | Stops L1 only, and ends every mutation that waits offline for over an hour as `unknown`. |
| Offer an IndexedDB storage, and refuse `localStorage` | Breaks every page that follows the documents. |
| IndexedDB in place of `localStorage`, after a migration | A tab that still runs the old library would save where no new tab looks. |
| IndexedDB first, with `durability: "strict"`, then `localStorage`; the higher revision wins | Chosen. Pages need no change. |

The IndexedDB write compares the old text in the same transaction, and the update is repeated if it differs. So tabs without Web Locks
no longer overwrite each other (K8).

**Cost.** Each write waits for a sync of the disk, and a mutation's first send waits for a write. In Chromium on a shared, heavily loaded machine, `saveState()` of 10 KB
took 11, 48 and 79 ms (means of 100), against 2 ms with `localStorage` alone. `localStorage.removeItem` cannot be told from a
first write that a crash has lost, so it no longer deletes the state: `ClientStore.remove` does.

**Not fixed.** Processes that share one key of another storage can still lose a mutation (K8). With only a read and a write of one value, a process
that is delayed between the two overwrites whatever was saved meanwhile, and a client that has ended cannot repair that. A key for each client
needs an index, which has the same race, and breaks a storage that holds one value. A storage that is not durable when `setItem` resolves still has L1, L2 and L17,
because an old copy looks the same as a mutation that was never sent.

**Tests.** `test/cluster/browser-storage.test.ts` kills a real browser after each kind of write, and overlaps two tabs' writes.
`test/unit/restored-state.test.ts` has the two expected failures.
