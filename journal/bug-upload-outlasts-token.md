# An upload that outlasts its token never arrives (K24, open)

It is known from slow-links.md. `authenticate` queues behind the upload, the gateway closes the connection at the token's expiry, and the client
sends the whole call again. With tokens of 5 minutes, a call of 4 MiB needs about 14 KB/s.

| Option, none of them built | Why not |
|---|---|
| Judge a message by the token at its first byte | A caller could hold a message open, and run it long after its token expired. |
| Keep an expired connection, without events or calls, until the queued `authenticate` arrives | That token was fetched before the first one expired, and may have expired in the queue as well. |
| Uploads in parts, with other frames between them | It would work. It needs a new frame, and pacing by acknowledgements in three clients, because a socket's buffers take all parts at once. |

`an upload that outlasts each token arrives` is expected to fail.
