//! A gateway's settings.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use curlew_types::NodeName;
use curlew_types::limits::MAX_OUTPUT_BYTES_PER_CALL;

use crate::{CertificateStore, CrashGuard, OriginPattern, TokenVerifier};

/// The default of [`GatewayConfig::link_window_bytes`].
pub const DEFAULT_LINK_WINDOW_BYTES: u64 = curlew_protocol::flow_control::REQUEST_WINDOW_BYTES;
/// A result of the largest size fits, even as JSON with an escape for each byte.
const MIN_POOL_BYTES: usize = 8 * MAX_OUTPUT_BYTES_PER_CALL;
const MIN_SHARD_POOL_BYTES: usize = 2 * MAX_OUTPUT_BYTES_PER_CALL;
/// The most that an HTTP connection holds outside the pools: its task, hyper's buffers, and a small head and body.
const HTTP_CONNECTION_BYTES: usize = 64 << 10;
/// The HTTP connections together may hold as much as this many pools for rooms.
const HTTP_CONNECTION_POOL_COUNT: usize = 4;

/// The nodes that a gateway starts from. It learns the other members from them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Topology {
    /// The gateway runs inside a node, and prefers it.
    Embedded,
    /// The gateway runs alone, against these `HOST:PORT` peer addresses.
    Standalone(Vec<Arc<str>>),
}

/// A gateway's settings. Budgets are for the whole process, and its shards take equal shares.
#[derive(Clone)]
pub struct GatewayConfig {
    /// The name of the embedding node, or of the standalone gateway.
    pub name: NodeName,
    /// The zone whose nodes the gateway prefers.
    pub zone: Option<Arc<str>>,
    /// Verifies clients' tokens.
    pub tokens: TokenVerifier,
    /// Refuses the inputs in which a node has crashed.
    pub crash_guard: CrashGuard,
    /// The origins of the web pages that may use the gateway, besides its own.
    pub allowed_origins: Vec<OriginPattern>,
    /// The nodes to use.
    pub topology: Topology,
    /// The certificate with which every client must use TLS. Without one, clients use plain text.
    pub certificates: Option<Arc<CertificateStore>>,
    /// How long a connection may take to complete its TLS handshake.
    pub tls_handshake_timeout: Duration,
    /// The threads that own WebSocket and Server-Sent Events connections, each with its own link.
    pub shard_count: usize,
    /// The threads that accept connections and parse HTTP requests.
    pub http_thread_count: usize,
    /// The client connections that may be open at once. The process's limit on descriptors, less a reserve,
    /// applies too.
    pub max_connection_count: usize,
    /// Those of them that may be HTTP connections, which have not become a WebSocket or an event stream.
    pub max_http_connection_count: usize,
    /// How often each connection gets a heartbeat. A client that is silent for twice as long is
    /// disconnected.
    pub heartbeat_interval: Duration,
    /// How long a WebSocket may stay open without `hello`.
    pub hello_timeout: Duration,
    /// How long the gateway waits for an HTTP request's head, and again for its body.
    pub request_read_timeout: Duration,
    /// The time without a transfer on an HTTP connection that shows a pause of the gateway, after which the connection's
    /// calls and admin requests are refused. It must exceed `request_read_timeout` and `stall_timeout`.
    pub max_transfer_gap: Duration,
    /// How long a connection's socket may accept no bytes before it is disconnected.
    pub stall_timeout: Duration,
    /// The longest period over which a draining gateway sends its connections away.
    pub max_drain_spread: Duration,
    /// The connections that another gateway must have fewer, before this one sheds any.
    pub min_connection_surplus: u64,
    /// The socket writes per second past which hot rooms' deliveries are delayed and batched.
    pub paced_writes_per_s: u64,
    /// The longest that pacing delays a delivery.
    pub max_pacing_delay: Duration,
    /// The time from which a call is logged as slow.
    pub slow_call_time: Duration,
    /// A room is hot while it owes a shard's listeners more than this many deliveries in 100 ms.
    pub hot_delivery_count: u32,
    /// From this many deliveries of quiet rooms' events in 100 ms, a shard writes a frequent listener's events together.
    pub coalescing_delivery_count: u32,
    /// The share of a core past which a shard is *busy*, and lets other threads make writes.
    pub max_shard_cpu_share: f64,
    /// The most writes that a busy shard makes itself when they are due together, and the most listeners of hot
    /// rooms that it writes to itself.
    pub max_shard_write_count: usize,
    /// The bytes that a shard may send to hot rooms' listeners in each round trip to its node, however long
    /// the network's queue is.
    pub min_hot_window_bytes: u64,
    /// Whether writes are batched through io_uring where the kernel permits it.
    pub allows_io_uring: bool,
    /// The rate at which resumed and slow listeners are served from the history.
    pub history_bytes_per_s: u64,
    /// The size of the shared room buffers.
    pub room_buffer_bytes: usize,
    /// The size of each of these pools: unanswered requests, partly received or queued requests, and output
    /// that sockets have not accepted. HTTP has its own pools for the last two.
    pub queue_bytes: usize,
    /// The size of the pool for the rooms that connections are in, and for their watches.
    pub room_pool_bytes: usize,
    /// The size of the live queries' results.
    pub watch_result_bytes: usize,
    /// The bytes of requests that one link carries ahead of its node's confirmation.
    pub link_window_bytes: u64,
    /// Each caller's calls and joins per second. The shards share it.
    pub rate_limits: crate::RateLimits,
    /// Counts the connections of all shards, so no other gateway may use it.
    pub connections: Arc<crate::core::ConnectionCounter>,
    /// Counts the output that the sockets of all shards have not accepted, so no other gateway may use it.
    pub output_bytes: Arc<AtomicUsize>,
    /// The epoch that all shards follow, so no other gateway may use it.
    pub shared_epoch: Arc<crate::core::SharedEpoch>,
    /// What `/metrics` serves. The gateway adds its own metrics, so no other gateway may use them.
    pub metrics: crate::Metrics,
}

