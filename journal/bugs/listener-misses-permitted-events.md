# A listener whose access was withdrawn missed its last permitted events (K12)

**Found** as a caveat in application.md. An independent model tester of recorded histories showed it on the running system: a write to the row that the rule reads,
two events and a ban, sent together, gave the listener `left` without those events.

**Cause.** The first write made a check pending, and held the listener there. The check ran on the newest version, which refused, and could not tell which record had
withdrawn access. A deploy, a join and a switch of nodes start the same hold.

**Fix.** A check names its hold. After a refusal, the node bisects the records since then for the last state that allows the listener, and the listener gets the events through the next record.
Any state that allows is a sound answer, by the rule in withdrawn-access.md. With several withdrawals, the bisection ends at or after the first, so it loses no permitted event.
A state is judged at the time of the next record, since its own may be hours old.

A node publishes one version for many records, so those states come from an undo log (`curlew-state/src/store/undo_log.rs`). The applier keeps the values that it replaces, and a past state
is the version with those values on top. The log also keeps the previous application, for a hold from before a deploy.

| Option | Why not |
|---|---|
| Deliver everything up to the refusing version | It turns a loss into a leak. |
| A gap notice ahead of `left` | It tells a refused listener that events exist, and makes clients reload a query that is refused. |
| Publish and retain a version for each record that writes a watched key | It splits batches, and the pinned pages count towards the cap at which the applier stops. |
| Keep values only for watched trees | After a join or a switch, the node does not watch the tree yet. |

The first draft kept the trees that a deploy drops in a `TreeSet`. Its 64 bits made a dropped table hide the tasks' tree, and a test caught that.

**What the fix broke (UG2).** An independent model tester of the gateway withdrew 50,000 memberships while other rows of the same table got 5,000 writes a second. After 60 s, only 28,704 were told,
against all in 3 s before. Each past state restored every write to that table since the hold, so late checks cost more and made the next ones later. The log is now in segments of 64 KiB. The first reader
of a segment sorts its keys, and a read of a row is one binary search in each. A scan restores only its range, and gives up past 1,024 logged writes in it.
Test: `reading_a_past_row_takes_no_time_for_the_writes_to_other_rows`.

**Cost.** Up to 8 MiB and one old bundle on each node. An application with an access function on a room copies each replaced row, task and index key as it applies it.
A refusal runs the rule once more, or up to about 17 times if the hold is not the withdrawal. The link format changes. None of this was benchmarked.

**What remained** were a token refresh, a reconnect (UG4) and states that the node lacks. See [last-events-lost-silently.md](last-events-lost-silently.md).

**Tests.** The simulator's `a_withdrawal_during_a_pending_check_loses_no_earlier_event`, which was expected to fail before. `a_late_check_allows_the_events_through_the_record_that_withdrew_access`
covers a row, an index range, a task and a deploy, and `past_states` compares each past state with the one that its record left.
