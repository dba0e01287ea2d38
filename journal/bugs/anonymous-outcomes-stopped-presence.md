# Callers without a token stopped every change of presence

An independent model review of the design found it. After 31,000 public calls with idempotency keys on nodes of 512 MiB, a driver with a valid token got no `onOnline`.

## Cause and fix

The leader's own calls have no subject, so they counted against the share of the stored outcomes that callers without a token hold. Only names that start with `$` were exempt, which left out `NAME.onOnline`,
`NAME.onOffline` and an action's `NAME.handler`. Every call of the leader is now exempt. It is recognized by its identity: every token has a subject, so it is the only admin without one.

## Cost and test

None. The leader has a bounded number of calls in flight, and a refused handler already stored an outcome through its fallback.

`callers_without_a_token_stop_no_callback_of_the_leader`.
