# The search for a withdrawal ends early in two cases (US2 and US3, open)

**Found by** an independent model tester of the state machine, without any fault. Both are remainders of K12: a382b02 misses these events too.
No fix was tried, for lack of time.

## A slow rule (US2)

A rule took 200 ms. While it was checked, 200 events, a ban and 200 more events committed. The connection closed, and the listener had 1 of its 201 events and no gap notice, in 3 of 3 rounds.
With a rule of 10 ms it had all. a382b02 keeps the connection.

**Cause.** `find_withdrawal` runs the rule about log2(records) times within the job's limit of 1.5 s. Past that, `run_with_shared_limit` discards the refusal that was already known,
the verdict is `Failed`, and the gateway disconnects. Ending the bisection before the limit would keep the connection. All events need a search that continues in a later job.

**Test.** `room_access::a_slow_rule_refuses_its_listener_after_many_records` is expected to fail.

## Earlier writes in a scanned range (US3)

A rule scanned an index with `limit: 1`. One client sent 1,100 inserts in that range, an event and a ban. The listener got only `left`, in 11 of 12 rounds. With 900 inserts it missed nothing.

**Cause.** `list_replaced_values` counts each entry toward its limit of 1,024 before it tests whether the entry follows the past state, and a segment also holds earlier records.
Those entries could have a separate, larger limit.

**Test.** `past_states::a_past_state_outlasts_many_earlier_writes_in_a_scanned_range` is expected to fail.
