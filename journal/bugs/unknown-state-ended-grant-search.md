# One unknown state ended the search for a grant

**Found by** an independent model tester of the core. A deploy dropped a field of the table that a room's rule read. A new member resumed from before that deploy, and got the events
from between the deploy and its grant, although the node knew that those states refused it.

**Cause.** The [search](resume-precedes-grant.md) took an unknown state for an allowing one, and so ended at the cursor. A changed index, a scan over many later writes and a timeout
of the previous rule had the same effect.

**The fix.** The bisection continues after an unknown state. After a timeout it continues at the deploy, since each further run of that rule could cost 150 ms. Events are hidden only
if some state refuses the caller, so a member that was only away loses nothing.

**Cost.** A resume from an unknown state runs each room's rule once for each step of the bisection, for at most 150 ms. Speed was not measured.

**Test.** `a_resume_from_an_unknown_state_gets_no_event_from_before_a_later_grant`.
