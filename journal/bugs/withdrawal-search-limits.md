# The search for a withdrawal ended early in two cases (US2, US3)

**Found by** an independent model tester of the state machine, without any fault. Both are remainders of K12: a382b02 misses these events too.

## A slow rule (US2)

A rule took 200 ms. While it was checked, 200 events, a ban and 200 more events committed. The connection closed, and the listener had 1 of its 201 events and no gap notice, in 3 of 3 rounds.
With a rule of 10 ms it had all. a382b02 keeps the connection.

**Cause.** `find_withdrawal` runs the rule about log2(records) times within the job's limit of 1.5 s. Past that, `run_with_shared_limit` discards the refusal that was already known,
the verdict is `Failed`, and the gateway disconnects.

**Fix.** A job starts a run of a rule only while its shared limit leaves that run a whole limit of its own. An unfinished search returns its two bounds in the verdict `Searching`, and the gateway sends them
with the next check, to any node. That check searches first and judges the present last, so that a rule of 900 ms, of which a job fits one run, still advances. Only ending the search early would have kept
the connection and lost the events. The other checks of a job that is out of time are now postponed, where they used to fail together and be repeated one by one.

**Cost.** The link format changes. The listener's later events wait for the whole search: about 2 s for this rule, and 10 s for one of 900 ms.

**Test.** `room_access::a_slow_rule_refuses_its_listener_after_many_records`, which was expected to fail before. The tester's script now gets 201 of 201 events on one connection.

## Earlier writes in a scanned range (US3)

A rule scanned an index with `limit: 1`. One client sent 1,100 inserts in that range, an event and a ban. The listener got only `left`, in 11 of 12 rounds. With 900 inserts it missed nothing.

**Cause.** `list_replaced_values` counts each entry toward its limit of 1,024 before it tests whether the entry follows the past state, and a segment also holds earlier records.

**Fix.** A binary search finds the end of the range, and earlier entries are skipped by their `seq` without being decoded or counted. A scan passes over at most one segment of them.

**Test.** `past_states::a_past_state_outlasts_many_earlier_writes_in_a_scanned_range`, which was expected to fail before. The tester's script stopped once in its own setup, because it joins on a follower
without the cursor of the write that admits it. A copy in which the listener makes that write passes.

## The simulator's check began too late

Seeds 11794, 12554, 16217 and 29124 of 40,000 failed at 014258e: a guest left a room without an event, and without a gap notice. The gateway was right in all four.
The access was withdrawn, another room's events moved the guest's cursor on while the check ran, and the access returned. `check_guest_completeness` looked for the withdrawal
from that cursor, and so took a later one. It now starts at the join or the room's own last event.
