# A client without a new token stayed connected, with no answer and no timeout (UR5)

**Found by** an independent model tester of the gateway. A fixed token expired during an upload, and the application went on with two calls of 1 KB a second.
After 60 s the client was still `connected`, had no event, and none of its 120 calls had ended, although their timeout was 10 s.

**Cause.** The fix of UG3 ([bug-upload-outlasts-token.md](bug-upload-outlasts-token.md), 03ffa4a) extended a suspension by 1 ms for each deferred byte, so 1 KB/s kept it going.
It also answered each deferred call with `progress`, which stops a client's timeouts.

**Fix.** That change is undone. A suspension ends 10 s after the last part of a large message, and small messages get no `progress`.
The gateway cannot tell a backlog that ends in `authenticate` from new calls that do not. These options were considered, and none was built:

| Option | Why not |
|---|---|
| A higher rate, or a limit on the extension | Both bugs remain, at other rates and sizes. |
| A client that has no provider closes on `needsToken` | Released libraries, and those whose provider fails, would still stay suspended. |
| A WebSocket ping at the expiry, whose pong marks the end of the backlog | The Rust client sends no pong while over 64 KiB are unsent. |

**Cost.** UG3 is open again, as in the last release: an upload restarts if its token expires and seconds of small calls precede the new one. A longer token avoids that.
`small_calls_between_an_upload_and_its_new_token_get_progress_and_run` is expected to fail.

**Still open.** A client without a new token stays suspended for as long as its calls keep arriving in parts of 4 KiB or more, under 10 s apart, since each such part restarts the 10 s.
A model developer found that by reading. `tokens::large_calls_do_not_keep_a_connection_without_a_token_suspended` shows it in simulated time, and is expected to fail.
It was not run on real processes, and no fix was tried.

**Test.** `tokens::frequent_calls_do_not_keep_a_connection_without_a_token_suspended`.
