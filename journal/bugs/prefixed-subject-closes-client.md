# No client library connects with a token of `--login-file`

**Found by** an independent model tester of the client libraries.

## How it showed

With the login file of the guide, every client closed at its first `welcome` with `invalid_token`, although HTTP accepted the token. No value
of the option `subject` helped. No test had connected a client library with an outside login.

## Cause

A client kept one subject, and compared the option, each token's `sub`, each `welcome` and the saved state with it. A `welcome` has the login
service's prefix, and the token does not.

## Fix

A client now keeps three values (`subject.ts`, `subject.rs`), and saves them: the option or `sub`, the tokens' `iss`, and the subject of its
`welcome`. Every `welcome` must equal the first. The option may have the prefix or not, because Kotlin programs of 0.4.0 with a fixed token had
to give it, and all others had to leave it out.

Two simpler designs were rejected. With the bare `sub` in `welcome`, a client could change between two services' users with an equal `sub`. A
strict comparison of `iss` would lock every saved state out when an operator renames an issuer and keeps the subjects, which 0.4.0 allowed. So
another `iss` is refused only while the client knows no `welcome` to compare with.

A state of 0.4.0 that has an epoch was welcomed with exactly its subject, so it needs no migration.

## Cost

Both stored formats have two more optional fields, which 0.4.0 ignores. A state that has never connected is refused after its issuer is renamed.

## Tests

`logins.test.ts` of the conformance suite runs the guide's own file, an empty prefix and `--jwt-issuer` through every client, with fixed and
provided tokens and each form of the option. `saved-subject.test.ts` and the core's `subjects.rs` cover the stores.

## An offline mutation ran as another service's user

**Found by** an independent model tester of the fix, with the TypeScript and Kotlin clients. Driver `7` opened the store of staff member `7`, and
saved a mutation while offline. The next client of the staff member committed it as `staff:7`.

A token of another issuer is accepted until a `welcome` decides, and only a refused `welcome` deleted that client's mutations. Now they stay out of
the store until the `welcome`. `saveState` and `awaitSaved` wait meanwhile, and a `close` fails them as `not_executed`. Refusing them at once was
rejected: after an issuer's renaming, a program that exits at its first failure would never get its `welcome`.

So the first client after a renaming saves nothing until it has connected. `saved-subject.test.ts` and `subjects.rs` show the bug.

A mutation that precedes a provider's first token is still saved for the store's user. The client cannot know better then, and deleting it when the
token arrives could lose a mutation whose save was confirmed. The option `subject` with its prefix excludes that.
`persistence-known-issues.test.ts` has the test that is expected to fail. A state of 0.4.0 has no issuer, so the same holds for its first client.

The tester also ran 40 combinations of TypeScript stores between 0.4.0 and this version against nodes of both, Kotlin stores of 0.4.0, and a
refresh with another service's token, without a further find.

## Two more faults before the first `welcome`

**Found by** a second independent model tester of the fix, with the TypeScript client. The Rust core had both too.

- An offline client of driver `7` deleted a saved mutation of staff member `7` at its timeout, and reported it to the driver. Restored mutations
  had their deadlines whoever the token's user was. Now they do not time out while the issuer is unverified. Adopting nothing was rejected,
  because a provider's token can arrive after the adoption.
- `saveState()` resolved for a deferred mutation that `close()` or a timeout had failed, and that was never saved. It waited only until no
  mutation was deferred. Now it rejects after its write, and so does `awaitSaved()`. The test of the first fix had asserted the wrong result.

`saved-subject.test.ts`, `subjects.rs` and `a_save_fails_if_its_deferred_mutation_is_never_saved` show them.

Still open: the Rust core reports a store's saved outcomes, and the Kotlin client lists its restored calls, before a `welcome` has verified the
issuer. Holding them back changes when those calls are listed. `another_services_user_gets_no_saved_outcome` is expected to fail.
