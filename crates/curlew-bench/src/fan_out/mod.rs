//! The `fan-out` profile: the broadcast load alone, on a one-node cluster and then on the peer.

mod bun;

use std::path::Path;
use std::time::Duration;

use curlew_launcher::{ClusterConfig, LocalCluster, ServerProcess, TlsFiles};
use curlew_types::ClusterSecret;
use serde::Serialize;
use serde_json::{Map, Value};

pub use self::bun::BunOptions;
use crate::broadcast::publisher::Destination;
use crate::broadcast::wire::Protocol;
use crate::broadcast::worker::ListenSetup;
use crate::broadcast::{Broadcast, BroadcastResults};
use crate::cluster::ClusterAccess;
use crate::error::require_option;
use crate::pool::PoolOptions;
use crate::profile::count_needed_gateways;
use crate::run::{START_DELAY_US, list_client_servers, read_secret, watch_for_exits};
use crate::summary::{
    BroadcastSummary, compute_rate, convert_to_ms, is_generator_saturated, list_fields, list_percentiles,
};
use crate::threads::KernelMeter;
use crate::usage::{MemoryGrowth, ProcessUsage, SAMPLE_INTERVAL};
use crate::workload::{MAX_SOCKETS_PER_PROCESS, WARM_UP_US};
use crate::{BenchError, BroadcastSpec, Clock, LocalOptions, Transport, Violations};

/// The parameters of a `fan-out` run.
#[derive(Clone, Debug)]
pub struct FanOut {
    /// The seed of the events' times, rooms and contents.
    pub seed: u64,
    /// The measured time, which follows a warm-up of 3 s.
    pub duration: Duration,
    /// The listeners and the events.
    pub spec: BroadcastSpec,
    /// Whether the clients of a local server connect over TLS.
    pub uses_tls: bool,
    /// How to run the peer after Curlew, if at all.
    pub peer: Option<BunOptions>,
    /// Where the listeners run.
    pub pool: PoolOptions,
}

/// The result of a `fan-out` run on one server. `docs/internals/benchmark.md` defines each field.
#[derive(Clone, Debug, Serialize)]
struct ServerSummary {
    violation_count: u64,
    late_share: Option<f64>,
    deliveries_per_s: f64,
    writes_per_s: Option<f64>,
    failed_write_count: Option<u64>,
    #[serde(flatten)]
    percentiles: Map<String, Value>,
    gap_count: usize,
    #[serde(flatten)]
    broadcast: BroadcastSummary,
    server_process_count: usize,
    server_cores: Option<f64>,
    max_rss_bytes: Option<u64>,
    rss_bytes_per_connection: Option<u64>,
    generator_cores: Option<f64>,
    generator_saturated: bool,
    clock_error_bound_ms: Option<f64>,
    #[serde(skip)]
    violations: Violations,
}

/// The result of a `fan-out` run.
#[derive(Clone, Debug)]
pub struct FanOutSummary {
    /// The fields that `docs/internals/benchmark.md` defines. The names of the peer's start with `peer_`.
    pub fields: Map<String, Value>,
    /// Curlew's violations.
    pub violations: Violations,
}

/// The processes under test.
struct Servers<'a> {
    access: &'a ClusterAccess,
    listener_urls: Vec<String>,
    destination: Destination,
    process_ids: Vec<u32>,
    /// Those that hold the listeners' connections.
    listener_process_ids: Vec<u32>,
}

impl FanOut {
    /// Returns the number of workers that the listeners need.
    pub fn count_needed_workers(spec: &BroadcastSpec, duration: Duration) -> Result<u32, BenchError> {
        spec.check_limits(duration).map(|()| spec.count_workers())
    }

    fn check_options(&self) -> Result<(), BenchError> {
        self.spec.check_limits(self.duration)?;
        self.pool.check_socket_count(self.spec.listener_count)?;
        require_option(
            self.peer.is_none() || (self.spec.transport != Transport::Sse && self.spec.stalled_share == 0.0),
            "the peer has neither Server-Sent Events nor resume, expected a WebSocket and no stalls"
                .to_owned(),
        )
    }

    /// Starts one node of `curlew_binary` and the gateways that the listeners need, and runs the load.
    pub async fn run_locally(
        &self,
        curlew_binary: &Path,
        options: &LocalOptions,
    ) -> Result<FanOutSummary, BenchError> {
        self.check_options()?;
        let bun_program = match &self.peer {
            Some(peer) => Some((peer, peer.install_program().await?)),
            None => None,
        };
        let mut config = ClusterConfig::new(curlew_binary, 1);
        config.directory.clone_from(&options.data_directory);
        config.has_tls = self.uses_tls;
        let mut cluster = LocalCluster::start(config)?;
        for _ in 0..options.gateway_count.unwrap_or(count_needed_gateways(self.spec.listener_count, 1)) {
            cluster.add_gateway(Vec::new())?;
        }
        cluster.wait_until_ready()?;
        let listener_servers = list_client_servers(&cluster);
        let listener_urls: Vec<_> = listener_servers.iter().map(ServerProcess::url).collect();
        let access = ClusterAccess::with_ca_file(
            &listener_urls,
            &read_secret(cluster.secret_file())?,
            cluster.ca_file(),
        )?;
        access.deploy_app(curlew_binary).await?;
        let servers = Servers {
            access: &access,
            listener_urls,
            destination: Destination::Cluster(access.clone()),
            process_ids: cluster
                .nodes()
                .iter()
                .chain(cluster.gateways())
                .filter_map(ServerProcess::pid)
                .collect(),
            listener_process_ids: listener_servers.iter().filter_map(ServerProcess::pid).collect(),
        };
        let mut summary =
            self.build_summary(watch_for_exits(&mut cluster, self.measure_servers(servers)).await?);
        drop(cluster);
        if let Some((peer, program)) = bun_program {
            let peer_summary = self.measure_peer(peer, &program, &access.secret).await?;
            let fields = list_fields(&peer_summary).into_iter();
            summary.fields.extend(fields.map(|(name, value)| (format!("peer_{name}"), value)));
        }
        Ok(summary)
    }

