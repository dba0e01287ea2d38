# A crash after `localStorage.clear()` brought the removed state back (VL1)

**Found by** an independent model tester of the clients, in the fixes of L2 and TG5.

**How it showed.** A page cleared `localStorage`, and Chromium was killed within a minute. The next page lost a mutation that had been saved after the removal, or ran one that had been
reported as `not_executed` before it.

**Cause.** The removal deleted the copy in IndexedDB, and the revision restarted at 1. Chromium had not written the removal to its disk, so the old value returned with a higher revision, and won.

**Fix.** The copy is replaced with an empty value whose revision is the next multiple of 2^32. A new key starts at 2^32, above any value that a382b02 left in `localStorage` alone.

**Options that failed on paper.** The page that is being left cannot read before it writes, so the tombstone is written unconditionally, by every tab that sees the removal.

- The last seen revision plus one: a tab whose client has closed has seen an old revision.
- A tombstone that always wins, or a revision under a second IndexedDB key: a tab that sees the removal late then discards what another has saved since, without any crash.
- A random generation: two removals before one flush bring back the first value.

With the multiples, all tabs compute the same revision, and every later write is above it.

**What remains, by reading.** As before, a tab that sees the removal late can replace the copy of a write that followed it. `localStorage` then wins, so that write lacks only its protection
from a crash, until the next write.

**Cost.** An empty value stays in IndexedDB for each removed key. The format is the same. A tab that still runs a382b02 restarts at revision 1 after a removal, and loses to the copy, so all tabs must be reloaded
after the upgrade, as the changelog already says.

**Tests.** In `test/cluster/browser-storage.test.ts`: "a removed value that a crash returns to localStorage is ignored" (three cases), and "a removed value of a library without the durable copy does not replace a later one".
