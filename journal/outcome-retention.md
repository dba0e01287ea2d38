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

## A session's outcomes

A session's entry holds its last outcome, so a client with one call in flight costs one update. An outcome that is still
awaited when the next call runs moves to an entry of its own. Those are freed when the client awaits none, and otherwise
once in eight calls. So a session holds at most its calls in flight plus eight, at any rate of calls: 200,000 sessions
counted for 102 MB of the 2 GiB after 10 million calls. A session counts for at least 512 bytes, so that the sizes of
ordinary results do not change its subject's total, which would be a second random update.

Calls without a session are different: a generated id is kept for 70 s and an idempotency key for over 10 minutes. With
outcomes of 300 bytes the table is, by calculation, full at about 100,000 and 11,000 such calls a second, and at half
that from one subject.

## Removal

Removal has a work budget, so an entry can outlast its expiry time. If admission depended on presence,
the executor would have to mirror the applier's removals exactly. Instead each value holds its expiry
time and admission ignores it from then on. Removal then affects only memory.

Moving a session's entry in the expiry index on every call would add two tree writes to each. The
entry is written once, and moved only when it comes due and the session turns out to be alive.

A batch pools the budgets of its records and removes once, at its last record's time. An idle leader
commits a time record at most once a second, or every 10 ms while expired entries remain. Without the
faster rate, a full table that refuses all calls would drain at one budget a second.
