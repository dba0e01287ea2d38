//! Starts and stops a node or a standalone gateway.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use curlew_gateway::core::SharedEpoch;
use curlew_gateway::{
    CrashGuard, Gateway, GatewayConfig, GatewayHandle, Metrics, RateLimits, TokenVerifier, Topology,
};
use curlew_replica::{
    CommittedLog, Integrations, LogMaintainer, ReplicaConfig, Router, WorkId, boot_from_disk,
};
use curlew_types::ClusterSecret;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::connector::NodeConnector;
use crate::crash_report::start_crash_reporter;
use crate::credential_budget::CredentialBudget;
use crate::directory_settings::SettingsFile;
use crate::disk::FileDisk;
use crate::dispatcher::{Dispatcher, ProcessEvent};
use crate::egress::Egress;
use crate::environment_file::EnvironmentFile;
use crate::epoch_files::EpochFiles;
use crate::error::NodeError;
use crate::jwks::LoginServices;
use crate::link_poller::LinkPoller;
use crate::logging::initialize_logging;
use crate::machine_thread::spawn_machine;
use crate::memory_limit::read_memory_limit_bytes;
use crate::mismatch_file::attach_mismatch_file;
use crate::options::{ServerOptions, count_cores};
use crate::peer_loop::PeerLoop;
use crate::rechecker::spawn_rechecker;
use crate::secret_file::{read_secret, watch_secret};
use crate::shared_machine::spawn_shared_machine;
use crate::shutdown::stop_node;
use crate::spawn::spawn_thread;
use crate::tls::prepare_tls;
use crate::token_checks::NodeAuthority;
use crate::top_level_budgets::TopLevelBudgets;
use crate::transport::{PeerTransport, TransportConfig};
use crate::workers::{spawn_inspector, spawn_subscriptions, spawn_workers};
use crate::{GatewayOptions, NodeOptions};

/// A gateway's pools get the process's memory divided by these. A node needs most of it for its data.
const EMBEDDED_GATEWAY_MEMORY_DIVISOR: u64 = 8;
const STANDALONE_GATEWAY_MEMORY_DIVISOR: u64 = 2;

/// A node with less memory uses no huge pages. Its threads fill them so sparsely that they double its resident size.
const MIN_HUGE_PAGE_MEMORY_BYTES: u64 = 2 << 30;

/// How long a killed predecessor may take to release the data directory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// The trees return at most 40 MiB a second to the kernel. A virtual machine that reports free pages to its host
/// loses its network while it does so, for as long as an election timeout after a large release. See journal/fleet.md.
const UNMAP_INTERVAL: Duration = Duration::from_millis(50);

/// The highest nice value.
#[cfg(target_os = "linux")]
const LOWEST_PRIORITY: i32 = 19;

