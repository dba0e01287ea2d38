# An idle leader that loses large incoming packets stalls large writes (open)

**Found by** an independent model tester of the core, once, as a stall of 27 s. A model developer repeated it on three real nodes with round trips of 100 ms, by dropping the leader's incoming packets of over 1,400 bytes.

## How it showed

Calls of 4 KB through a follower stalled for 24 s in one run, and for all 35 s of another. With small calls, the leadership moved and the longest stall was 1.5 s.

## Cause

Padded pings would show the fault, but nodes send them only while the log grows. No large call reaches the leader, so it does not. Heartbeats and their answers are small, and arrive.

## Why it is open

No fix was tried. Pings on an idle cluster would find it, but would also let idle clusters move their leadership, which needs its own measurements. A gateway whose calls get no answer could start them instead.
`idle_leader_that_loses_large_incoming_packets_hands_over` is expected to fail.