impl GatewayConfig {
    /// Returns the default settings.
    pub fn new(name: NodeName, tokens: TokenVerifier, topology: Topology) -> Self {
        Self {
            name,
            zone: None,
            tokens,
            crash_guard: CrashGuard::default(),
            allowed_origins: Vec::new(),
            topology,
            certificates: None,
            tls_handshake_timeout: Duration::from_secs(10),
            shard_count: 4,
            http_thread_count: 2,
            max_connection_count: 1 << 20,
            max_http_connection_count: 1 << 20,
            heartbeat_interval: Duration::from_secs(10),
            hello_timeout: Duration::from_secs(10),
            request_read_timeout: Duration::from_secs(30),
            max_transfer_gap: Duration::from_secs(40),
            stall_timeout: Duration::from_secs(30),
            max_drain_spread: Duration::from_secs(10),
            min_connection_surplus: 32,
            paced_writes_per_s: 10_000,
            slow_call_time: Duration::from_millis(50),
            max_pacing_delay: Duration::from_millis(90),
            hot_delivery_count: 256,
            coalescing_delivery_count: 600,
            max_shard_cpu_share: 0.7,
            max_shard_write_count: 64,
            min_hot_window_bytes: 64 << 10,
            allows_io_uring: true,
            history_bytes_per_s: 128 << 20,
            room_buffer_bytes: 256 << 20,
            queue_bytes: 1 << 30,
            room_pool_bytes: 1 << 30,
            watch_result_bytes: 1 << 30,
            link_window_bytes: DEFAULT_LINK_WINDOW_BYTES,
            rate_limits: crate::RateLimits::default(),
            connections: Arc::default(),
            output_bytes: Arc::default(),
            shared_epoch: Arc::default(),
            metrics: crate::Metrics::default(),
        }
    }

    /// Lowers the five pools and the room buffers to about `budget_bytes` together. A shard's share of a pool
    /// still holds the largest message, so set `shard_count` first. The room pool and the live queries' results
    /// each get a further sixth, with no maximum, because their use grows with the connections. So does the
    /// limit on HTTP connections.
    pub fn limit_memory(&mut self, budget_bytes: usize) {
        let min_pool_bytes = MIN_POOL_BYTES.max(self.shard_count * MIN_SHARD_POOL_BYTES);
        self.room_pool_bytes = (budget_bytes / 6).max(min_pool_bytes);
        self.watch_result_bytes = self.room_pool_bytes;
        self.queue_bytes = self.queue_bytes.min(self.room_pool_bytes);
        let http_connection_count = self.room_pool_bytes / HTTP_CONNECTION_BYTES * HTTP_CONNECTION_POOL_COUNT;
        self.max_http_connection_count = self.max_http_connection_count.min(http_connection_count);
        self.room_buffer_bytes = self.room_buffer_bytes.min(budget_bytes / 6);
    }
}