/// Runs a node until SIGTERM or SIGINT, then hands over and drains. The caller then calls
/// [`finish_logging`](crate::finish_logging), and exits the process.
pub fn run_node(options: NodeOptions) -> Result<(), NodeError> {
    curlew_btree::set_hash_seed(rand::random());
    let mut config = options.create_replica_config()?;
    let metrics = prepare_process(&options.server)?;
    if config.size_limit.memory_bytes < MIN_HUGE_PAGE_MEMORY_BYTES {
        disable_huge_pages();
    }
    let secret = read_secret(&options.server.secret_file, ClusterSecret::parse)?;
    let tokens = TokenVerifier::new(secret.clone(), LoginServices::start(&options.server.login)?);
    let environment_file = EnvironmentFile::load(&options)?;
    let disk = FileDisk::open(&options.data_dir, LOCK_TIMEOUT)?;
    if !disk.has_birth_times() {
        tracing::warn!(
            "the file system of --data-dir records no birth times, so a copy of the directory is detected only if \
             its inode numbers differ; never restore a copy, and empty the directory instead"
        );
    }
    let settings_file = SettingsFile::open(&options.data_dir, config.peers.values(), secret.clone());
    config.has_foreign_settings = settings_file.is_foreign();
    let peer_socket = bind_socket(&options.peer_listen)?;
    let transport_config = TransportConfig {
        advertised_address: config.peers.get(&config.name).cloned(),
        ..TransportConfig::new(config.name.clone(), secret)
    };

    let compiler = curlew_script::Compiler::new(!options.no_compile);
    attach_mismatch_file(&compiler, &options.data_dir, env!("CARGO_PKG_VERSION"));

    // The router and the gateway start first, so that `/v1/status` answers while the disk is read.
    let router = Router::new(&config);
    let dispatcher = Arc::new(Dispatcher::new(
        config.name.clone(),
        &metrics,
        router.get_receiver(),
        LinkPoller::new()?,
        compiler,
        TopLevelBudgets::new(&config),
    ));
    spawn_shared_machine("router", router, |dispatcher| &dispatcher.router, &dispatcher);
    spawn_inspector(&dispatcher, run_parallel);
    start_crash_reporter(&options.data_dir, &dispatcher)?;
    if let Some(memory_bytes) = options.read_memory_bytes() {
        curlew_script::limit_call_memory(memory_bytes);
    }
    spawn_workers(&dispatcher, options.get_query_thread_count(), options.get_speculation_thread_count());
    spawn_rechecker(&dispatcher, &metrics);
    spawn_subscriptions(&dispatcher, &config, options.get_watch_thread_count());
    dispatcher.egress.get_or_init(|| {
        Egress::new(&options.allow_egress, &metrics, Arc::clone(&dispatcher.mailboxes.integrations))
    });
    let integrations = Integrations::new(&config, dispatcher.receiver.clone());
    spawn_machine("integrations", integrations, |mailboxes| &mailboxes.integrations, &dispatcher);
    if let Some(file) = environment_file {
        file.watch_changes(transport_config.secret.clone(), Arc::clone(&dispatcher));
    }
    let (reserve_owner, memory_bytes) = (Arc::clone(&dispatcher), options.read_memory_bytes().unwrap_or(0));
    spawn_thread("heap-reserve", move || reserve_owner.heap_reserve.run_thread(memory_bytes));
    let connector = NodeConnector {
        local_node: Some(Arc::clone(&dispatcher)),
        transport_config: transport_config.clone(),
        node_authority: None,
    };
    let gateway_bytes = options.read_memory_bytes().map(|bytes| bytes / EMBEDDED_GATEWAY_MEMORY_DIVISOR);
    let epoch_files = EpochFiles::open_embedded(&options.data_dir);
    let gateway = start_gateway(
        &options.server,
        Topology::Embedded,
        epoch_files.inspect_err(|error| tracing::error!("{error}")).ok(),
        gateway_bytes,
        tokens.clone(),
        connector,
        metrics,
    )?;
    start_storage_machines(&config, disk, transport_config, peer_socket, tokens, &dispatcher)?;
    settings_file.watch_settings(Arc::clone(&dispatcher));

    let (mut signals, signal_dispatcher) = (Signals::new([SIGTERM, SIGINT])?, Arc::clone(&dispatcher));
    spawn_thread("signals", move || {
        signals.forever().for_each(|_| signal_dispatcher.mailboxes.process.send(ProcessEvent::Terminate));
    });
    let events = &dispatcher.mailboxes.process;
    if let Some(ProcessEvent::Fatal(reason)) = events.receive(None) {
        return Err(NodeError::Fatal(reason));
    }
    stop_node(&dispatcher, gateway)
}

