# A stale page said that it was live, behind its own replies or another user's

Independent model testers of live queries and of the gateway under load found three cases.

**Symptoms.**

- A client with six replies of 200 KB in flight on a link of 2 MB/s got no update of its watches for as long as that lasted. They stayed `live`.
- The same client got no room event either, and its pings were answered without `behind`.
- One slow reader held half of the output pool. Another user started a watch of 100 KB, and all of that user's watches stopped, as `live`.

**Cause.** Events and results were written only to a nearly empty outbox, while replies and heartbeats always entered it. `behind` ignored watches,
and a blocked connection copied it from its previous heartbeat. A large result that lacked memory postponed its whole connection, including the
code that sends `behind` frames.

Reading found the same mistake in four more places: pages of history and joins waited for an empty outbox, a room's events starved the watches of
a slow connection, and a revoked connection that awaited a reply sent heartbeats without `behind` after it had lost its rooms and watches.

**Fix.** An outbox remembers where its last events and its last watch frames end. Once they are written, the next ones are queued behind whatever
replies are there, so each kind waits for at most two outboxes. Every heartbeat computes `behind` from the oldest unqueued event and from the time
since the watches were woken. A watch whose update lacks memory gets `behind` by itself, and ends with `unavailable` after 11 s.

**Rejected.** One mark for both kinds: the rest of each partly written run of events would renew it, and starve the watches. Reusing `behind` for
200 ms: it is still a claim without proof. The reuse had bounded the cost of a ping from a stalled listener of thousands of rooms. Such a connection
now counts as owed an event right after its position, which takes constant time and can only err towards `behind`.

**Cost.** Events that wait behind replies are copied into the outbox, up to 1 MiB, and count against the output pool.

**Tests.** In `gateway::output`: `replies_that_fill_a_connection_neither_stop_its_events_and_results_nor_hide_their_age` (12 seeds),
`each_heartbeat_of_a_blocked_connection_reports_the_age_of_its_events_or_results`, `events_that_fill_a_connection_do_not_stop_its_results` and
`a_result_that_lacks_capacity_is_behind_and_ends_in_time_while_the_other_watches_advance`. All fail on the old code. The revoked connection has no test.
