# Visitors without a token shared one random UUID

**Found by** an independent model tester of live queries.

**How it showed.** Two WebSocket clients and an event stream watched a public query that returned `crypto.randomUUID()`, and all got the same pairing code. So did two clients with one token.

**Cause.** One flag stood for reading the caller and for reading a random number, and both made the evaluation private to an identity. All visitors of one address group have the same identity.

**Fix.** A random number has its own flag, in both engines, and makes the evaluation that of one watch. The scopes are ordered, so the existing split now narrows any evaluation to the scope that its run needs,
also a private one that draws a number only in a later run.

**Cost.** Such a query runs, and counts against the caller's budget, once for each watch.

**Tests.** `watches_of_one_identity_get_their_own_random_numbers` and `a_handler_that_reads_a_random_number_only_on_a_later_run_is_split_for_each_watch`.

An independent model tester of the fix found nothing. Thirty clients started and ended watches of a query that switched between reading nothing, its caller and a random number, on both engines and a gateway.
Of 17,953 results, none had another watch's number, another caller's name or an older version, and every watch ended on the last version.
