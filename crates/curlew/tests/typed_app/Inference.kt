// Checks the Kotlin client's API, and the code that `curlew codegen` writes, against a node with this application.
//
// Arguments: URL STORE_DIRECTORY TLS_URL CERTIFICATE_FILE

import api.ItemsChange
import api.ItemsRowSizes
import api.ItemsRowState
import api.PutItemSizes
import api.ShelfChangeEvent
import api.list
import api.putItem
import api.shelf
import dev.curlew.ClientOptions
import dev.curlew.ConnectionState
import dev.curlew.CurlewClient
import dev.curlew.CurlewException
import dev.curlew.DecodingException
import dev.curlew.ErrorOutcome
import dev.curlew.MutationCall
import dev.curlew.Provided
import dev.curlew.QueryCall
import dev.curlew.Room
import dev.curlew.RoomItem
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.async
import kotlinx.coroutines.awaitAll
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.onEach
import kotlinx.coroutines.flow.produceIn
import kotlinx.coroutines.flow.toList
import kotlinx.coroutines.withContext
import kotlinx.coroutines.withTimeout
import java.io.File
import java.io.IOException
import java.security.cert.CertificateFactory
import java.security.cert.X509Certificate
import java.util.concurrent.ConcurrentHashMap

private val OFFLINE_URLS = listOf("http://127.0.0.1:0")

private fun checkEqual(actual: Any?, expected: Any?) = check(actual == expected) { "got $actual, expected $expected" }

private inline fun <reified Expected : Throwable> checkThrows(action: () -> Unit): Expected {
    val error = runCatching(action).exceptionOrNull()
    return error as? Expected ?: throw IllegalStateException("expected ${Expected::class.java.name}", error)
}

private suspend fun checkGeneratedCode(client: CurlewClient) = coroutineScope {
    checkEqual(client.query(list()), listOf(5L, 7L))
    checkEqual(client.watch(list(from = 1, getHTTPStatus = Provided(null))).first().result, listOf(1L, null))
    val items = client.join(shelf(true), query = list()).produceIn(this)
    checkEqual((items.receive() as RoomItem.Joined).result, listOf(5L, 7L))
    val row = client.mutate(
        putItem("a\$", Long.MIN_VALUE, photo = byteArrayOf(-1), sizes = listOf(PutItemSizes(2.0), null)),
    )
    checkEqual(listOf(row.code, row.state, row.photo?.single()?.toInt()), listOf(Long.MIN_VALUE, ItemsRowState.NEW, -1))
    val change = ((items.receive() as RoomItem.Event).data as ShelfChangeEvent).data as ItemsChange
    checkEqual(change.key, listOf("a\$", Long.MIN_VALUE))
    checkEqual(change.row?.sizes, listOf(ItemsRowSizes(2.0, true), null))
    items.cancel()
    checkEqual(client.mutate(putItem("b", 1, ItemsRowState.SAY__OLD__)).state.value, "say \"old\"\\")
    checkEqual(
        checkThrows<DecodingException> {
            client.query(QueryCall("list", emptyMap()) { it as Long })
        }.value,
        listOf(5L, 7L),
    )
}

private suspend fun checkRefusals(client: CurlewClient) {
    val cycle = mutableListOf<Any?>().also { it.add(it) }
    for (value in listOf(Double.NaN, "\ud800", mapOf(1 to 2), setOf(1), File("a"), cycle)) {
        val error =
            checkThrows<CurlewException> { client.mutate(MutationCall("putItem", mapOf("items" to listOf(value)))) }
        check(error.message.orEmpty().startsWith("invalid_arguments: args.items[0]")) { error }
    }
    checkEqual(
        checkThrows<CurlewException> {
            client.mutate(putItem("a", 1, photo = ByteArray(5 shl 20)))
        }.code,
        "request_too_large",
    )
    checkEqual(checkThrows<CurlewException> { client.join(Room("missing")).first() }.code, "unknown_room")
    checkThrows<IllegalArgumentException> { CurlewClient(listOf("ftp://127.0.0.1")) }
    checkThrows<IllegalArgumentException> { CurlewClient(emptyList()) }
}

private suspend fun checkNotices(client: CurlewClient) = coroutineScope {
    for (notifyClient in listOf(client::notifyNetworkChanged, client::notifyResumed)) {
        val reconnection = async(Dispatchers.Unconfined) { client.state.first { it is ConnectionState.Reconnecting } }
        notifyClient()
        reconnection.await()
        checkEqual(client.query(list()), listOf(5L, 7L))
    }
}

private suspend fun checkSlowCollector(urls: List<String>) =
    CurlewClient(urls, ClientOptions(maxBufferedItems = 2)).use { client ->
        val items = client.join(shelf(true)).onEach { item ->
            if (item !is RoomItem.Joined) return@onEach
            repeat(5) { client.mutate(putItem("slow", it.toLong())) }
            // A join follows the earlier events of its connection.
            client.join(shelf(false)).first()
        }.toList()
        checkEqual(items.count { it is RoomItem.Event }, 2)
        checkEqual((items.last() as RoomItem.Removal).error.code, "overloaded")
    }

private suspend fun checkCancelledProvider() {
    val secondCall = CompletableDeferred<Unit>()
    var callCount = 0
    suspend fun fetchToken(): String {
        if (++callCount == 2) secondCall.complete(Unit)
        return CompletableDeferred<String>().apply { cancel() }.await()
    }
    CurlewClient(OFFLINE_URLS, ClientOptions(tokenProvider = ::fetchToken)).use {
        withTimeout(9_000) { secondCall.await() }
    }
}

