# Access is refused at a time that is later than the state

**Found by** an independent model tester of the core.

Both rules were `shift.endMs > ctx.now`, and the shift was extended before its end. Each refusal combined the state before the extension with a time after the old end,
which never existed together.

## A slow mutation

**How it showed.** A mutation of 0.5 s got a final `access_denied` without any fault.

**Cause.** A worker's run gets a time after its expected end. Its result was validated, but a refusal has no record, and was returned as it was. That was a regression from
giving runs a future time.

**Fix.** A final refusal that read the time keeps its reads. It already waited for its time, and is now a conflict if a record has written to them. Its next run can reserve them,
so that a slow denial does not fall to the executor's thread. Running it again at the present time was rejected: the worker's version lacks the overlay's records, so the same gap would remain, only shorter.

**Cost.** Another run of an access function whose rows changed.

**Test.** `a_slow_denial_that_read_the_time_runs_again_only_if_its_rows_have_changed`. The finder's script passed the 1 s call limit in its set-up on a
loaded machine, so it ran with a quarter of its loop and the same check: 4 of 5 calls were denied before the fix, and none after it.

## A room's rule on a node that is behind

**How it showed.** A follower was cut off for 0.8 s around the old end. Its listeners got `left` with `access_denied`, and no further event.

**Cause.** A check ran on the node's applied version at the present cluster time, and its refusal was final. A resume, a refresh and a join with a cursor did the same.

**Fix.** If a rule refuses, has read the time, and that time is after its version's, the worker returns the request to the router. It runs again after a read barrier, at
the *same* time. A new time would be later than the barrier, and need another. If the barrier fails, a check is postponed and an authorization gets `unavailable`.

**Cost.** Such a refusal takes a barrier and a second run, also of the other rules in its request, and waits while there is no leader.

**Not changed.** A query with a cursor, including its access function, still reads a version that may be old at the present time. It ends no membership.

**Test.** `a_room_refusal_that_read_the_time_is_decided_after_a_barrier`

## Still open: both fixes delay others (XF4, XF5)

An independent model tester of these fixes found that listeners wait for the barrier of another's refusal in the same request: up to 232 ms against 21 ms.
A denied caller's slow access function reserves its reads, and delayed their writers by up to 595 ms. Both stay open, with tests that are expected to fail: see [the room](access-checks-delay-other-callers.md) and [the mutation](slow-denial-reserves-its-reads.md). The fixes stay, because the old bugs were wrong answers.
