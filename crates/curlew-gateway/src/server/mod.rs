//! Runs a gateway: starts its threads, and stops them.
//!
//! An HTTP server accepts every connection. It passes calls to a shard's mailbox, and gives WebSocket and
//! Server-Sent Events sockets to a shard for good.

mod accept;
mod accept_queue;
mod body;
mod client_loss;
mod console;
mod cpu_budget;
mod endpoints;
mod http_connections;
mod http_head;
mod http_stream;
mod input_age;
mod input_backlog;
mod lifecycle;
mod links;
mod log_stream;
mod mailbox;
mod metrics;
mod routes;
mod send_ring;
mod shard;
mod socket;
mod spawn;
mod tcp_info;
mod tls;
mod token_workers;
mod write_batch;
mod write_threads;
mod writer;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use curlew_types::limits::CALL_TIMEOUT_MS;
use tokio::sync::watch;

use self::accept::ConnectionLimits;
use self::client_loss::LossSampler;
use self::lifecycle::Lifecycle;
use self::mailbox::{Mailbox, ShardMessage};
use self::metrics::ShardMetrics;
use self::routes::Router;
use self::shard::Shard;
use self::spawn::spawn_thread;
pub use self::tcp_info::{TcpInfo, read_tcp_info};
use self::tls::Handshaker;
use self::token_workers::TokenWorkers;
use self::write_threads::WriteThreads;
use crate::{Connector, DescriptorRange, GatewayConfig, Topology};

/// How long a drain waits after its spread: until every call has timed out and been answered.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(CALL_TIMEOUT_MS + 2_000);
/// Room for a reconnection storm. The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 16_384;

/// With other threads for its writes, a shard keeps up with a call a second from each of this many connections.
const CONNECTIONS_PER_SHARD: usize = 20_000;

/// Starts gateways.
#[derive(Debug)]
pub struct Gateway;

impl Gateway {
    /// Returns the default [`GatewayConfig::shard_count`] on a machine with `core_count` cores.
    ///
    /// An embedded gateway leaves cores to its node. A standalone one has no more shards than its sockets
    /// need, because each link to another process costs writes and wake-ups at both ends.
    pub fn choose_shard_count(topology: &Topology, core_count: usize) -> usize {
        match topology {
            Topology::Embedded => (core_count / 2).clamp(1, 4),
            Topology::Standalone(_) => {
                DescriptorRange::for_clients().end.div_ceil(CONNECTIONS_PER_SHARD).min(core_count).clamp(1, 8)
            }
        }
    }

    /// Serves clients on `listener`, on threads of its own, until the handle is drained or dropped.
    pub fn start(
        config: GatewayConfig,
        listener: TcpListener,
        connector: Arc<dyn Connector>,
    ) -> io::Result<GatewayHandle> {
        if config.shard_count == 0 || config.http_thread_count == 0 || config.heartbeat_interval.is_zero() {
            let message = "shard_count, http_thread_count and heartbeat_interval must be positive";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        listener.set_nonblocking(true)?;
        socket2::SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
        // If a later step fails, dropping the handle stops the threads that have started.
        let mut handle = GatewayHandle {
            local_address: listener.local_addr()?,
            drain_timeout: config.max_drain_spread + crate::core::MOVE_TIMEOUT + DRAIN_TIMEOUT,
            lifecycle: watch::Sender::new(Lifecycle::Serving),
            http_thread: None,
            shards: Vec::new(),
        };
        let token_workers = TokenWorkers::start(&config)?;
        let metrics = ShardMetrics::register(&config.metrics);
        let write_threads = WriteThreads::start(&config)?;
        let (loss_window, answer_bytes) = (Arc::default(), Arc::default());
        for index in 0..config.shard_count {
            let loss_sampler = LossSampler::new(Arc::clone(&loss_window));
            let shard = Shard::new(
                config.clone(),
                connector.clone(),
                metrics.clone(),
                token_workers.clone(),
                loss_sampler,
                Arc::clone(&answer_bytes),
            )?;
            let (mailbox, write_threads) = (shard.get_mailbox(), write_threads.clone());
            handle
                .shards
                .push((mailbox, spawn_thread(format!("gateway-{index}"), move || shard.run(write_threads))?));
        }
        let mailboxes = handle.shards.iter().map(|(mailbox, _)| mailbox.clone()).collect();
        let router = Arc::new(Router::new(&config, mailboxes, token_workers));
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(config.http_thread_count)
            .thread_name("gateway-http")
            .enable_all()
            .build()?;
        let listener = {
            let _context = runtime.enter();
            tokio::net::TcpListener::from_std(listener)?
        };
        let max_connection_count = config.max_connection_count.min(DescriptorRange::for_clients().end);
        let limits = ConnectionLimits {
            total_count: max_connection_count,
            http_count: config.max_http_connection_count,
        };
        let handshaker =
            config.certificates.map(|store| Arc::new(Handshaker::new(store, config.tls_handshake_timeout)));
        let server = accept::serve(listener, handshaker, router, limits, handle.lifecycle.subscribe());
        handle.http_thread =
            Some(spawn_thread("gateway-accept".to_owned(), move || runtime.block_on(server))?);
        Ok(handle)
    }
}

/// A running gateway. Dropping it closes every connection at once.
pub struct GatewayHandle {
    local_address: SocketAddr,
    drain_timeout: Duration,
    lifecycle: watch::Sender<Lifecycle>,
    http_thread: Option<JoinHandle<()>>,
    shards: Vec<(Arc<Mailbox>, JoinHandle<()>)>,
}

impl GatewayHandle {
    /// Returns the address on which the gateway listens.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Stops accepting, answers the pending calls, sends the clients elsewhere within
    /// [`GatewayConfig::max_drain_spread`], and blocks until the gateway has stopped.
    pub fn drain(mut self) {
        for (mailbox, _) in &self.shards {
            mailbox.push(ShardMessage::Drain);
        }
        self.stop(Instant::now() + self.drain_timeout);
    }

    /// Stops each thread once it is idle, or at `deadline`. Shards go last, because HTTP calls need them.
    fn stop(&mut self, deadline: Instant) {
        self.lifecycle.send_replace(Lifecycle::Stopping { deadline });
        let join_thread = |thread: JoinHandle<()>| thread.join().expect("a panic aborts the process");
        self.http_thread.take().into_iter().for_each(join_thread);
        for (mailbox, _) in &self.shards {
            mailbox.push(ShardMessage::Stop { deadline });
        }
        self.shards.drain(..).map(|(_, thread)| thread).for_each(join_thread);
    }
}

impl Drop for GatewayHandle {
    fn drop(&mut self) {
        self.stop(Instant::now());
    }
}
