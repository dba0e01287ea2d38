# An HTTP attempt ran after its key's outcome had expired (VO1, VO2, VL5)

**Found by** independent model testers of the operator's tools (VO1, VO2) and of the clients (VL5). a382b02 has all three.

## How it showed

| Id | Pause of 11 minutes | Result |
|---|---|---|
| VO1 | A follower or a gateway, first in `--url` | On resuming, it ran the call, task, pause and deploy that the commands had completed elsewhere. |
| VO2 | `curlew deploy`, during its backfill | It deployed again over a later version, and dropped a table. |
| VL5 | `curlew call`, during a backoff | It sent one more attempt, which committed again. |

## Cause

The leader refuses a call whose `sent_ms` is over 30 s old, but the gateway set that when it forwarded the call. Nothing bounded the time before.
`HttpClient` checked its age only before its sleep, and `curlew deploy` began a new call after any round with progress.

## Fix

Each stage hands the call to a later one that can detect a pause after its own check. All elapsed times use `ClockReading`, the larger of the monotonic
and the wall clock, because the first stands still in a suspended machine.

| Pause | Detected by |
|---|---|
| Client, before its check | `HttpClient` checks its age before each attempt. `curlew deploy` counts from its last report of progress, and ignores a report after a gap of 5 min, which may be another deploy's. |
| Client after its check, a proxy, or the network | The attempt has the time of that check in `Curlew-Sent-Ms`. A gateway refuses one that is 4 min behind or 1 min ahead, and names its own time. The client adopts that, and checks its age again. |
| Gateway, with the request in its accept queue or a socket | `InputAge`. A running gateway closes a connection after 30 s without a transfer, so a gap of 40 s is a pause. The first gap counts from a time at which the connection was not yet in the accept queue. This needs nothing of the caller. |
| Gateway, with the call in a mailbox or the core | The shard checks `InputAge` after the core has set `sent_ms`, and sets that to 0. |
| Link, follower or leader | The leader's check of `sent_ms`, as before. It judges the outcome's expiry at the same time. |

Admin requests get the second and third checks, so a resumed server does not run an old `member remove`, `recover`, `init` or step of a restore or import.
The Python and TypeScript clients make no HTTP calls. The outbox example's key is for its receiver. The console checks the wall clock just before each attempt.

## Designs that were rejected

- **The client's first-send time, checked by the leader.** It needs the cluster time before the first attempt, so a further round trip, and does nothing for `curl`.
- **Dropping a request whose client has closed.** A client may close its sending half and still await the response.
- **Capping `sent_ms` by the cluster time at the call's arrival.** A resumed gateway first reads old statuses, so new calls would have expired.
- **Tokio's readiness as proof of an empty queue.** It can be from before the pause, so the gateway calls `poll`.

## Cost

- A clock read for each HTTP read and write, and up to eight system calls a second. Not measured.
- After a pause of 40 s, a forward step of the wall clock by as much, or a wait that long in the accept queue, requests get 503 and must be retried.
- A client whose clock is outside the limits spends one more attempt, once for each `HttpClient`.
- A request fails if a buffering proxy holds its upload for over 4 min. `curlew deploy` ends with `outcome_unknown` after 5 min without a report of progress, counting its upload.

## A slow body (XO1)

A model tester of this fix sent the first attempt through a path of 4 to 5 KiB/s, which kept delivering after the command had committed elsewhere. With all wall clocks at eight times
their rate, the call committed twice. The send time was compared with the arrival of the head, so that a slow upload would pass. It is now compared with the end of the body.
`request_whose_send_time_grows_old_during_its_body_is_refused` fails without the fix.

## Two regressions

An independent model tester of the clients found both. Its scripts now pass, and each test fails without its fix.

**A full gateway refused every call.** Once its accept queue had not been empty for 40 s, all requests got 503, although each had waited for a second. Their retries kept the queue filled.
The wait was counted from when the queue was last empty. The gateway now samples the queue's length with `TCP_INFO`, and a connection arrived after each sample whose connections were accepted before it.
The listen backlog as a bound needs no unsafe call, but a full gateway can take over 40 s to accept that many. Systems other than Linux keep the old bound.
Test: `call_that_waited_briefly_runs_although_the_accept_queue_is_never_empty`.

**A deploy whose upload took over 4 min was refused,** as 10 MB at 36 KiB/s. A caller may retry for 5 min, so an attempt that may arrive 4 min after the end of that time is as safe as the last retry.
`HttpClient` now sends the remaining time in `Curlew-Upload-Ms`, for bodies over 4 MiB. A first attempt thus has 9 min, and 16 MiB at 32 KiB/s take 512 s. A client's slow clock shortens that by its error.
The header is omitted for a caller's own key without `with_retry_start`, since the age of that key is unknown. An allowance by the body's size was rejected, because a late retry would get it too.
Tests: `upload_time_extends_the_limit_of_the_body_and_not_of_the_head` and `large_deploy_may_spend_its_remaining_retry_time_on_its_upload`.

## What remains

- A client that is paused with both of its clocks stopped looks like one whose clock is slow, and sends another attempt. Refusing both would fail
  honest calls, and telling them apart needs a round trip before the first attempt. `client_whose_clocks_stood_still_does_not_retry` is expected to fail.
- A request without `Curlew-Sent-Ms`, as the console's, can be held for 10 minutes before it reaches the gateway's machine. It then has the same bytes as a new call that reuses the key.
  `attempt_without_a_send_time_does_not_commit_after_its_outcome_has_expired`, on a model of the node, is expected to fail.
- An admin request that has passed the gateway's check can still run late, if the pause begins in the moment before its node handles it. It runs once.

## Tests

- `gateway::old_requests::*`: open connections, the accept queue, a call in a shard, and the header.
- `client::no_attempt_is_sent_once_the_outcome_may_have_expired` and `client::clock_skew_costs_one_attempt_even_after_a_lost_response`.
  Their scripted servers leave the new header out when they compare attempts, as they do `Host`.
- `progress_extends_the_retries_of_a_deploy_unless_it_follows_a_long_gap`, in `commands/deploy.rs`.