/// Runs a standalone gateway until SIGTERM or SIGINT, then drains it.
pub fn run_gateway(options: GatewayOptions) -> Result<(), NodeError> {
    let metrics = prepare_process(&options.server)?;
    let secret = read_secret(&options.server.secret_file, ClusterSecret::parse_for_gateway)?;
    // The allocator asks for huge pages, which suit a node's rows. Here they triple the memory per connection.
    disable_huge_pages();
    let mut signals = Signals::new([SIGTERM, SIGINT])?;
    let transport_config = TransportConfig::new(options.name, secret.clone());
    let addresses: Vec<_> = options.nodes.into_iter().map(Arc::from).collect();
    let node_authority = (secret.is_gateway_credential())
        .then(|| NodeAuthority::start(transport_config.clone(), addresses.clone()));
    let authority = match &node_authority {
        Some(_) if options.server.login.jwks_url.is_some() || options.server.login.login_file.is_some() => {
            let reason = "nodes verify the tokens of a gateway with a gateway credential, so pass it to them";
            return Err(NodeError::KeySet(reason.to_owned()));
        }
        Some(authority) => Some(Arc::clone(authority) as _),
        None => LoginServices::start(&options.server.login)?,
    };
    let connector = NodeConnector { local_node: None, transport_config, node_authority };
    let tokens = TokenVerifier::new(secret, authority);
    let gateway_bytes = read_memory_limit_bytes().map(|bytes| bytes / STANDALONE_GATEWAY_MEMORY_DIVISOR);
    let epoch_files = match &options.state_dir {
        Some(directory) => Some(EpochFiles::open(directory, &options.server.listen)?),
        None => EpochFiles::open_default(&options.server.listen)?,
    };
    let gateway = start_gateway(
        &options.server,
        Topology::Standalone(addresses),
        epoch_files.map(EpochFiles::reserve_space),
        gateway_bytes,
        tokens,
        connector,
        metrics,
    )?;
    signals.forever().next();
    gateway.drain();
    Ok(())
}

/// Sets up what every server process needs, and returns its metrics.
fn prepare_process(options: &ServerOptions) -> io::Result<Metrics> {
    // This replaces the default action, which ends the process. `prepare_tls` adds the reload.
    signal_hook::flag::register(SIGHUP, Arc::default())?;
    let metrics = Metrics::default();
    initialize_logging(options.log_format, &options.log_level, &metrics);
    // The usual soft limit of 1,024 descriptors suits `select`, which is not used. The hard limit stays.
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(%error, "cannot raise the soft limit on open files to the hard limit");
    }
    Ok(metrics)
}

fn disable_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot disable transparent huge pages");
    }
}

fn bind_socket(address: &str) -> Result<TcpListener, NodeError> {
    TcpListener::bind(address).map_err(|reason| NodeError::Listen { address: address.to_owned(), reason })
}

fn start_gateway(
    options: &ServerOptions,
    topology: Topology,
    epoch_files: Option<EpochFiles>,
    memory_budget_bytes: Option<u64>,
    tokens: TokenVerifier,
    connector: NodeConnector,
    metrics: Metrics,
) -> Result<GatewayHandle, NodeError> {
    watch_secret(&options.secret_file, &connector.transport_config);
    let name = connector.transport_config.name.clone();
    let rate_limits = RateLimits::new(options.max_calls_per_s, options.max_joins_per_s);
    let config = GatewayConfig { rate_limits, metrics, ..GatewayConfig::new(name, tokens, topology) };
    let listener = bind_socket(&options.listen)?;
    let mut config = GatewayConfig {
        certificates: prepare_tls(&options.tls, listener.local_addr()?)?,
        max_pacing_delay: options.max_pacing_delay_ms.map_or(config.max_pacing_delay, Duration::from_millis),
        shard_count: options
            .gateway_threads
            .map_or_else(|| Gateway::choose_shard_count(&config.topology, count_cores()), usize::from),
        zone: options.zone.clone(),
        slow_call_time: Duration::from_millis(options.slow_call_ms),
        allowed_origins: options.allow_origin.clone(),
        shared_epoch: Arc::new(
            epoch_files.map(|files| SharedEpoch::with_store(Box::new(files))).unwrap_or_default(),
        ),
        crash_guard: (connector.local_node.as_ref())
            .map_or_else(CrashGuard::default, |node| CrashGuard::new(node.blamed_inputs)),
        allows_io_uring: !options.no_io_uring,
        ..config
    };
    config.limit_memory(memory_budget_bytes.map_or(usize::MAX, |bytes| bytes as usize));
    let gateway = Gateway::start(config, listener, Arc::new(connector))?;
    tracing::info!(address = %gateway.get_local_address(), "listening for clients");
    Ok(gateway)
}

