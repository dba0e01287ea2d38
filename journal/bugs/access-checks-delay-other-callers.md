# One user's access checks stopped other users' events

**Found by** an independent model tester of the gateways. Its scripts were lost, so both cases were reproduced on one node (`--memory-limit=256MiB --query-threads=2`)
with a standalone gateway of one thread. Another user listened to 80 events, ten a second. Each figure is from one run on a busy machine, and the fixed build was a debug build.

| The heavy user | Events that the other user got | After the fix |
|---|---|---|
| 4,096 memberships with a slow rule, each with an event waiting | 1 | 80, within 0.1 s |
| 245,760 with a fast rule, which is past the limit on watches, each with an event waiting | 0, and 80 on a382b02 | 80, within 1.4 s |
| The same without events | 80 | 80 |
| 40,960 with events, which is within the limit | 80 | 80 |

## Cause

A gateway thread had one queue of urgent checks, in arrival order, and one caller could fill all 16 of its requests. The node's fair queue could not help: it charges a request to the caller of its first check.

The [limit on watches](credential-exhausts-memory.md) made that backlog permanent. An unwatched membership with an event waiting is checked again as soon as it has a verdict.
Each verdict also cost the gateway a pass over the listener's 2,048 unread rooms, so the heavy user's own events had not arrived after 30 s.

## Fix

- Each caller has its own queue (`core/check_queue.rs`). The caller with the fewest unanswered requests goes next, and one caller gets at most 12 of the 16.
- Callers share a request only if they have none unanswered, and all of their checks fit. Without sharing, a deploy would cost a request for each listener.
- A check that the node postponed shares no further request with other callers. Otherwise 31 slow checks ahead of it would delay it 31 times.
- A listener remembers the membership that holds its stream, so a verdict on another one costs no pass.

The limit on watches stays, since one user could exhaust a node's memory without it.

**Cost.** A hold is larger by its caller's name, and each caller with a queued check has a B-tree. After a node postpones all requests, up to 512 checks go in requests of one caller each.
Background checks wait while a backlog of urgent ones lasts, as before.
While other callers fill all 16 requests, a subject with many memberships gets 32 checks for each round trip. An independent model tester ran 1,500 users and 1,000 connections of one subject, with a round trip of 40 ms
and a rule whose row was written ten times a second. That subject's median delay rose from 94 to 164 ms to 604 to 1,150 ms in three runs, and the users' fell, as from 103 to 74 ms.

**Tests.** `security::slow_access::an_event_waits_for_no_backlog_of_another_callers_slow_checks` fails without the fix. `grants::tests` covers unwatched memberships, postponement and full requests.

## What remains

A shared request is answered as a whole. So a check can wait once for the others in it: for their run time of up to 1.5 s, their wait on the node of up to 2 s, and the
[barrier and second run](refusals-at-a-time-after-their-state.md) of a refusal that read the time. Sending such refusals again alone would cost a request and a barrier for each listener
when many leases end together. A fix needs partial answers in the link protocol, and was not built. `a_check_needs_no_barrier_for_another_callers_refusal_that_read_the_time` was expected to fail.
It was [fixed later](../table-of-calls.md#the-delays), without partial answers.

## A lead that is no bug

At a resume, a rule that passes its own time limit gets a final `left` with `time_limit_exceeded`, after a gap notice. A pause of the node does not cause that, since the limit counts only the time for which the process runs.
Failing the resume instead would make the client repeat it without end, and stop its other rooms. `a_resume_leaves_only_the_room_whose_rule_passes_its_time_limit` now tests this.
