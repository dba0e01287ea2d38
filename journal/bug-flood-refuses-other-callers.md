# One caller's flood got a procedure's other callers refused (K20)

**Found by** the [independent audit](independent-audit.md) as A12, and reproduced by an independent model tester of recorded histories. Beside one flood, five subjects with six calls
in flight each were refused thousands of times.

**Cause.** A gateway thread spared only callers that together need at most half of the admitted calls, and that send far less than a caller on the same thread. Callers that pipeline
use whatever they are given, and the flood may be on another thread.

**Fix.** A caller with at most 8 waiting calls may wait 1 s. Such callers do not lengthen the queue, so refusing them relieves nothing. Once they together have over 64 waiting calls, they are
the overload, and the earlier rule applies until that backlog ends. Without that bound, an overload by many callers would keep every admitted call waiting for a second.

**Cost.** In an overload, up to 64 calls of a procedure on each gateway thread can wait 1 s in place of 20 ms.

**Tests.** In `curlew-gateway`: `a_flood_refuses_no_pipelined_call_of_other_callers`, which counted 3,703 refusals before. The two tests that went with the old admission control are back,
on the credits: `one_callers_backlog_refuses_no_other_caller_from_its_onset` and `one_callers_backlog_refuses_no_other_callers_pipelined_calls`.

**Open.** The tester's script passed in one full run and failed in the next, on a loaded machine: 6 of 1,902 calls of the light callers were refused. The likely cause, not confirmed
in that run, is the wait of 1 s. `a_flood_refuses_no_call_of_other_callers_on_a_slow_node` shows that cause, and is expected to fail.
