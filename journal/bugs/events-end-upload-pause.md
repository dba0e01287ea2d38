# An upload on a slow link times out while events arrive

**Found by** an independent model tester of the client libraries.

A mutation of 2 MB at 50 kB/s ended as `outcome_unknown` after 30 s if its client also got 25 events a second.

The timeouts paused for the time between two `progress` frames only if no other frame came between them. That is right for the parts of a
download, which are contiguous, and wrong for an upload, during which the other direction is free. Such a frame also restored the short delay of
the ping, which queues behind the upload.

An upload now counts as running for 2 s after each `progress`, whatever else arrives. Crediting all time between `progress` frames was rejected:
a large call that is refused again and again causes one for each attempt, and would never time out. So the answer to a large request ends the
upload, and answers to small ones do not.

A client notices a node that freezes during an upload up to 2 s later than before, if other frames were arriving.

`slow-link.test.ts` of the conformance suite has the case for every client. `uploads.test.ts` and the core's `uploads.rs` have replies during an
upload, and the refused call.

An independent model tester of the fix saw the TypeScript test of the refused call fail in 7 of 20 runs. The test was wrong: it refuses every
100 ms, so a random backoff could leave an attempt unanswered at the timeout, and `outcome_unknown` is then right. It now fixes the backoffs, and
still fails if an answer does not end the upload. Uploads of 2 MB with events succeeded against this version's nodes and those of 0.4.0.