    /// Runs the load on the nodes or gateways at `urls`.
    pub async fn run_on_urls(
        &self,
        urls: &[String],
        secret_file: &Path,
        curlew_binary: &Path,
    ) -> Result<FanOutSummary, BenchError> {
        self.check_options()?;
        let access = ClusterAccess::new(urls, &read_secret(secret_file)?)?;
        access.deploy_app(curlew_binary).await?;
        let servers = Servers {
            access: &access,
            listener_urls: urls.to_vec(),
            destination: Destination::Cluster(access.clone()),
            process_ids: Vec::new(),
            listener_process_ids: Vec::new(),
        };
        Ok(self.build_summary(self.measure_servers(servers).await?))
    }

    async fn measure_peer(
        &self,
        peer: &BunOptions,
        program: &Path,
        secret: &ClusterSecret,
    ) -> Result<ServerSummary, BenchError> {
        let directory = tempfile::tempdir()?;
        let tls_files = self.uses_tls.then(|| TlsFiles::generate(directory.path())).transpose()?;
        let mut processes = Vec::new();
        for _ in 0..peer.process_count.max(self.spec.listener_count.div_ceil(MAX_SOCKETS_PER_PROCESS)) {
            processes.push(peer.start_process(program, self.spec.transport, tls_files.as_ref()).await?);
        }
        let process_ids: Vec<u32> = processes.iter().filter_map(|process| process.child.id()).collect();
        let scheme = if self.uses_tls { "https" } else { "http" };
        let listener_urls: Vec<_> =
            processes.iter().map(|process| format!("{scheme}://{}", process.listener_address)).collect();
        let ca_file = tls_files.as_ref().map(|files| files.certificate_file.as_path());
        self.measure_servers(Servers {
            access: &ClusterAccess::with_ca_file(&listener_urls, secret, ca_file)?,
            listener_urls,
            destination: Destination::Peer(
                processes.iter().map(|process| process.publisher_address).collect(),
            ),
            listener_process_ids: process_ids.clone(),
            process_ids,
        })
        .await
    }

    async fn measure_servers(&self, servers: Servers<'_>) -> Result<ServerSummary, BenchError> {
        let (clock, is_peer) = (Clock::start(), matches!(servers.destination, Destination::Peer(_)));
        let setup = ListenSetup {
            seed: self.seed,
            spec: self.spec.clone(),
            duration: self.duration,
            protocol: Protocol { transport: self.spec.transport, is_peer },
        };
        let growth = MemoryGrowth::start(servers.listener_process_ids);
        let mut broadcast =
            Broadcast::connect_listeners(clock, servers.access, &servers.listener_urls, setup, &self.pool)
                .await?;
        let rss_bytes_per_connection = growth.measure_bytes_per_connection(self.spec.listener_count);

        let kernel_meter = KernelMeter::start(clock);
        let start_us = clock.read_us() + START_DELAY_US + WARM_UP_US;
        let measured_us = start_us..start_us + self.duration.as_micros() as u64;
        let mut usages = [servers.process_ids, broadcast.workers.list_process_ids()].map(ProcessUsage::new);
        let sample_usages = async {
            loop {
                usages.iter_mut().for_each(|usage| usage.record_sample(clock.read_us()));
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
        };
        tokio::select! {
            result = broadcast.run_load(servers.destination, start_us) => result?,
            () = sample_usages => {}
        }
        let server_cores = kernel_meter.add_kernel_cores(usages[0].compute_core_count(&measured_us));
        let BroadcastResults { publisher, listeners, clock_error_us } = broadcast.finish().await?;
        let ([server_usage, generator_usage], writes) = (usages, publisher.writes);
        Ok(ServerSummary {
            violation_count: listeners.violations.count_all(),
            late_share: listeners.late_count.compute_share(),
            deliveries_per_s: compute_rate(listeners.delivery_count, &measured_us),
            writes_per_s: (!is_peer).then(|| compute_rate(writes.committed_count, &measured_us)),
            failed_write_count: (!is_peer).then_some(writes.failed_count),
            percentiles: list_percentiles([
                ("delivery", &listeners.latencies),
                ("write", &writes.latencies),
                ("send_lag", &writes.send_lags),
                ("read_lag", &listeners.read_lags),
            ]),
            gap_count: listeners.gap_count,
            broadcast: BroadcastSummary::new(&listeners),
            server_process_count: server_usage.process_ids.len(),
            server_cores,
            max_rss_bytes: server_usage.max_rss_bytes,
            rss_bytes_per_connection,
            generator_cores: generator_usage.compute_core_count(&measured_us),
            generator_saturated: is_generator_saturated(&writes.send_lags, Some(&listeners.read_lags)),
            clock_error_bound_ms: clock_error_us.map(convert_to_ms),
            violations: listeners.violations,
        })
    }

    fn build_summary(&self, server: ServerSummary) -> FanOutSummary {
        let mut fields = Map::from_iter([
            ("seed".to_owned(), self.seed.into()),
            ("duration_s".to_owned(), self.duration.as_secs_f64().into()),
            ("worker_count".to_owned(), self.pool.worker_count.into()),
            ("tls".to_owned(), self.uses_tls.into()),
        ]);
        fields.extend(list_fields(&self.spec).into_iter().chain(list_fields(&server)));
        FanOutSummary { fields, violations: server.violations }
    }
}
