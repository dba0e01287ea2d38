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

## What remained

A client that gets no token at all saves its mutations as the owner's. Refusing would stop every offline start whose provider needs the network,
which release 0.4.0 serves, and nothing else can tell the users apart. Taking those mutations out of the store when a token of another issuer
arrives was rejected: after an issuer's renaming, that would lose a save that was confirmed.

Kotlin's `restoredMutations` is a list that exists when the constructor returns, so it shows the names and arguments before any proof, as
TypeScript's `store.appState` shows the state. Both need a store that two users share, against the guide.

An independent model tester of the fix ran 700 random histories of seven TypeScript clients on one store, of this release and of 0.4.0, online and
offline, with fixed tokens and slow, failing or hanging providers. Once a node had accepted the owner, no mutation of the owner was lost, repeated or
reordered. It found one more case: a store of 0.4.0 has no issuer, so the first token with an equal `sub` counts as the proof, even another login
service's. That user's mutation then runs as the owner.

## Cost and tests

Without the option `subject`, a mutation is saved only after the provider's first call has ended, which takes at most 10 s. No format changed.

`saved-subject.test.ts`, the core's `subjects.rs` and `a_save_fails_if_its_deferred_mutation_is_never_saved` show it. The conformance drivers have
no store.

## A store without an issuer

Distrusting such a store had been rejected, because no upgraded client could then save until it was online. But saving needs no trust if the mutation
says whose it is. Now the first token does not become the store's issuer. The client saves each mutation with that token's `iss`, also those that
preceded the token. A client that a node has accepted fails, unsent, each restored mutation that has another issuer than its own. TypeScript and the
Rust core both do this.

That failure is reported with the call's arguments, although they may be the other user's. Dropping the call silently would hide the loss if the
owner's issuer was renamed in between.

**Cost.** Both formats have one more optional field, which 0.4.0 ignores. After the upgrade, restored mutations do not time out until the first
`welcome`. A state of 0.4.0 that was never connected records only a `sub`, so two services' users leave the same bytes, and the first issuer owns it.

The tests are "another service's user does not own a store that has no issuer" and its two neighbours in `saved-subject.test.ts`, and the last two of
`subjects.rs`. They failed before the fix.

An independent model tester of the fix found its price. The owner saved a mutation offline with the cluster's own token, and next had a login service's
token for the same subject. The mutation failed unsent, whereas 0.4.0 and a new store commit it. A token without an `iss` can only be the cluster's,
whose subjects have no prefix, so it now proves the owner at once. "a store that has no issuer keeps the mutation of the cluster's own token for a login
service's" shows it.

The loss remains if the mutation was saved with a login service's token, and the issuer changes before a node has accepted any client of this release.
The store then has the same bytes as after another service's user, and only the cluster knows an issuer's prefix. Running the call as the wrong user is
worse than a reported failure. "known issue: a store that has no issuer keeps its owner's mutation if the issuer is renamed" is expected to fail.

## Kotlin's list of restored calls

With a fixed token of another issuer, `restoredMutations` is now empty. After an issuer's renaming, the outcomes stay saved, and the next client lists
them. `an_unverified_client_lists_no_restored_call` shows it.

With a provider, the list stays open. Take two runs on one store with the option `ann`, in which the provider later returns a staff token or a
driver's token. The constructor has the same inputs in both, and release 0.4.0 documents the list as complete when it returns. An empty list would
hide the owner's outcomes from every client. A provider cannot be awaited there, since it may need the network.
`a_client_whose_provider_gives_another_issuer_lists_no_restored_call` is expected to fail.

## Why a client without a token stays open

In one run, the owner starts offline, its provider fails, it saves a mutation and exits. In the other, a second user does the same on that store. The
library gets the same key, the same options and the same error, so it writes the same bytes, and the cluster has seen neither. The owner's next client
must send the mutation in the first run, since its save was confirmed. So it sends it in the second. Only the option `subject`, or a key for each user,
makes the runs differ. Requiring the option would fail the offline starts that 0.4.0 serves.

An attempt in the TypeScript client deferred every save until the proof, also without a token. The expected failure then no longer held, but all three cases of "a mutation
that precedes the first token is saved once …" failed: the owner's offline mutation was not saved after its provider had failed or timed out, or at `close()`. It was undone.
