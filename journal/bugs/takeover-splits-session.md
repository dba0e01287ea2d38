# Without Web Locks, a takeover dropped or reordered saved mutations (UL2, UL3)

**Found by** an independent model tester of the clients, in Chromium on a page without Web Locks. There a new tab takes over the mutations of tabs that still run.
The old tab must then move its unsent mutations to a new session, because the cluster refuses a session's mutation after a later one.

**UL2.** A taken mutation ended as `call_skipped` or `call_expired`, in two ways:

- `close()` had copied the mutations before a write in progress found the takeover, so the final write saved one in the old session. The takeover now applies to that copy too.
- A write counted its mutation as possibly sent before its compare-and-swap, which then lost to the takeover. So the mutation stayed in the old session. An attempt that wrote nothing now counts for nothing.
  A write that fails with an error still counts, since it may have taken effect.

**UL3.** Two mutations of one tab, which a takeover had given two owners, committed in reverse order. Each write moved its owner's mutations to the end of the saved value, and the next client adopted owner by owner.
A mutation now keeps the position of its first write, and is adopted in that order. Keeping only each owner's position was not enough: an owner may adopt a mutation that is older than another owner's.

**Cost.** None. The format is unchanged.

**Tests.** In `test/unit/restored-state.test.ts`: "a client that closes during the write that finds a takeover leaves the taken session" and "mutations that a takeover gave two owners are restored in the order of their calls".
In `test/cluster/browser-storage.test.ts`: "a write that loses to a takeover moves its mutation out of the taken session".
