# An upload that outlasted its token never arrived (K24)

**Found** while measuring slow links (slow-links.md). With tokens of 5 minutes, a call of 4 MiB needed about 14 KB/s.

**Cause.** `authenticate` queues behind the upload, the gateway closed the connection at the token's expiry, and the client sent the whole call again.

**Fix.** If a token expires while a large message is arriving, the gateway suspends the connection. It sends no later event, defers every message, and takes only `authenticate` and `ping`.
The new token passes the usual checks, and the upload and the rooms' rules then run under it. The queued token may have expired as well. The gateway then sends `progress` with `needsToken`,
and the three libraries fetch another. The connection closes 10 s after the last part of a large message, if no token has taken effect.

An independent model tester of the gateway found the fix incomplete (UG3). With 250 small calls between the upload and `authenticate`, the gateway was silent while it deferred them, and the client
gave up, and sent the upload again. That is open: its fix [caused a worse bug](bug-suspended-without-token.md), and was undone.
`small_calls_between_an_upload_and_its_new_token_get_progress_and_run` is expected to fail.

| Option | Why not |
|---|---|
| Judge a message by the token at its first byte | A caller could hold a message open, and run it long after its token expired. |
| Clients keep refreshing during an upload | A provider that returns a cached token would queue several frames a second. |
| Uploads in parts, with other frames between them | It needs a new frame, and pacing by acknowledgements in three clients, because a socket's buffers take all parts at once. |

**Cost.** One optional field. A connection can stay open past `exp`, with no rights. A client with a fixed token learns of the expiry only after its upload.
The connection still closes at the expiry, and the upload restarts, if a join or a token check is in progress at that moment. On a gateway with a gateway credential it also
does if a room's access function has to run again while it is suspended. A released library ignores `needsToken`, so it gains only if its queued token is still valid.

**Tests.** `tokens::upload_that_outlasts_its_token_and_the_next_one_runs_under_a_third`, `upload_that_outlasts_its_token_gains_nothing_from_that_token`, and for each library
`an upload that outlasts each token arrives`, which was expected to fail before.

**Open.** Three tests in `tokens` are expected to fail: `upload_outlasts_a_token_that_expires_during_a_join`, `upload_outlasts_a_token_that_expires_during_the_check_of_the_next` and
`upload_outlasts_its_token_on_a_credential_gateway_that_rechecks_access`. The last injects the verdict that a node gives for an expired token. No fix was tried: each would let an operation or a check
finish under a token that has expired, or park it until the next one, and the loss is one repeated upload.
