# One caller's flood got a procedure's other callers refused (K20)

**Found by** the [independent audit](../independent-audit.md) as A12, and reproduced by an independent model tester of recorded histories. Beside one flood, five subjects with six calls
in flight each were refused thousands of times.

**Cause.** A gateway thread spared only callers that together need at most half of the admitted calls, and that send far less than a caller on the same thread. Callers that pipeline
use whatever they are given, and the flood may be on another thread.

**Fix.** A caller with at most 8 waiting calls may wait 1 s. Such callers do not lengthen the queue, so refusing them relieves nothing. Once they together have over 64 waiting calls, they are
the overload, and the earlier rule applies until that backlog ends. Without that bound, an overload by many callers would keep every admitted call waiting for a second.

**Cost.** In an overload, up to 64 calls of a procedure on each gateway thread can wait 1 s in place of 20 ms.

**Tests.** In `curlew-gateway`: `a_flood_refuses_no_pipelined_call_of_other_callers`, which counted 3,703 refusals before. The two tests that went with the old admission control are back,
on the credits: `one_callers_backlog_refuses_no_other_caller_from_its_onset` and `one_callers_backlog_refuses_no_other_callers_pipelined_calls`.

## The wait of 1 s was too short

The tester's script still failed now and then, with 6 of 1,902 light calls refused. A copy that printed each refusal's wait confirmed the cause at a load average of 190: the gateway refused them after 1.00 s,
mostly in the flood's first second. A flood's first calls reach the node before the window opens, and no credit returns until they have run.

A light caller's call may now wait 6 s, which is a second longer than the node holds those calls. Sending it without a credit was rejected: an overload by many callers would then move to the node's queue.
In six runs of that copy, with 16 floods, light calls waited up to 1.3 s and none was refused. The cost is that such a call is refused later if the node is stuck.

`a_flood_refuses_no_call_of_other_callers_on_a_slow_node` was expected to fail, and `a_light_call_outlasts_the_calls_that_a_flood_sent_before_the_window_opened` is new.

The audit only counted these refusals (K32). Its fairness promise now covers the flooded procedure's other callers too.

## Calls that no longer waited still counted

That promise then failed: 15 refusals in two runs of floods alone, each after less than a second. A session's call lends its credit to the earlier ones, whose ids stay in the queue. They counted
as waiting, so a session with six calls in flight passed the limit of eight. Only calls that still wait count now, at the cost of up to nine lookups for a caller whose calls all wait.
The same two seeds then held through 14 floods. `calls_that_were_lent_a_credit_do_not_make_their_caller_heavy` shows it.

The simulator's `session_under_overload` scenarios then failed in their set-up: their session had been refused only because of that miscount. It now also sends bursts of 12 calls. Their checks are unchanged.

## The longer wait applied without a flood (UE4)

An independent model tester of the executor overloaded a slow procedure with 60 equal callers. All counted as light, so refusals took 7 to 9 s, and one call passed its timeout.
The wait of 6 s now applies only while the window has a heavy caller or is overdrawn, and for a second afterwards. `equal_callers_without_a_flood_wait_only_for_the_grace_period` shows it.
Light callers whose flood is on another gateway thread have 1 s again. The node's fair queue answers their calls quickly there, since no flood holds their credits.
