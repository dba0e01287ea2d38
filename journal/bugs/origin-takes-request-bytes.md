# One origin's large requests stopped an action for all origins

**Found by** an independent model tester of access and limits. An origin left 64 MiB of uploads unanswered, and the action sent nothing elsewhere until they timed out.

**Cause.** The slots had a share for each origin, and the bytes in flight had none.

**Fix.** An origin gets three quarters of the bytes that the others leave. A request's size is known only after its claim, so each unbuilt one counts as the largest so far. The first claims precede any size and can pass the share, as they could pass the whole budget before. That excess does not count against other origins.

**Cost.** One origin has 48 MiB in flight instead of 64 MiB, and an action with 1 MiB requests claims at most 48 at once.

**Several origins.** Four origins that hung still used the budget up, with 48, 12, 3 and 1 MiB. Now each origin's share is at least 1 MiB, until the action has 128 MiB in flight. Some bound must remain, because a request stays in memory until its
response. That takes 68 origins with requests of 1 MiB, whereas 8 origins already fill the default `concurrency`. An action can so hold 64 MiB more. An origin with the least share has its requests built one at a time.

**Tests.** `an_origin_that_holds_large_requests_leaves_bytes_to_another` and `several_origins_that_hold_large_requests_leave_bytes_to_another`.
