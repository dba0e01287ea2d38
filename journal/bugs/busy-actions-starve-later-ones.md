# Busy actions kept every request from the later ones

**Found by** a model tester of [the budget for responses](action-responses-passed-the-size-limit.md), as a lead. An independent model tester reproduced it. The budget had caused it.

**How it showed.** Six actions had 300 due occurrences each, at a full size limit of 8 MiB. In about 23 s, four of them sent about 110 requests each, and two sent none.

**Cause.** That limit leaves four responses. The leader offered each free one to the actions in the order of their ids, so an action with a backlog took its own back at once.

**Fix.** The offer starts after the last action that took one. That costs nothing.

Offering it to the action with the fewest attempts was rejected: the one that has just finished has none either.

**Test.** `busy_actions_take_turns_if_the_size_limit_has_fewer_responses_than_actions`.
