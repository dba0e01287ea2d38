# A client without a new token stayed connected, with no answer and no timeout (UR5)

**Found by** an independent model tester of the gateway. A fixed token expired during an upload, and the application went on with two calls of 1 KB a second.
After 60 s the client was still `connected`, had no event, and none of its 120 calls had ended, although their timeout was 10 s.

**Cause.** The fix of UG3 ([upload-outlasts-token.md](upload-outlasts-token.md), 03ffa4a) extended a suspension by 1 ms for each deferred byte, so 1 KB/s kept it going.
It also answered each deferred call with `progress`, which stops a client's timeouts.

That change was undone first. A client without a token then still stayed suspended while its calls arrived in parts of 4 KiB or more, under 10 s apart, since each part restarted the 10 s.
A model developer found that by reading.

**Fix.** The 10 s never restart. They stop while a message is incomplete, and run between messages. A client whose `authenticate` waits behind a backlog is inside a message nearly all the time, since
segments do not end with messages. One that makes new calls is between messages, at any rate that its link can carry. The same test decides on `progress`, so it also fixes UG3.

| Option | Why not |
|---|---|
| A higher rate, or a limit on the extension | Both bugs remain, at other rates and sizes. |
| A client that has no provider closes on `needsToken` | Released libraries, and those whose provider fails, would still stay suspended. |
| A WebSocket ping at the expiry, whose pong marks the end of the backlog | The Rust client sends no pong while over 64 KiB are unsent. |

**Cost, and what remains of UR5.** A client without a token whose calls fill its link looks like one whose token is queued. It stays suspended until its window of 1,024 calls or 16 MiB have arrived.
On real processes and a link of 20 KB/s, with a token of 5 s:

| Calls after the upload | Closed before the fix | Closed now |
|---|---|---|
| 12 KB every 3 s | Not within 60 s | After 22 s |
| 1 KB every 100 ms | After 14 s | After 29 s |
| 1 KB every 40 ms, which fills the link | After 14 s | After 79 s |
| 12 KB every 500 ms, which fills the link | Not run | Not within 140 s |

That delay was accepted, since such a client fails either way, whereas UG3 stopped a client that did nothing wrong. A fixed deadline would bring UG3 back for longer backlogs.

**The second fix.** Queued calls that each arrive whole, as when each is a TLS record, arrive like new calls, and new calls that fill the link arrive like a backlog. A new field of the protocol seemed necessary.
But a mutation already says when its client sent it, in `firstSentMs`, and a client queues its `authenticate` in order with its calls. So the gateway decodes each mutation that waits:

| It was sent | So |
|---|---|
| Before the expiry, or before the last `needsToken` | It is part of a backlog. It gets `progress`, and the time before it does not count. |
| Over 10 s after that | The client had no token for 10 s. The connection closes, as an idle one would. |

That works with the released libraries. It costs a second decoding of those mutations. A client whose provider answers over 10 s after the expiry, and that sends a mutation in between, now restarts its upload.
`small_calls_between_an_upload_and_its_new_token_get_progress_and_run` and `calls_that_fill_the_link_do_not_keep_a_connection_without_a_token_suspended` now send mutations, and pass. This was run only in simulated time.

**The second fix's regression.** An independent model tester of the fix ran it on real processes, with the TypeScript client, 20 KB/s and one small mutation a second. The provider answered 13 s after the expiry,
and 12 s before the upload ended. The connection closed when the upload had arrived, and the call took 61 s where 0.4.0 took 30 s. The rule was stricter than for an idle client, whose 10 s start when its upload ends.

Both times in the table now count from the end of the backlog: the arrival of the first deferred message, or of the last mutation from before the expiry. A client without a token that fills its link stays for as long
as its calls until then take to arrive. `a_token_may_be_as_late_behind_mutations_as_on_an_idle_connection` tests it. `calls_that_fill_the_link_…` had asserted the regression, with calls from 17 s before the upload's end.
Its calls are now from 12 s after it.

**Still open.** A query has no time. So both bugs remain for a client that sends only queries after its upload. `small_queries_between_an_upload_and_its_new_token_get_progress_and_run` and
`queries_that_fill_the_link_do_not_keep_a_connection_without_a_token_suspended` are expected to fail. The first and `frequent_calls_do_not_keep_a_connection_without_a_token_suspended` send the same bytes at the same times
for 10 s, and need opposite answers. Only a new field of the protocol could separate them.

**Tests.** In `tokens`: `frequent_calls_do_not_keep_a_connection_without_a_token_suspended`, `large_calls_do_not_keep_a_connection_without_a_token_suspended`, which was expected to fail before, and
`a_backlog_of_small_calls_between_an_upload_and_its_new_token_gets_progress_and_runs`. The scripts of UR5 and UG3 both pass.
