// What a client's flows emit.

package dev.curlew

import kotlinx.coroutines.Deferred

public sealed interface ConnectionState {
    /** The first connection is being opened. */
    public data object Connecting : ConnectionState

    /** A node has accepted the connection and resumed its rooms. */
    public data class Connected(val node: String, val url: String) : ConnectionState

    /** The last connection or attempt failed, and another follows. */
    public data class Reconnecting(val reason: String) : ConnectionState

    /** The client has stopped permanently. */
    public data class Closed(val error: CurlewException) : ConnectionState
}

/** One element of a subscription's stream. */
public sealed interface RoomItem<out Result, out Data> {
    /** The first item. [result] is that of the join's query after record [seq], exactly where the events start. */
    public data class Joined<out Result>(val result: Result, val seq: Long) : RoomItem<Result, Nothing>

    /** A committed event. [isRecordEnd] marks the subscription's last event of record [seq], which is one transaction. */
    public data class Event<out Data>(
        val room: String,
        val name: String,
        val data: Data,
        val seq: Long,
        val isRecordEnd: Boolean,
    ) : RoomItem<Nothing, Data>

    /** Events of [rooms] up to record [seq] may be missing. Reload what they describe. */
    public data class Gap(val rooms: List<String>, val reason: String, val seq: Long) : RoomItem<Nothing, Nothing>

    /** The subscription gets no more events of [room]. */
    public data class Removal(val room: String, val error: CurlewException) : RoomItem<Nothing, Nothing>
}

/** A watched query's result at the end of record [seq]. */
public class WatchSnapshot<out Result> internal constructor(
    private val lazyResult: Lazy<Result>,
    /** What the query throws, or `overloaded` while its access function times out. It stays watched. */
    public val error: CurlewException?,
    public val seq: Long,
    /** Whether the result is being kept current, and reflects every mutation that this client has a reply to. */
    public val isLive: Boolean,
) {
    /** What the query returns. Reading it throws [error], if there is one. */
    public val result: Result get() = if (error == null) lazyResult.value else throw error
}

/** A mutation that an earlier client saved, and whose [outcome] nobody has read. That is its result or its [CurlewException]. */
public class RestoredMutation internal constructor(
    public val name: String,
    public val args: Map<*, *>,
    public val outcome: Deferred<Any?>,
)
