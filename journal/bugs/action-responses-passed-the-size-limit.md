# Responses of actions took the data past its size limit

An independent model review of the design found it. With a limit of 16 MiB, 400 queued downloads left 191 MiB of data. With 3,000 downloads of 1 MB, two of three nodes of 1 GiB aborted.

## Cause

A response cannot be refused, because its request has had its effect. When the handler's record got `storage_full`, the leader stored the response instead, which the limit exempts. The handler then ran as a task
and replaced the response by a row of the same size. Nothing stopped the next request. The exemption assumed an earlier admission, but queueing admits only the few bytes of the queue's entry.

The same mistake let a throwing handler keep its response, let every retried attempt store its error, and wrote the windows of rate limits after the check.

## Fix

| Growth | Now |
|---|---|
| Responses | The leader claims an attempt only if responses of the greatest size to all attempts in flight would fit the limit plus a sixteenth (`ResponseBudget`). That is a function of the state, so a new leader gains nothing. One action takes at most three quarters of what the others leave, and so does one origin within its action. |
| The error of a retried attempt | It is omitted at the limit, as a task's is. |
| Windows of rate limits | They share that reserve. Past it, a subject without a window gets `storage_full`, because running its call uncounted would lift the rate limit. |

Two designs were rejected.

- **Claim nothing while the data is past the limit.** Claims themselves add a few bytes, so a queue that fills the data could stop for good although each finished action frees space. It also admits all responses in
  flight, which is 2 GiB at the default concurrency.
- **Stop only the actions that have had to store a response.** The leader would have to remember them, so each election would admit more, also in a loop of aborts.

## Cost

Small or nearly full clusters have fewer requests in flight, even if the responses are small. With nodes of 1 GiB and no data, one action has at most 98, and 73 to one origin, against 2,048 and 256. At the limit these are 5 and 3.
256 to one origin need 470 MiB that are free or in the reserve, and 2,048 need 2.75 GiB. Once responses have used the reserve up, even an action that would delete data waits.

The reservation binds only claims. Mutations that fill the data while requests are in flight can still add what was free when those started, so the worst case is about twice the limit.

## Tests

`responses_stay_within_the_reserve_of_the_size_limit_and_requests_resume_with_capacity` and `windows_of_rate_limits_stay_within_the_reserve_and_no_call_runs_uncounted`.

## What the first fix broke

An independent model tester of the fix found two regressions against 0.4.0, on real nodes.

| It showed as | Cause | Fix |
|---|---|---|
| With 20 MB of queued actions and a limit that was lowered to 8 MiB, none of 400 requests was sent, and inserts stayed refused for good. | Any data used the reserve up, even the queue that the actions would have removed. Revocations and rate windows could too. | A leader keeps a credit of four responses, which only the responses that it stores reduce. A new leader gets it only if the data is past the whole reserve, which responses stop short of. |
| On a node of 1 GiB, two origins that hung held 75 and 24 slots, and a third got none. At a small limit, one held all three. | An origin's share ignored the other origins, and rounded up. | An origin gets three quarters of what the others leave, rounded down. |

The cost: while other data is past the reserve, each election admits up to 4 MiB of responses. Five origins that hang still take all slots on nodes of 1 GiB, and two do at a small limit, against eight in 0.4.0.

Tests, which fail on the first fix: `a_queue_that_is_past_a_lowered_limit_and_its_reserve_drains` and `origins_that_hang_leave_reserved_responses_to_another`. `data_past_the_reserve_leaves_a_credit_that_stored_responses_use_up` checks the bound.

## What that left

| It showed as | Cause | Fix |
|---|---|---|
| A new leader started no action if rows ended in the reserve's last MiB. | It could not tell rows from responses, and a credit would have let each election pass the bound. | At cluster version 2, the state counts the responses that were stored past the limit, until a claim finds the data within it. In that last MiB, a new leader's credit is what they leave of 4 MiB. |
| As in 0.4.0, no due occurrence or retry was queued past the limit, even if it would free data. | Queueing adds a few bytes. | Those bytes pass the limit, once for each stored task. A recurring action still waits, because each of its claims adds a copy. |

Tests: `a_new_leader_starts_actions_if_other_data_ends_in_the_last_response_of_the_reserve`, `a_new_leader_gets_no_credit_that_stored_responses_have_used` and `a_due_action_starts_while_the_data_is_past_its_limit`.

## A new leader's first version

**Found by** the test `responses_stay_within_the_reserve_of_the_size_limit_and_requests_resume_with_capacity`, which failed once in the full suite, and in 2 of 300 runs with 60 at once. The data ended up to 0.9 MB past the reserve.

**Cause.** A restarted leader started its actions on a version that lacked the last records of its log. That version had more free capacity, which became the term's credit and was never taken back.

**A wrong guess.** Replies were thought to precede their records' versions. Two changes for that left 6 of 900 and 8 of 1,200 runs failing, and were dropped. A trace of the budget showed the cause.

**Fix.** A leader claims attempts only once it has applied its log.

**A regression on the way.** The first fix delayed the whole leadership of actions. An independent model tester of it lost responses in 10 of 10 handovers with syncs of 1 s, because the successor did not renew the former leader's lease in time. Now only new claims wait.

**Test.** `a_new_leader_starts_its_actions_only_once_it_has_applied_the_earlier_records`.
