//! Starts a cluster with the probe application, and runs a scenario on it, with or without the checked load.

mod cluster;
#[path = "../../end_to_end/support/disk_snapshot.rs"]
mod disk_snapshot;
mod files;
mod listener;
mod network;
mod recovery;

use std::path::Path;
use std::time::{Duration, Instant};

pub use anyhow::Result;
pub use cluster::{Cluster, call_mutation, call_query, decode_payload, encode_arguments};
use curlew_bench::{LoadShape, Summary, Timeline, Workload, run_on_cluster};
use curlew_launcher::{ClusterConfig, LocalCluster};
pub use disk_snapshot::Snapshot;
pub use files::{copy_directory, list_files};
pub use listener::Listener;
pub use network::Network;
pub use serde_json::json;
use tokio::sync::Semaphore;

pub const CLUSTER_SIZE: usize = 5;
pub const ALL_NODES: [usize; CLUSTER_SIZE] = [0, 1, 2, 3, 4];
/// Small enough that every scenario runs with checkpoints and a compacted log.
pub const LOG_RETENTION_BYTES: usize = 256 << 10;
/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// The longest that a scenario is under load.
const MAX_LOAD_DURATION: Duration = Duration::from_secs(600);

/// `cargo test` would otherwise start one cluster for each core.
static CLUSTER_PERMITS: Semaphore = Semaphore::const_new(2);

/// How a scenario's cluster differs from five nodes that dial each other directly.
#[derive(Default)]
pub struct Setup {
    /// Routes the nodes' connections through a [`Network`].
    pub has_proxies: bool,
    /// Uses the longest election timeout, so that a busy machine alone causes no election.
    pub has_slow_elections: bool,
    /// Leaves `--log-retention` at its default, so that no scenario is long enough to compact the log.
    pub has_default_retention: bool,
    /// The standalone gateways, which take the checked load if there are any.
    pub gateway_count: usize,
    /// Runs before the nodes start.
    pub prepare_directories: Option<fn(&LocalCluster) -> Result<()>>,
}

impl Setup {
    pub fn with_proxies() -> Self {
        Self { has_proxies: true, ..Self::default() }
    }

    /// Runs `scenario` on an otherwise idle cluster, and then compares the nodes' states.
    pub fn run_idle(self, scenario: impl AsyncFnOnce(&mut Cluster<'_>) -> Result<()>) {
        self.run_with_processes(async |local, network| {
            let mut cluster = Cluster::deploy(local, network)?;
            scenario(&mut cluster).await?;
            cluster.wait_until_ready()?;
            cluster.run_admin_command(["verify"])?;
            Ok(())
        })
    }

    /// Runs `scenario` under the dispatch load, and checks the clients' history against every promise.
    pub fn run_under_load(
        self,
        scenario: impl AsyncFnOnce(&mut Cluster<'_>, &Timeline) -> Result<()>,
    ) -> Summary {
        // Jobs live 3 s, so that timeouts fall due during every fault.
        let workload = Workload {
            row_count: 1_000,
            task_count: 36,
            connection_count: 60,
            calls_per_s: 300.0,
            shape: LoadShape::UntilFaultsEnd,
            worker_count: Some(1),
            ..Workload::at_scale(1.0, MAX_LOAD_DURATION)
        };
        self.run_with_processes(async |local, network| {
            let summary = run_on_cluster(&workload, local, async |local, timeline| {
                let mut cluster = Cluster::deploy(local, network)?;
                cluster.commit_increments().await;
                scenario(&mut cluster, timeline).await?;
                cluster.wait_until_ready()?;
                cluster.commit_increments().await;
                anyhow::Ok(())
            })
            .await?;
            assert_eq!(summary.violation_count, 0, "{}", summary.violations);
            assert!(summary.commits_per_s > 0.0 && summary.deliveries_per_s > 0.0, "{summary}");
            Ok(summary)
        })
    }

    fn run_with_processes<T>(
        self,
        run: impl AsyncFnOnce(&mut LocalCluster, Option<&Network>) -> Result<T>,
    ) -> T {
        // The scenario blocks its own thread at times, so proxies and clients run on the workers.
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        runtime.unwrap().block_on(async {
            let _permit = CLUSTER_PERMITS.acquire().await.unwrap();
            let mut config = ClusterConfig::new(env!("CARGO_BIN_EXE_curlew"), CLUSTER_SIZE);
            config.timeout = TIMEOUT;
            config.node_arguments = vec!["--query-threads=2".into(), "--speculation-threads=2".into()];
            if !self.has_default_retention {
                config.node_arguments.push(format!("--log-retention={LOG_RETENTION_BYTES}").into());
            }
            config.node_arguments.extend(self.has_slow_elections.then(|| "--election-timeout-ms=400".into()));
            let mut printer = LogPrinter(LocalCluster::prepare(config).unwrap());
            let network = self.start_processes(&mut printer.0).await.unwrap();
            run(&mut printer.0, network.as_ref()).await.unwrap()
        })
    }

    async fn start_processes(&self, local: &mut LocalCluster) -> Result<Option<Network>> {
        let network = if self.has_proxies { Some(Network::install(local).await?) } else { None };
        self.prepare_directories.map(|prepare| prepare(local)).transpose()?;
        local.start_all()?;
        for _ in 0..self.gateway_count {
            local.add_gateway(Vec::new())?;
        }
        local.wait_until_ready()?;
        Ok(network)
    }
}

/// Prints the processes' logs if the test fails, before they are deleted.
struct LogPrinter(LocalCluster);

impl Drop for LogPrinter {
    fn drop(&mut self) {
        for server in self.0.nodes().iter().chain(self.0.gateways()).filter(|_| std::thread::panicking()) {
            eprintln!("--- {} ---\n{}", server.name(), read_text(server.log_file()));
        }
    }
}

fn read_text(path: &Path) -> String {
    String::from_utf8_lossy(&std::fs::read(path).unwrap_or_default()).into_owned()
}

/// Polls until `condition` holds. `description` completes the message of the timeout.
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Returns the indexes of the nodes that are not in `excluded`.
pub fn list_other_nodes(excluded: &[usize]) -> Vec<usize> {
    ALL_NODES.into_iter().filter(|index| !excluded.contains(index)).collect()
}