private suspend fun checkStore(urls: List<String>, directory: File) {
    val options = ClientOptions(storeDirectory = directory)
    val obstacle = File(directory, "curlew.log.new").apply { mkdirs() }
    val offlineClient = CurlewClient(OFFLINE_URLS, options)
    val outcome = offlineClient.mutateAsync(putItem("saved", 1))
    checkThrows<IOException> { offlineClient.awaitSaved() }
    check(offlineClient.storeError.value != null && obstacle.delete())
    offlineClient.storeError.first { it == null }
    checkThrows<IOException> { CurlewClient(urls, options) }
    checkThrows<IOException> { CurlewClient.removeStore(directory) }
    offlineClient.mutateAsync(putItem("saved", 2))
    offlineClient.closeAndJoin()
    offlineClient.awaitSaved()
    checkEqual(checkThrows<CurlewException> { outcome.await() }.outcome, ErrorOutcome.UNKNOWN)
    checkEqual(checkThrows<CurlewException> { offlineClient.query(list()) }.code, "unavailable")
    checkThrows<CurlewException> { CurlewClient(urls, ClientOptions(subject = "bob", storeDirectory = directory)) }
    val client = CurlewClient(urls, options)
    checkEqual(client.restoredMutations.map { (it.outcome.await() as Map<*, *>)["code"] }, listOf(1L, 2L))
    client.closeAndJoin()
    CurlewClient(urls, options).apply { checkEqual(restoredMutations.size, 0) }.closeAndJoin()
    File(directory, "curlew.log").writeText("corrupt")
    checkThrows<IOException> { CurlewClient(urls, options) }
    CurlewClient.removeStore(directory)
    CurlewClient(urls, options).closeAndJoin()
}

private suspend fun checkUnreadOutcomes(urls: List<String>, directory: File) {
    val options = ClientOptions(storeDirectory = directory)
    val first = CurlewClient(urls, options)
    val calls = listOf(putItem("unread", 1), MutationCall("missing"), putItem("read", 2))
    val outcomes = calls.map { first.mutateAsync(it) }
    outcomes.forEach { it.join() }
    awaitAll(outcomes.last())
    first.closeAndJoin()
    CurlewClient(OFFLINE_URLS, options).closeAndJoin()
    val second = CurlewClient(OFFLINE_URLS, options)
    checkEqual(second.restoredMutations.map { it.name }, listOf("putItem", "missing"))
    checkEqual((second.restoredMutations[0].outcome.await() as Map<*, *>)["code"], 1L)
    val error = checkThrows<CurlewException> { second.restoredMutations[1].outcome.await() }
    checkEqual(error.outcome, ErrorOutcome.NOT_EXECUTED)
    second.closeAndJoin()
    CurlewClient(urls, options).apply { checkEqual(restoredMutations.size, 0) }.closeAndJoin()
}

/** `Dispatchers.Unconfined` continues on the thread that ends a wait, as a caller without a dispatcher does. */
private suspend fun checkCallerThreads(urls: List<String>, directory: File) = withContext(Dispatchers.Unconfined) {
    val threadNames = ConcurrentHashMap<String, String>()
    fun recordThread(step: String) {
        threadNames.merge(step, Thread.currentThread().name, String::plus)
    }
    val client = CurlewClient(urls, ClientOptions(storeDirectory = directory))
    client.state.onEach { recordThread("state") }.first { it is ConnectionState.Connected }
    client.query(QueryCall("list", emptyMap()) { recordThread("decodeResult") })
    recordThread("query")
    runCatching { client.mutate(MutationCall("missing")) }
    recordThread("mutate")
    val outcome = client.mutateAsync(putItem("thread", 1))
    outcome.invokeOnCompletion { recordThread("invokeOnCompletion") }
    client.awaitSaved()
    recordThread("awaitSaved")
    awaitAll(outcome)
    recordThread("awaitAll")
    client.watch(list()).onEach { recordThread("watch") }.first()
    client.join(shelf(true)).onEach { recordThread("join") }.first()
    client.closeAndJoin()
    recordThread("closeAndJoin")
    checkEqual(threadNames.filterValues { "curlew-client" in it }.keys, emptySet<String>())
}

private suspend fun checkTls(urls: List<String>, certificateFile: File) {
    val certificate = certificateFile.inputStream().use(CertificateFactory.getInstance("X.509")::generateCertificate)
    val options = ClientOptions(trustedCertificates = listOf(certificate as X509Certificate))
    CurlewClient(urls, options).use { checkEqual(it.query(list()), listOf(5L, 7L)) }
    val state = CurlewClient(urls).use { client -> client.state.first { it != ConnectionState.Connecting } }
    check(state is ConnectionState.Reconnecting && "UnknownIssuer" in state.reason) { state }
}

suspend fun main(arguments: Array<String>) = withTimeout(90_000) {
    val urls = arguments.take(1)
    CurlewClient(urls).use { client ->
        checkGeneratedCode(client)
        checkRefusals(client)
        checkNotices(client)
    }
    checkSlowCollector(urls)
    checkCancelledProvider()
    checkStore(urls, File(arguments[1]))
    checkCallerThreads(urls, File(arguments[1], "threads"))
    checkUnreadOutcomes(urls, File(arguments[1], "outcomes"))
    checkTls(listOf(arguments[2]), File(arguments[3]))
}
