# How long outcomes are kept

## Problem

A call must commit at most once, so its outcome has to outlive every duplicate that the leader could
still admit. The table is replicated state, so it may expire only by record time, and at 100,000
calls a second its upkeep is on the critical path. The options below were compared by reasoning.

## Lifetimes

A call is admitted while its stamp is within a maximum age of cluster time, in either direction.

- The first idea was to keep a session until its newest stamp plus the retention. That is too short.
  The low mark must also refuse calls that the leader never saw, and their stamps are unknown: a
  client's estimate of cluster time can step back. A stamp that is admissible now is at most one
  retention ahead and stays admissible for one more, so a session is kept for twice the retention
  after its last record. It costs a small entry and one outcome for each idle session.
- A generated id gets a new stamp when a gateway resends it through another node, so its outcome is
  kept for twice the forwarding age plus the call timeout.
- An idempotency key's outcome is kept for the documented window plus the forwarding age and the call
  timeout, so that a retry sent at the end of the window still finds it.

## Removal

Removal has a work budget, so an entry can outlast its expiry time. If admission depended on presence,
the executor would have to mirror the applier's removals exactly. Instead each value holds its expiry
time and admission ignores it from then on. Removal then affects only memory.

Moving a session's entry in the expiry index on every call would add two tree writes to each. The
entry is written once, and moved only when it comes due and the session turns out to be alive.

A batch pools the budgets of its records and removes once, at its last record's time. An idle leader
commits a time record at most once a second, or every 10 ms while expired entries remain. Without the
faster rate, a full table that refuses all calls would drain at one budget a second.
