# The web console

## No bundler

Installing must not need Node. The demo bundles its TypeScript when it starts, in a temporary directory. A node should not run a
bundler for an unauthenticated request, nor need a writable directory for it, and bundling in `build.rs` would compile the bundler
a second time. The console is therefore plain ECMAScript modules, embedded as they are, and `tsc` checks their JSDoc types in strict mode.

It needs only `fetch`. The room tail reads the event stream with it, because `EventSource` cannot send a header and would put the
token in a URL.

## Paging a table

The export's requests pin a version until they are closed, and send 1 MiB of stored rows that only Rust code can decode. A
forgotten tab would pin memory. `$readRows` is an ordinary built-in query instead: it seeks to the last key of the previous page
and holds nothing between pages. Its cursor is that key as MessagePack, because JSON loses the types of bigints and bytes.

On 3 million rows (one node, development build, busy machine, three `curl` requests each), a page of 50 took 1.3 to 2.5 ms, whether
it was the first, the last, or an index's prefix in the middle. It was not run on 60 million.

## Signing in without a majority

Any admin-only query would check the role, but an outage is when the members' view matters, and no query is answered then.
`GET /console/session` checks the token on the gateway alone.

## What the screenshots showed

A fixed two-minute axis left the charts almost empty for the first minute, so the axis now grows from 30 s. A long event wrapped
over three lines, and is now cut to one until it is clicked. Every follower appeared to lag by the age of its last report, which
the page now explains.
