// The outcome of one query or mutation.

package dev.curlew

import dev.curlew.ffi.NativeNotification
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.Deferred
import kotlinx.coroutines.ExperimentalCoroutinesApi
import kotlinx.coroutines.completeWith

/** It calls [onRead] when the application reads it. The client's thread neither decodes it nor runs its handlers. */
internal class CallOutcome<Result>(
    private val decodeResult: (Any?) -> Result,
    private val onRead: () -> Unit,
    private val outcome: CompletableDeferred<Result> = CompletableDeferred(),
) : Deferred<Result> by outcome {
    /** It is `null` if the application has cancelled [outcome]. */
    private val reply = CompletableDeferred<Lazy<kotlin.Result<Result>>?>()

    init {
        outcome.invokeOnCompletion { reply.complete(null) }
    }

    fun handleReply(notification: NativeNotification) {
        val result = lazy { runCatching { decodeReply(notification) } }
        reply.complete(result)
        applicationExecutor.execute { outcome.completeWith(result.value) }
    }

    override suspend fun await(): Result {
        val result = reply.await()
        leaveClientThread()
        if (result == null) return outcome.await()
        outcome.completeWith(result.value)
        onRead()
        return result.value.getOrThrow()
    }

    @ExperimentalCoroutinesApi
    override fun getCompleted(): Result {
        getCompletionExceptionOrNull()
        return outcome.getCompleted()
    }

    @ExperimentalCoroutinesApi
    override fun getCompletionExceptionOrNull(): Throwable? = outcome.getCompletionExceptionOrNull().also {
        if (reply.isCompleted && reply.getCompleted() != null) onRead()
    }

    private fun decodeReply(notification: NativeNotification): Result {
        if (notification is NativeNotification.Failed) throw notification.failure.toException()
        return (notification as NativeNotification.Returned).value.decodeWith(decodeResult)
    }
}
