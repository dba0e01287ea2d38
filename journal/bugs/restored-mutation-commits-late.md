# A restored mutation that timed out commits after the new client's own (open)

**Found by** a model developer of the clients, by reading. An independent model tester reproduced it twice, with the TypeScript client and a relay that held one connection's bytes.

**How it shows.** A client sends a restored mutation, which the network delays. It times out as `unknown`. The client's own next mutation commits on a new connection, and the delayed one then commits after it.
If both mutations are the client's own, the delayed one is refused.

**Cause.** The cluster orders mutations only within a session, by `lowest`. A restored mutation keeps its earlier session, and the client waits for it only until its timeout.

**No fix was built.** The client would have to close the earlier session first. `$acknowledge` could do that, but gets `call_expired` if the cluster has never seen the session, as here. So it needs a change in the
protocol. Waiting without a timeout would break the documented one. The shared core, which Kotlin's persistence uses, was not tried.

**Test.** "a restored mutation that has timed out cannot commit after the new client's own" in `persistence-known-issues.test.ts` is expected to fail.
