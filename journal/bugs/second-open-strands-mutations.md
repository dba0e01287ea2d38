# A second `ClientStore.open` left saved mutations unsent (VL8)

**Found by** an independent model tester of the clients.

**How it showed.** A process opened one key twice, and gave only the first store to a client. The saved mutation waited for the next start, and new ones overtook it.

**Cause.** `open` takes the mutations over, and without Web Locks an owner that appeared after a client's start never counted as ended. Only TypeScript has `persistence`.

**Fix.** The process remembers the last store of each key that has no client. The first client gets that store's mutations and its identity as their owner, whichever store it was given, so they stay ahead of its own.
If the second `open` was still writing then, the client's poll takes them back, and they follow the mutations that it has made meanwhile.

**Options not taken.** The poll alone loses the order. Returning one object from both calls breaks a program that gives each a client. Marking the mutations as released until the first write lets two running tabs take them from each other.

**What remains.** Without Web Locks, another tab or process that opens the key and never starts a client keeps the mutations until the next `open`. They are not lost.
The test "known issue: a client recovers the mutations that another process took over without starting a client" is expected to fail.

**A discarded fix for that.** `open` marked what it took until its client's first write, and a running client's poll took marked mutations back. But the mark does not tell an abandoned store from one whose client is about to start.
The poll's write could then overlap that client's first, with no lock between them, which can lose a mutation. That client's new mutations could also run before the restored ones. Both were found by reading, and are worse than the delay.

**Cost.** One store for each key stays in memory while it has no client.

**Tests.** In `test/unit/restored-state.test.ts`: "store N of three gives the saved mutations to the first client", and "a client recovers the mutations that a store without a client was taking over at its start".
