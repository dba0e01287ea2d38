# A failed `member remove` ran later, and removed the member's replacement

**Found by** an independent model tester who followed up a lead in this journal.

**How it showed.** A node was paused after it had accepted a gateway's admin link. The command failed, and the operator repeated it elsewhere and added a new disk under the same name.
The node resumed 25 s later, read the request, and removed the new member.

**Cause.** An admin request has no idempotency key, and nothing limited its age after the gateway. Before the gateway, the limits were those of calls, 40 s and 4 min, which rely on a key.

**Fix.** A request that changes the cluster now has a deadline at each stage.

| Where it waits | Check |
|---|---|
| Before the gateway | `Curlew-Sent-Ms` must be within 5 s of the gateway's clock. The limit is symmetric, or a caller whose clock is ahead would have none. `HttpClient` already corrects its clock from the refusal. |
| For the gateway's shard | It is refused after 5 s. Dropping it when its caller disconnects would not do, since the server allows a half-closed connection. |
| For the link's first status | It is not sent if the link's 10 s have passed, even if that status precedes the timer. |
| Between the gateway and the node | The router refuses it if its link is over 5 s old, on the monotonic or the wall clock. |
| For the driver's thread | The driver checks the same deadline. |

Echoing the time of the node's status in the request was the first idea. But each admin request has its own link, and is sent after that link's first status, so the link's age already bounds it.
That needs no new field, covers gateways of release 0.4.0, and does not depend on cluster time, which a node outside a cluster lacks.

A command that has started still runs for up to 10 s, as documented. A raw HTTP caller without `Curlew-Sent-Ms` has only the 40 s limit before the gateway.

## A refused change ran afterwards

Reading for the same mistake found another. A node repeats a change of members every 40 ms until the leader answers. The leader could refuse one repetition, because too few voters answered, and carry out the next
once a voter had returned. The operator was told `not_executed`. A leader now repeats its refusal for the same request id, and that refusal is `unknown` if the request also went to another leader.
`repetition_of_a_refused_removal_does_not_run_once_the_majority_returns` and `refusal_is_uncertain_if_an_earlier_leader_may_still_get_the_request` show both.

## Cost and tests

**Cost.** A command is refused with `unavailable`, and retried by the command line, if a node takes over 5 s to start it. A clock that is over 5 s wrong costs one more round trip.

**Tests.** `a_command_that_arrives_long_after_its_link_opened_is_refused` and `command_whose_send_time_is_seconds_away_is_refused`.

## A clock that was ahead hid the delay

An independent model tester of the fix set the operator's clock 25 s ahead, and paused the addressed node for as long. `member remove` failed, and ran 22 s later, because the two errors cancelled.

`HttpClient` now sends a command with the time 0 until its endpoint has reported its own. That attempt cannot run, and the next one has a time that is never ahead of the gateway's.
Reading the time from a status was the alternative, but that is the cluster's time, and not the clock that the gateway compares. It costs one round trip for a process's first command to an endpoint.
`command_can_run_only_with_a_time_that_its_gateway_has_reported` shows it.