fn start_storage_machines(
    config: &ReplicaConfig,
    disk: FileDisk,
    transport_config: TransportConfig,
    peer_socket: TcpListener,
    tokens: TokenVerifier,
    dispatcher: &Arc<Dispatcher>,
) -> Result<(), NodeError> {
    let mut outbox = dispatcher.create_outbox();
    let read_clock = || dispatcher.read_clocks().monotonic;
    let machines = boot_from_disk(config, Arc::new(disk), run_parallel, read_clock, &mut outbox)?;
    dispatcher.wake_threads(dispatcher.deliver_outputs(&mut outbox));

    let (idle_timeout, link_dispatcher) = (transport_config.idle_timeout, Arc::clone(dispatcher));
    spawn_thread("link-timeouts", move || {
        loop {
            std::thread::sleep(idle_timeout / 3);
            link_dispatcher.poller.close_silent_links(idle_timeout);
        }
    });
    let transport = PeerTransport::start(
        transport_config,
        peer_socket,
        PeerLoop::start(
            dispatcher,
            tokens,
            CredentialBudget::new(config.size_limit.memory_bytes),
            idle_timeout,
        )?,
    )?;
    dispatcher.transport.get_or_init(|| transport);
    spawn_shared_machine("log-writer", machines.log_writer, |dispatcher| &dispatcher.log_writer, dispatcher);
    spawn_machine(
        "log-maintainer",
        LogMaintainer::default(),
        |mailboxes| &mailboxes.log_maintainer,
        dispatcher,
    );
    spawn_machine(
        "committed-log",
        CommittedLog::new(config),
        |mailboxes| &mailboxes.committed_log,
        dispatcher,
    );
    spawn_shared_machine("applier", machines.applier, |dispatcher| &dispatcher.applier, dispatcher);
    // Half of the cores stay free for queries and replication while a batch is applied.
    for index in 0..(count_cores() / 2).saturating_sub(1).min(curlew_state::MAX_APPLY_HELPER_COUNT) {
        spawn_thread("apply-helper", move || curlew_state::run_apply_helper(index));
    }
    spawn_thread("tree-memory", || curlew_btree::supply_tree_memory(|| std::thread::sleep(UNMAP_INTERVAL)));
    spawn_machine("checkpointer", machines.checkpointer, |mailboxes| &mailboxes.checkpointer, dispatcher);
    spawn_shared_machine("driver", machines.driver, |dispatcher| &dispatcher.driver, dispatcher);
    Ok(())
}

/// Calls `run` with each index below `count`, on all cores.
/// Its threads have the lowest priority, so that loading or hashing the state delays no commit. A crash of one
/// blames the caller's work.
pub fn run_parallel(count: usize, run: &(dyn Fn(usize) + Sync)) {
    let (next_index, work_id) = (AtomicUsize::new(0), WorkId::get_running());
    let take_index = || Some(next_index.fetch_add(1, Ordering::Relaxed)).filter(|index| *index < count);
    std::thread::scope(|scope| {
        for _ in 0..count.min(count_cores()) {
            scope.spawn(|| {
                // Only Linux gives each thread a priority of its own. A failure costs latency, and nothing else.
                #[cfg(target_os = "linux")]
                let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), LOWEST_PRIORITY);
                WorkId::replace_running(work_id);
                std::iter::from_fn(take_index).for_each(run);
            });
        }
    });
}
