# Deleting a key hid a takeover from a running client

**Found by** a model's reading of the [fix for `localStorage`](removed-key-hides-takeover.md), and reproduced in a unit test.

**How it showed.** An offline client saved a mutation in another storage. A second process took it over, committed it and deleted the key.
The first client saved the mutation again, and reported it as `not_executed` at its timeout.

**Cause.** The takeover's record was deleted with the value. The client took mutations that were missing without a record for the result of an overlapping write.

**Fix.** The client remembers the highest id in its last successful write. A failed write does not count, since it may have left the key absent.

| Its mutations are missing, and the key | The client |
|---|---|
| has no value | assumes a takeover: it fails them as `unknown`, and does not send them |
| has a value without a record | saves and sends them as before, but reports `unknown` in place of `not_executed` |

**What remains.** In the second case the client may lack the time of the other process's send. If it first connects after the cluster has dropped the outcome,
two hours later, it sends the mutation as a new one. Two designs were considered and not built. Assuming a takeover there too would drop each mutation
that an overlapping write removes. A random id in the value would do so only when two processes create the key at once, but changes the stored format.

**Cost.** Deleting the key of a running client ends its saved mutations, also if nobody took them over. After an overlapping write, a mutation that never ran can be `unknown`.

**Tests,** in `test/unit/restored-state.test.ts`. "a mutation that was taken over is unknown after its key was deleted" and "a client whose key was deleted sends only its later
mutations" fail without the fix. "known issue: a mutation gets no later time of first send after its key was deleted and written again" is expected to fail.

## Three later bugs

**Found by** an independent model tester of this fix, with client processes on a file storage. The tests are in the same file.

**A restored mutation got no outcome** when its client's key was deleted. The fix above caused this: the client left the report to the client
that it presumed to have taken over. It now reports `unknown` to `onRestoredMutation`. If another client did take over, both report the mutation.
"a restored mutation is reported as unknown after its key was deleted" fails without the fix.

**The next client reported a committed mutation as `not_executed`** after the key was deleted and written again. The owner reported `unknown`,
but had saved `not_executed`, and exited before its next write. `writeState` now saves `unknown` for a mutation that may have been taken over,
also if it never ran. "a failure is saved as unknown after its key was deleted and written again" fails without the fix.

**Open: a mutation commits twice** if the key is deleted and written again, and the cluster is recovered before the owner reconnects.
The owner sends it in the new epoch as one that was never sent. By reading, a restore has the same effect.
Keeping the mutation's session in `enterEpoch` was tried and undone: it still committed twice on a real cluster.
Failing it in `enterEpoch` was not built. That misses an owner that finds its mutations missing only later, and one that had never connected.
"known issue: a mutation is not sent in a new epoch after its key was deleted and written again" is expected to fail.
