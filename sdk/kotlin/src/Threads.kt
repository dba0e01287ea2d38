// Keeps the application's code off the client's thread.
//
// That thread wakes each waiter itself, so that waiters with a dispatcher continue in the order of the stream. A waiter
// without one would continue on that thread, and stop the client by blocking it.

package dev.curlew

import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.ExperimentalCoroutinesApi
import kotlinx.coroutines.asExecutor
import kotlinx.coroutines.flow.FlowCollector
import kotlinx.coroutines.flow.StateFlow
import java.util.concurrent.Executor
import kotlin.coroutines.intrinsics.COROUTINE_SUSPENDED
import kotlin.coroutines.intrinsics.intercepted
import kotlin.coroutines.intrinsics.suspendCoroutineUninterceptedOrReturn
import kotlin.coroutines.resume

/** A view of `Dispatchers.IO` has its own limit, so an application that blocks all of that dispatcher delays nothing here. */
@OptIn(ExperimentalCoroutinesApi::class)
internal val applicationExecutor: Executor = Dispatchers.IO.limitedParallelism(1_024).asExecutor()

internal class ClientThread(runSession: Runnable) : Thread(runSession, "curlew-client") {
    init {
        isDaemon = true
    }
}

/** Continues on another thread if the caller is on a client's. It must follow each wait that such a thread can end. */
internal suspend fun leaveClientThread() {
    if (Thread.currentThread() !is ClientThread) return
    // `suspendCoroutine` would not suspend if the other thread came first.
    suspendCoroutineUninterceptedOrReturn { continuation ->
        applicationExecutor.execute { continuation.intercepted().resume(Unit) }
        COROUTINE_SUSPENDED
    }
}

/** A read-only view of [source], which a client's thread updates. */
internal class DispatchedStateFlow<Value>(private val source: StateFlow<Value>) : StateFlow<Value> by source {
    override suspend fun collect(collector: FlowCollector<Value>): Nothing = source.collect { value ->
        leaveClientThread()
        collector.emit(value)
    }
}
