# A change of leader lost responses, left requests unsent, and sent one after its handler

**Found by** an independent model tester who followed leads in the code, and one who checked recorded requests against the promises. The lost response was a known issue of 0.4.0.

## How it showed

- After `curlew leader transfer`, the handler got status 0 although the origin had answered 200. With further attempts, the origin got the request twice.
- Six SIGTERMs of the leader left 40 to 49 of 600 requests with one attempt unsent for good. So did a claim that took over 60 s to commit, without any change of leader.
- A leader lost its network while it connected to an origin. Its request arrived 5.7 s after the handler, and after the request that the handler had scheduled.

## Cause

The integrations machine forgot every attempt at the end of its term, and every claim whose call failed. It told the HTTP client nothing. The next leader ended each unknown claim as unanswered at once.

## Fix

| Part | Now |
|---|---|
| A claim whose call fails | It is continued if it has committed, and otherwise repeated with the same id. |
| Attempts at the end of a term | The node holds them, lists them to the new leader five times a second, and forwards each outcome until that has committed. They count against the new leader's limits on concurrency. |
| An attempt whose request was not started | Its outcome is `Abandoned`, which makes the occurrence due again at the same attempt. |
| Late requests | A node writes only under a lease of 2 s, which leading or the leader's answers renew. The client checks it before each step of an attempt without a connection. A former leader whose lease has expired drops its whole client. A socket with an unanswered request has no linger time, so the kernel discards unsent bytes when it closes. The new leader waits 3 s: the lease, plus the time in which a deposed leader may still believe in its majority. |
| SIGTERM | The node claims nothing more, hands over, and exits once its outcomes have committed. A leader that cannot forward, as a sole voter, first keeps serving until then. |

Rejected:

- **Draining before every handover.** One origin that hangs would stop all actions and delay the handover, and a supervisor's SIGKILL could then come first. It also does nothing for a handover to a faster node.
- **Letting the new leader send an unsent claim.** A repeated report could reach a third leader after the second had sent it, and hide that uncertainty. Ending the claim by a commit is idempotent.
- **Cancelling whenever the lease expires.** A leader that stalls and keeps its term would lose responses that 0.4.0 kept.

The first version lost the responses of a leader that `member remove` had removed, because a removed node knows no leader. It now keeps the last one that it knew.

## Cost

- After a crash, attempts in flight are retried 3 s later.
- A stopping leader can take up to 35 s to exit, and a sole voter starts no action for up to 20 s before it stops.
- Origins see a reset after the close of an HTTP/2 connection, or of one with an unanswered request.
- The peer message `Handover` needs cluster version 2. Until an upgrade is finalized, only SIGTERM keeps responses.

A crash still loses the response: only the crashed node had it, and `isUncertain` says so. A process that is paused between the check of its lease and the write can still send late. No sender can exclude that.

## Tests

`end_to_end::integrations::handovers`, `an_attempt_whose_claim_commits_without_a_reply_is_sent`, `a_claim_that_fails_without_a_commit_is_repeated`, and in `curlew-egress`
`an_attempt_without_a_connection_at_the_deadline_sends_nothing` and `a_cancellation_reports_which_requests_may_have_arrived_and_closes_their_connections`.

## What an independent model tester of the fix found

The tester recorded an origin's requests and the handlers' rows under transfers, SIGTERM, kills, pauses, partitions, removals and deploys, also with nodes of 0.4.0. About 10,000 occurrences ran. Each handler ran once, no certain outcome was false, and a cancellation also ended HTTP/2 requests. A leader with a request that hung exited after 35.1 s. The zero linger time had [a regression](early-response-truncates-upload.md).

These stay open, each with a test that is expected to fail:

| Case | Why | Test |
|---|---|---|
| A response is lost after a crash, after 2 s without a serving leader, or 35 s after SIGTERM. The second also happened when round trips or syncs suddenly took 300 ms, and elections repeated. | The node that has the response cannot commit it. | `a_handler_gets_the_response_to_a_request_from_before_a_crash` |
| The kernel of a paused leader completes a request after the handler. | A paused process closes no socket. | `no_request_of_a_paused_leader_is_completed_after_its_handler` |
| An HTTP/2 request that has timed out during a loss of packets arrives after the handler, with `isUncertain`. | Only a reset removes bytes from the shared socket, and it would make the connection's other requests uncertain. | `no_request_is_completed_after_its_timeout` |

Three attempts at these were built and undone:

| Attempt | It fixed | It broke |
|---|---|---|
| A former leader keeps its attempts when its lease expires. | With both followers paused for 6 s, the handler got status 200 in place of 0. | When the followers then elected a leader without it, the origin read a whole request of 300 kB after the handler. With the cancellation, it does not. |
| An HTTP/2 request that times out resets its connection. | `no_request_is_completed_after_its_timeout` | Another request on the connection ended unanswered, and an upload that the origin had answered early was cut off at 65,535 bytes. |
| It resets only a connection without another request in flight. | The same test, but no request that shares its connection | That upload was still cut off, with a certain outcome. |

Keeping only the attempts whose bytes the origin has acknowledged was not built, and neither was a reset that also waits for such uploads. Nor was a longer time to stop: a supervisor's SIGKILL ends any wait, and is then a crash.

The tester also found that [`deploy --allow-drop` removed a started occurrence](deploy-drops-started-action.md).
