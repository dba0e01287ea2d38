# A Kotlin caller continues on the client's thread, and stops the client

**Found by** an independent model tester of the client libraries.

## How it showed

A `suspend fun main` awaited a mutation and then read a line. Until that read ended, the client sent and read nothing: a live query stayed `isLive`
with an old result, and a query with a timeout of 3 s had not ended after 25 s.

## Cause

The client's only thread completed the deferreds, channels and flows, and a coroutine without a dispatcher continues on the thread that resumes it.
`decodeResult` and the token provider's cancellation handlers ran there too.

## Fix

The thread still wakes each waiter, and each wait is followed by `leaveClientThread`, which suspends once more only if it finds itself on that
thread. A `Deferred` that the application holds is completed on another thread, since its handlers can be attached in many ways.

Dispatching every delivery by itself was rejected, because callers on one dispatcher would then continue in a random order, and a mutation could
return before its live queries had changed. One delivery thread was rejected, because one blocked caller would stop the others.

The other clients were read for the same mistake. Python and TypeScript have no thread of their own. The Rust `Client` polled the token provider in
its own task, where a panic ended the client. Each call of the provider now has its own task.

## Cost

One more task for each call, and a change of threads for each item that a caller without a dispatcher waits for. Neither was measured. The
completion handlers of different `Deferred`s no longer run in the order of the replies. `await` keeps that order.

## Tests

`checkCallerThreads` in `Inference.kt` records the thread after each kind of wait. `a_token_provider_that_panics_is_called_again` covers Rust.
