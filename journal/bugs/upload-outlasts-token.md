# An upload that outlasted its token never arrived (K24)

**Found** while measuring slow links (slow-links.md). With tokens of 5 minutes, a call of 4 MiB needed about 14 KB/s.

**Cause.** `authenticate` queues behind the upload, the gateway closed the connection at the token's expiry, and the client sent the whole call again.

**Fix.** If a token expires while a large message is arriving, the gateway suspends the connection. It sends no later event, defers every message, and takes only `authenticate` and `ping`.
The new token passes the usual checks, and the upload and the rooms' rules then run under it. The queued token may have expired as well. The gateway then sends `progress` with `needsToken`,
and the three libraries fetch another. The connection closes after 10 s between messages, if no token has taken effect.

An independent model tester of the gateway found the fix incomplete (UG3). With 250 small calls between the upload and `authenticate`, the gateway was silent while it deferred them, and the client
gave up, and sent the upload again. Its first fix caused a worse bug, and was undone. The [second](suspended-without-token.md) fixes both.

| Option | Why not |
|---|---|
| Judge a message by the token at its first byte | A caller could hold a message open, and run it long after its token expired. |
| Clients keep refreshing during an upload | A provider that returns a cached token would queue several frames a second. |
| Uploads in parts, with other frames between them | It needs a new frame, and pacing by acknowledgements in three clients, because a socket's buffers take all parts at once. |

**Cost.** One optional field. A connection can stay open past `exp`, with no rights. A client with a fixed token learns of the expiry only after its upload.
A released library ignores `needsToken`, so it gains only if its queued token is still valid.

**Tests.** `tokens::upload_that_outlasts_its_token_and_the_next_one_runs_under_a_third`, `upload_that_outlasts_its_token_gains_nothing_from_that_token`, and for each library
`an upload that outlasts each token arrives`, which was expected to fail before.

**The remaining cases.** The connection still closed if something else was in progress at the expiry. Nothing may finish under the expired token, so each now waits for the next one:

| In progress | What happens |
|---|---|
| A join or a resume | It gets `unavailable`, which the libraries retry. Its query is not kept, so the gateway cannot repeat it. Those that wait start under the new token. |
| The check of the next token | It continues, and ends the suspension. |
| The recheck of the rooms after a refresh | It starts again under the next token, from the same position. |
| An access check of a credential gateway, which a node refuses for the expired token | It is sent again under the next token. If that refusal arrives only after the new token has taken effect, the connection closes, but by then the upload has been forwarded. |

Three tests in `tokens` were expected to fail before: `upload_outlasts_a_token_that_expires_during_a_join`, `upload_outlasts_a_token_that_expires_during_the_check_of_the_next` and
`upload_outlasts_its_token_on_a_credential_gateway_that_rechecks_access`. `a_suspension_grants_no_later_event_to_the_join_or_the_recheck_that_it_interrupts` is new. These cases were run only in simulated time.
