// Owns the native client and its thread, and passes each notification to the request that it names.

package dev.curlew

import dev.curlew.ffi.Failure
import dev.curlew.ffi.NativeClient
import dev.curlew.ffi.NativeNotification
import dev.curlew.ffi.Value
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.Job
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.flow.MutableStateFlow
import kotlinx.coroutines.launch
import java.io.IOException

/** It runs on the session's thread, so it must neither wait nor call the application's code. */
internal typealias Receiver = (NativeNotification) -> Unit

internal class Session(private val urls: List<String>, private val options: ClientOptions) {
    val state = MutableStateFlow<ConnectionState>(ConnectionState.Connecting)
    val storeError = MutableStateFlow<IOException?>(null)

    /** It completes when the last write has ended and the store is released. */
    val end = CompletableDeferred<Unit>()

    /** Guards the three fields below. A request holds it until its receiver is added, so no answer precedes that. */
    private val lock = Any()
    private var native: NativeClient? = translateErrors { NativeClient(options.toNative(urls)) }
    private val receivers = HashMap<ULong, Receiver>()
    private val saves = HashMap<ULong, CompletableDeferred<String?>>()
    private var tokenFetch: Job? = null

    fun startThread() {
        val native = checkNotNull(native)
        ClientThread {
            try {
                do {
                    val notifications = native.waitForNotifications()
                    notifications.forEach(::handleNotification)
                } while (notifications.isNotEmpty())
            } catch (error: Throwable) {
                failRequests("the client's thread failed: $error")
                throw error
            } finally {
                cancelTokenFetch()
                synchronized(lock) { this.native = null }
                native.destroy()
                end.complete(Unit)
            }
        }.start()
    }

    /** Ends everything that would otherwise wait forever, as after an `OutOfMemoryError`. */
    private fun failRequests(reason: String) {
        storeError.value = IOException(reason)
        state.value = ConnectionState.Closed(CurlewException("unavailable", reason))
        synchronized(lock) { native = null }
        val failure = Failure("outcome_unknown", reason, "unknown", "system", Value.Null, null)
        for ((id, receiver) in receivers) receiver(NativeNotification.Failed(id, failure))
        for (save in saves.values) save.complete(reason)
    }

    /** Returns `null` once the session has ended. */
    fun <Result> useNative(action: NativeClient.() -> Result): Result? =
        synchronized(lock) { translateErrors { native?.action() } }

    fun submitRequest(receiver: Receiver, submit: NativeClient.() -> ULong): ULong =
        useNative { submit().also { receivers[it] = receiver } } ?: throw (state.value as ConnectionState.Closed).error

    fun cancelRequest(id: ULong, cancel: NativeClient.(ULong) -> Unit) {
        useNative { if (receivers.remove(id) != null) cancel(id) }
    }

    suspend fun awaitSaved() {
        val save = CompletableDeferred<String?>()
        val isRequested = useNative { requestSave()?.also { saves[it] = save } } != null
        if (!isRequested) end.await()
        val error = if (isRequested) save.await() else storeError.value?.message
        leaveClientThread()
        if (error != null) throw IOException(error)
    }

    private fun handleNotification(notification: NativeNotification) {
        fun deliverItem(id: ULong) = synchronized(lock) { receivers[id] }?.invoke(notification)
        fun deliverLastItem(id: ULong) = synchronized(lock) { receivers.remove(id) }?.invoke(notification)
        when (notification) {
            is NativeNotification.Returned -> deliverLastItem(notification.id)

            is NativeNotification.Failed -> deliverLastItem(notification.id)

            is NativeNotification.Joined -> deliverItem(notification.id)

            is NativeNotification.Event -> deliverItem(notification.id)

            is NativeNotification.Gap -> deliverItem(notification.id)

            is NativeNotification.Removed -> deliverItem(notification.id)

            is NativeNotification.Snapshot -> deliverItem(notification.id)

            is NativeNotification.SaveEnded -> synchronized(lock) {
                saves.remove(notification.id)
            }?.complete(notification.error)

            is NativeNotification.StoreStatus -> storeError.value = notification.error?.let(::IOException)

            is NativeNotification.TokenNeeded -> startTokenFetch()

            is NativeNotification.Connected ->
                state.value =
                    ConnectionState.Connected(notification.node, urls[notification.urlIndex.toInt()])

            is NativeNotification.Reconnecting -> state.value = ConnectionState.Reconnecting(notification.reason)

            is NativeNotification.Closed -> state.value = ConnectionState.Closed(notification.failure.toException())
        }
    }

    /** A cancellation runs the provider's handlers. */
    private fun cancelTokenFetch() {
        tokenFetch?.let { job -> applicationExecutor.execute { job.cancel() } }
    }

    private fun startTokenFetch() {
        val fetchToken = checkNotNull(options.tokenProvider)
        cancelTokenFetch()
        tokenFetch = CoroutineScope(Dispatchers.IO).launch {
            val token = runCatching { checkIdentifier("the token", fetchToken()) }
            // Unless this job is cancelled, a `CancellationException` is that of something that the provider awaits.
            ensureActive()
            useNative { token.fold(::provideToken) { reportTokenFailure(String(it.toString().toByteArray())) } }
        }
    }
}
