# A stalled listener with many refused rooms blocked its gateway thread (G9)

An independent model tester of the event path found it.

**Symptom.** A banned listener in 4,000 rooms read nothing and sent empty `leave` frames. Other listeners' events were 2.5 s late.

**Cause.** Each frame cloned all pending refusals, and searched the unread rooms for their holds. A `ping` did the second too.

**Fix.** A frame starts operations only if none is running, and ends no membership: only a verdict, the frontier or a write can. A blocked socket's
stream is continued by the flush that unblocks it, and its heartbeats reuse the lag of the one that is queued.

**What failed.** Answering only one ping of a blocked socket, and then answering without a cursor, each broke the test of the output pool, which fills it with heartbeats.
The test was right that every ping gets its answer.

**Cost.** None. **Test.** `operations::frames_of_a_stalled_listener_cost_nothing_for_its_refused_rooms`.
