# A restored mutation that timed out commits after the new client's own (open)

**Found by** a model developer of the clients, by reading. An independent model tester reproduced it twice, with the TypeScript client and a relay that held one connection's bytes.

**How it shows.** A client sends a restored mutation, which the network delays. It times out as `unknown`. The client's own next mutation commits on a new connection, and the delayed one then commits after it.
If both mutations are the client's own, the delayed one is refused.

**Cause.** The cluster orders mutations only within a session, by `lowest`. A restored mutation keeps its earlier session, and the client waits for it only until its timeout.

The Rust core, which Kotlin's persistence uses, sends the same frames. The [promise of order](../../docs/guide/clients.md#guarantees) excepts a mutation that has ended as `unknown`.

**The failed attempt.** At the timeout, the TypeScript client sent `$acknowledge` in the earlier session with the highest id, and held its own mutations until the reply. That fence makes the cluster refuse
every lower id. On a real node, a relay held the restored mutation, which appends 1, until the client's own had appended 2:

| The cluster | Without the fence | With it |
|---|---|---|
| Has an earlier call of the session, which appended 0 | `[0, 2, 1]` | `[0, 2]` |
| Has never seen the session | `[2, 1]` | `[2, 1]`, and the fence gets `call_expired` |

The second row is the tester's case, and that of every client that started offline. The attempt was undone, because what is missing is not small:

- The leader would have to create a session for `$acknowledge`. It refuses that on purpose, since any caller may send it, even to an application without a public mutation. Nodes of 0.4.0 would still refuse.
- The fence would have to be saved, or the next restart loses it. That changes both stored formats.

A fence with the mutation's own id is unsound: another client that still has the mutation would get the fence's outcome as its success. Waiting without a timeout would break the documented one.

**Tests.** "a restored mutation that has timed out cannot commit after the new client's own" in `persistence-known-issues.test.ts`, and the core's
`a_restored_mutation_that_has_timed_out_cannot_commit_after_the_new_clients_own`, are expected to fail.
