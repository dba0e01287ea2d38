// The client's API.

package dev.curlew

import dev.curlew.ffi.CallKind
import dev.curlew.ffi.NativeClient
import dev.curlew.ffi.NativeNotification
import kotlinx.coroutines.Deferred
import kotlinx.coroutines.channels.Channel
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.MutableStateFlow
import kotlinx.coroutines.flow.StateFlow
import kotlinx.coroutines.flow.flow
import java.io.File
import java.io.IOException
import kotlin.time.Duration

/**
 * A connection to a cluster that moves between the nodes or gateways of [urls] by itself. Any thread may use it.
 *
 * A *plain value* is `null`, a `Boolean`, `Long`, `Double`, `String` or `ByteArray`, or a `List` or `Map` of those.
 *
 * With a store, the constructor reads the disk. It throws an [IOException] if the store is corrupt or another client
 * has it open, and a [CurlewException] if it belongs to another user.
 */
public class CurlewClient(urls: List<String>, private val options: ClientOptions = ClientOptions()) : AutoCloseable {
    private val session = Session(urls.toList(), options)

    public val state: StateFlow<ConnectionState> = DispatchedStateFlow(session.state)

    /**
     * Why the store's last write failed, or `null`. The client repeats the write, and mutations wait for it. It is also
     * set if the client has closed with a mutation that it could not save yet.
     */
    public val storeError: StateFlow<IOException?> = DispatchedStateFlow(session.storeError)

    /** The saved mutations whose outcomes no earlier client has read, in order. They run once, before this client's own. */
    public val restoredMutations: List<RestoredMutation> = session.useNative {
        takeRestoredCalls()
    }.orEmpty().map { call ->
        RestoredMutation(call.name, call.args.toPlainValue() as Map<*, *>, startCall({ it }) { call.id })
    }

    init {
        session.startThread()
    }

    /** Calls a query. It sees every write and event that this client has seen. Throws a [CurlewException]. */
    public suspend fun <Result> query(
        call: QueryCall<Result>,
        timeout: Duration = options.timeout,
        retry: Boolean = true,
    ): Result {
        val (name, args) = checkIdentifier("name", call.name) to convertArguments(call.args)
        return startCall(call.decodeResult) {
            submitCall(CallKind.QUERY, name, args, convertTimeout(timeout), retry)
        }.await()
    }

    /**
     * Calls a mutation, which runs at most once and never before this client's earlier ones. Throws a [CurlewException],
     * whose outcome says whether it may have committed. Cancelling the caller does not cancel the mutation.
     *
     * Without [retry], it is sent at most once and is not saved. That suits a value that the next call replaces.
     */
    public suspend fun <Result> mutate(
        call: MutationCall<Result>,
        timeout: Duration = options.timeout,
        retry: Boolean = true,
    ): Result = mutateAsync(call, timeout, retry).await()

    /** As [mutate], but returns as soon as the mutation is queued. It throws only if the mutation was not queued. */
    public fun <Result> mutateAsync(
        call: MutationCall<Result>,
        timeout: Duration = options.timeout,
        retry: Boolean = true,
    ): Deferred<Result> {
        val (name, args) = checkIdentifier("name", call.name) to convertArguments(call.args)
        return startCall(call.decodeResult) {
            submitCall(CallKind.MUTATION, name, args, convertTimeout(timeout), retry)
        }
    }

    /** Returns once every mutation so far would survive a crash, also after [close]. Throws an [IOException]. */
    public suspend fun awaitSaved() {
        check(options.storeDirectory != null) { "the client has no storeDirectory" }
        session.awaitSaved()
    }

    /** As the other `join`, without a query. */
    public fun <Data> join(vararg rooms: Room<Data>, timeout: Duration = options.timeout): Flow<RoomItem<Unit, Data>> =
        createRoomFlow(rooms.associateBy { it.address }, null, timeout) {}

    /**
     * Each collector subscribes to all of [rooms] or none, across reconnects, and leaves them when it ends. The flow
     * starts with [RoomItem.Joined], and ends after the [RoomItem.Removal] of its last room. A refused join throws a
     * [CurlewException].
     */
    public fun <Result, Data> join(
        vararg rooms: Room<Data>,
        query: QueryCall<Result>,
        timeout: Duration = options.timeout,
    ): Flow<RoomItem<Result, Data>> = createRoomFlow(
        rooms.associateBy {
            it.address
        },
        query,
        timeout,
        query.decodeResult,
    )

