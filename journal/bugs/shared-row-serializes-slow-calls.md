# A rare write to a shared row made independent slow calls serial (UD2)

**Found** by an independent model tester of deploys and tasks. It is a regression of the second fix of [K22](slow-calls-delay-others.md).

**How it showed.** Six callers repeated a mutation of 50 ms that reads one price row. With a write to that row every 0.3 s, they committed 45% to 60% as many calls as without.

**Cause.** A call reserved its reads after its first conflict. One write conflicted with every running call, and there is only one reservation at a time.

**Fix.** A call reserves after its second conflict, so second runs are parallel again. Once a call has conflicted twice, the next 32 calls of its procedure that conflict reserve at once.
Reserving only after two conflicts was rejected, because calls that conflict with each other then always take three runs, and some were refused.

**Cost.** A contended procedure spends a few third runs to renew that count. After a chance second conflict, 32 second runs are serial. No tester has reviewed this fix.

**Measured** side by side on a loaded machine, one run each, a debug build against release builds of the code before. The tester's case kept 86% of its commits, against 53%. Of two other runs, one kept all, and one 58% during a load spike.
With six callers that conflict with each other, 12 of 44 calls failed, against 7 of 50 and 7 of 56.

**Tests.** In `curlew-replica`, `one_conflict_of_a_slow_call_delays_no_writer` and `a_procedure_that_has_conflicted_twice_reserves_after_its_first_conflict`.
