# A client acts on a store before it has proved to be its owner

**Found by** two independent model testers of the clients. After three fixes of single cases, five remained:

- A TypeScript client without a token timed out another user's saved mutation, and reported its arguments.
- A mutation that preceded the provider's first token was saved at once, and later ran as the store's earlier user.
- The Rust core reported and deleted the saved outcomes of another login service's user.
- The Rust core failed a saved mutation, unsent, at the `welcome` that verified a renamed issuer, because its old deadline had passed.
- Kotlin's `awaitSaved()` succeeded after a `close()` that had dropped an unsaved mutation. The save compared a count of such failures with its
  value at the request, which the `close()` had already raised. A test asserted that result.

The clients had two flags, "confirmed" and "another issuer". Only a token could set the second, and each effect tested one or neither. So a
client was trusted until it was disproved.

Now one flag starts set if the saved state has an owner, and only a proof clears it: an option that equals the cluster's subject, a first token of
the saved issuer, or a `welcome`. Until then nothing that earlier clients saved times out, is reported or is deleted, and new mutations are not
saved. The proof restarts the timeouts. A `close()` that drops a mutation sets Kotlin's `storeError`, which fails every later `awaitSaved()`.

## What remains

A client that gets no token at all saves its mutations as the owner's. Refusing would stop every offline start whose provider needs the network,
which release 0.4.0 serves, and nothing else can tell the users apart. Taking those mutations out of the store when a token of another issuer
arrives was rejected: after an issuer's renaming, that would lose a save that was confirmed.

Kotlin's `restoredMutations` is a list that exists when the constructor returns, so it shows the names and arguments before any proof, as
TypeScript's `store.appState` shows the state. Both need a store that two users share, against the guide.

An independent model tester of the fix ran 700 random histories of seven TypeScript clients on one store, of this release and of 0.4.0, online and
offline, with fixed tokens and slow, failing or hanging providers. Once a node had accepted the owner, no mutation of the owner was lost, repeated or
reordered. It found one more case: a store of 0.4.0 has no issuer, so the first token with an equal `sub` counts as the proof, even another login
service's. That user's mutation then runs as the owner. It stays open, because distrusting such a store would keep every upgraded client from saving
until it is online. "another service's user does not own a store that has no issuer" is expected to fail.

## Cost and tests

Without the option `subject`, a mutation is saved only after the provider's first call has ended, which takes at most 10 s. No format changed.

`saved-subject.test.ts`, the core's `subjects.rs` and `a_save_fails_if_its_deferred_mutation_is_never_saved` show it. The conformance drivers have
no store.