    /**
     * Each collector keeps the query's result current, across reconnects. A slow one skips to the newest snapshot. The
     * flow throws a [CurlewException] if the watch is refused or the client closes.
     */
    public fun <Result> watch(call: QueryCall<Result>): Flow<WatchSnapshot<Result>> = flow {
        val (name, args) = checkIdentifier("name", call.name) to convertArguments(call.args)
        val newestItem = MutableStateFlow<NativeNotification?>(null)
        val id = session.submitRequest({ newestItem.value = it }) { startWatch(name, args) }
        try {
            DispatchedStateFlow(newestItem).collect { item ->
                if (item is NativeNotification.Failed) throw item.failure.toException()
                if (item !is NativeNotification.Snapshot) return@collect
                val result = lazy { item.value.decodeWith(call.decodeResult) }
                emit(WatchSnapshot(result, item.failure?.toException(), item.seq.toLong(), item.isLive))
            }
        } finally {
            session.cancelRequest(id, NativeClient::stopWatch)
        }
    }

    /** Tells the client that the application was suspended, and runs again. It replaces its connection at once. */
    public fun notifyResumed() {
        session.useNative { reconnect("the application was suspended") }
    }

    /** Tells the client that the device has another network. It replaces its connection, or ends its backoff, at once. */
    public fun notifyNetworkChanged() {
        session.useNative { reconnect("the network changed") }
    }

    /** Stops permanently, without waiting. Pending requests fail, and saved mutations stay for the next client. */
    override fun close() {
        session.useNative { shutDown() }
    }

    /** Closes the client, and returns once its store can be opened again or removed. */
    public suspend fun closeAndJoin() {
        close()
        session.end.await()
        leaveClientThread()
    }

    private fun <Result> startCall(decodeResult: (Any?) -> Result, submit: NativeClient.() -> ULong): Deferred<Result> {
        var id: ULong = 0u
        val outcome = CallOutcome(decodeResult, {
            if (options.storeDirectory != null) session.useNative { acknowledgeOutcome(id) }
        })
        id = session.submitRequest(outcome::handleReply, submit)
        return outcome
    }

    private fun <Result, Data> createRoomFlow(
        rooms: Map<String, Room<Data>>,
        query: QueryCall<*>?,
        timeout: Duration,
        decodeResult: (Any?) -> Result,
    ): Flow<RoomItem<Result, Data>> = flow {
        val addresses = rooms.keys.mapTo(LinkedHashSet()) { checkIdentifier("a room address", it) }
        val (name, args) = query?.let { checkIdentifier("name", it.name) } to convertArguments(query?.args.orEmpty())
        // The session's thread never waits for a collector, whose next step may be to await a reply.
        val items = Channel<NativeNotification>(options.maxBufferedItems)
        val id = session.submitRequest({ if (items.trySend(it).isFailure) items.close() }) {
            submitJoin(addresses.toList(), name, args, convertTimeout(timeout))
        }
        items.invokeOnClose { session.cancelRequest(id, NativeClient::leaveRooms) }
        try {
            for (item in items) {
                leaveClientThread()
                emit(convertRoomItem(item, rooms, decodeResult))
                if (item is NativeNotification.Removed) addresses.remove(item.room)
                if (addresses.isEmpty()) break
            }
            leaveClientThread()
            val message = "the subscription has maxBufferedItems (${options.maxBufferedItems}) unread items"
            for (address in addresses) emit(RoomItem.Removal(address, CurlewException("overloaded", message)))
        } finally {
            items.close()
        }
    }

    public companion object {
        /** Deletes a store's mutations, as at a sign-out. Throws an [IOException] while a client has it open. */
        public fun removeStore(directory: File): Unit = translateErrors { dev.curlew.ffi.removeStore(directory.path) }
    }
}

private fun <Result, Data> convertRoomItem(
    item: NativeNotification,
    rooms: Map<String, Room<Data>>,
    decodeResult: (Any?) -> Result,
): RoomItem<Result, Data> = when (item) {
    is NativeNotification.Joined -> RoomItem.Joined(item.value.decodeWith(decodeResult), item.seq.toLong())

    is NativeNotification.Event -> {
        val data = item.data.decodeWith { rooms.getValue(item.room).decodeEvent(item.name, it) }
        RoomItem.Event(item.room, item.name, data, item.seq.toLong(), item.isRecordEnd)
    }

    is NativeNotification.Gap -> RoomItem.Gap(item.rooms, item.reason, item.seq.toLong())

    is NativeNotification.Removed -> RoomItem.Removal(item.room, item.failure.toException())

    else -> throw (item as NativeNotification.Failed).failure.toException()
}
