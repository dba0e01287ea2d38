# Administrative commands hung on a frozen first URL (O9)

An independent model tester of the operator's tools found it. With the first node paused, `backup`, `export`, `import`, `log` and
`member` spent all of `--timeout` on it, because an admin request's one attempt had the whole deadline.

A short read (the log, or the start of a backup, export or check) now gets 12 s, like a call, or half of the timeout if that is less.
That cannot serve the others: `verify` may need the whole timeout, and a change of members must not be resent. They first ask for
the status, which takes at most 2 s, and go to the first URL that answers. With one URL, or inside a session, nothing changes.

Cost: one status request before each such command. A node that freezes after that answer still gives an unknown outcome.

Test: `curlew-client`'s `http::admin_request_passes_over_a_frozen_endpoint`.
