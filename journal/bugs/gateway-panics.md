# A revocation or a token's issue time aborted nodes (G1, G3)

An independent model tester of the event path found both.

## G1

**Symptom.** Revoking a subject whose WebSocket had a backlog aborted every node that served it, all on the same record.

**Cause.** The gateway drained the outbox and a batch of events, and queued that again through `append_output`, which splits large
messages. After a short write the outbox starts inside a frame, and the splitter asserts that it gets whole frames.

**Fix.** `queue_buffered_events` puts the bytes back unparsed, since they are split already. The assertion stays. The same pretended write also cleared
the connection's stall time, so a revoked client that never read again had no timeout. The stall now continues.

## G3

**Symptom.** One request with an `iat` in nanoseconds, through a gateway with a gateway credential, aborted all nodes in turn.

**Cause.** The issue time saturates to `u64::MAX`, which is no value, and `delegate_token` called `expect` on its encoding.

**Fix.** Such a token is refused ([issue times](future-issue-time.md)), and the encoding's error is a refusal too.

## The search for others

Every `expect`, assertion and index on the paths from frames, headers and claims was read, and none other was found reachable. That is reading,
not proof. A seeded test mixes refreshes, revocations, joins and short writes, and reaches G1 on the old code. A failed token check is still sent
to the next node. A limit there would not help, because the client retries `unavailable`, and a token that crashed the verifier would do so on the nodes' own ports too.

## Tests and cost

`tokens::revoked_listener_gets_its_backlog_from_inside_a_frame`, `tokens::revoked_listener_that_never_reads_is_reset`,
`tokens::random_refreshes_revocations_and_stalls_never_open_a_private_room` and `token::tests::issue_time_in_the_future_delays_or_refuses_a_token`.
G3's script first required a node to accept the token. That step was adapted to allow the refusal, and its check of the processes was kept. There is no cost.
