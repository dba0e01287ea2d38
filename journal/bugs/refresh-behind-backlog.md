# A token refresh held every call behind a slow listener's backlog (TG4)

**Found by** an independent model tester of the gateway, in the fix of G4 and G11.

**How it showed.** A listener with a backlog sent `join`, `authenticate` and `mutate`. Nothing committed, and the connection closed when the old token expired.

**Cause.** The check of the new token was queued behind the join, which waits until the listener has read up to its version, and later frames waited for the check.

**Fix.** The check for a revocation is a request of its own, and the token takes effect when it is answered. The rooms are then checked ahead of
every waiting join, with the stream held where it was when the token arrived. So a room does not outlive the token that allowed it (G4), and no unchecked token applies (G11).

**What failed on the way.** The first version held the stream only from the first answer on, and an existing test saw an event of a refused room. It also closed a connection with a revoked new token
ahead of the answers to its earlier calls.

**Cost.** A refresh takes two read barriers, and calls wait for the first. A join that has not started by then is authorized with the new token, and `authenticated` can follow the replies to later calls.

**Tests.** `tokens::refresh_and_later_calls_do_not_wait_for_the_backlog_ahead_of_a_join` and `tokens::waiting_joins_deliver_no_event_that_follows_a_refresh_which_refuses_its_room`.
