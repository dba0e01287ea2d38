# A mutation with `retry: false` commits after a later one that another client adopted

**Found by** an independent model tester of the client libraries.

An offline TypeScript client queued "driving" with `retry: false`, and then "off duty". Another process adopted its slot and committed "off duty".
The first client then committed "driving".

A client that loses its slot moves its unsent mutations to a new session, in which the cluster no longer orders them against the adopted ones. Now
an unsaved mutation that precedes a lost one fails with `call_skipped`, as it would have in the old session. It does so even if the slot was deleted
and not adopted, because the client cannot tell. The Rust core has no adoption.

The last test of `unit/persistence.test.ts` shows it. Its expected-to-fail form did not wait until the client had noticed the adoption, so its
scripted node committed a call of the old session that a cluster skips.
