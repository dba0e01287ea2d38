// The settings of a client.

package dev.curlew

import dev.curlew.ffi.NativeOptions
import java.io.File
import java.security.KeyStore
import java.security.cert.X509Certificate
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager
import kotlin.time.Duration
import kotlin.time.Duration.Companion.seconds

public class ClientOptions(
    /** One token. The client closes when it expires. */
    public val token: String? = null,
    /** It is called at the start and before each expiry, and again if it throws or takes over 10 s. */
    public val tokenProvider: (suspend () -> String)? = null,
    /** The user to whom the calls belong. A client with a [tokenProvider] and a [storeDirectory] needs it. */
    public val subject: String? = null,
    /** Where mutations are saved before their first send. One client at a time uses it, always for the same user. */
    public val storeDirectory: File? = null,
    /** How long a call or join is retried. With [Duration.INFINITE], it waits through any time offline. */
    public val timeout: Duration = 30.seconds,
    /** The silence after which the client pings its node. By default, an idle client lets the radio sleep. */
    public val heartbeat: Duration = Duration.INFINITE,
    /** With `false`, a request that a node refuses as `overloaded` fails at once. */
    public val retriesOverloaded: Boolean = true,
    /** The number of pending requests past which new ones fail with `overloaded`. */
    public val maxPendingRequests: Int = 16_384,
    /** The same for their total size. */
    public val maxPendingBytes: Int = 64 shl 20,
    /** The unread items past which a subscription is removed from its rooms with `overloaded`. */
    public val maxBufferedItems: Int = 65_536,
    /** The certificate authorities that TLS trusts, in place of the platform's. */
    public val trustedCertificates: List<X509Certificate>? = null,
) {
    init {
        require(token == null || tokenProvider == null) { "token and tokenProvider exclude each other" }
        require(timeout.isPositive()) { "timeout is $timeout, expected a positive duration" }
        require(heartbeat.isPositive()) { "heartbeat is $heartbeat, expected a positive duration" }
        require(maxPendingRequests > 0) { "maxPendingRequests is $maxPendingRequests, expected a positive number" }
        require(maxPendingBytes > 0) { "maxPendingBytes is $maxPendingBytes, expected a positive number" }
        require(maxBufferedItems > 0) { "maxBufferedItems is $maxBufferedItems, expected a positive number" }
    }

    internal fun toNative(urls: List<String>): NativeOptions {
        val hasTls = urls.any { it.substringBefore(':').trim().lowercase() in setOf("https", "wss") }
        return NativeOptions(
            urls = urls,
            token = token,
            hasTokenProvider = tokenProvider != null,
            subject = subject,
            storeDirectory = storeDirectory?.path,
            savesOutcomes = true,
            trustedCertificates = if (hasTls) (trustedCertificates ?: listPlatformRoots()).map { it.encoded } else null,
            heartbeatMs = heartbeat.takeIf { it.isFinite() }?.inWholeMilliseconds?.toULong(),
            retriesOverloaded = retriesOverloaded,
            maxPendingRequests = maxPendingRequests.toUInt(),
            maxPendingBytes = maxPendingBytes.toUInt(),
        )
    }
}

private fun listPlatformRoots(): List<X509Certificate> {
    val factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm())
    factory.init(null as KeyStore?)
    return factory.trustManagers.filterIsInstance<X509TrustManager>().flatMap { it.acceptedIssuers.asList() }
}

/** The native client takes 0 as infinite. */
internal fun convertTimeout(timeout: Duration): ULong {
    require(timeout.isPositive()) { "timeout is $timeout, expected a positive duration" }
    return if (timeout.isInfinite()) 0u else timeout.inWholeMilliseconds.coerceAtLeast(1).toULong()
}
