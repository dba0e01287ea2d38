# A new mutation overtook those of a client that had just closed

**Found by** an independent model tester of the clients, as a regression of [the fix for a second `open`](second-open-strands-mutations.md).

**How it showed.** An effect ran twice, as under React's StrictMode. Each run opened the key, awaited a token and created a client, and the first closed its own at once.
The second client's first mutation committed before a saved one.

**Cause.** A client started with what its store had found at `open`. The first client had taken those mutations, so the second got them only at a poll, behind its own.
The same held for any mutation of a client that closed between another store's `open` and the start of that store's client.

**Fix.** If a client of the process has closed in that time, the new one reserves 65,536 request ids below its own. Its first write waits for the closed clients' last writes,
and takes their mutations over under those ids. Every send of a saved mutation already waits for that write.

**Options not taken.** Letting the second store keep its copy sends a mutation with a new `firstSentMs` after the first client has committed it, so it could run again after two hours.
Undoing the earlier fix loses the order for a store that gets no client.

**What remains.** The mutations arrive with a poll, as from another tab, if the new client does not know its subject at its first write, or if one more `open` takes them before that write.
A model of 1,500 random sequences of `open`, start, `mutate` and `close` lost no mutation and sent none under two ids. One sequence, which had such an `open`, changed the order.

**Cost.** One more read before such a client's first write, and larger request ids. The format is the same.

**Tests.** In `test/unit/restored-state.test.ts`: "the mutations of the client of store N of two go first if it closes", and "the mutations of a client that ran during open go first".
"known issue: a closed client's mutations go first despite an open before the next one's first write" is expected to fail.
