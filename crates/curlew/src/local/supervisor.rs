//! Keeps a local cluster's nodes running until the user stops the command.

use std::path::Path;
use std::time::{Duration, Instant};

use curlew_launcher::{ClusterConfig, LaunchError, LocalCluster, ServerProcess};
use futures_util::future::select_all;
use tempfile::NamedTempFile;
use tokio::signal::unix::{Signal, SignalKind, signal};

use super::registry::{Registration, register_cluster};
use crate::output::print_notice;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A running local cluster. Dropping it kills the nodes, which lose nothing that they acknowledged.
pub struct Supervisor {
    _registration: Option<NamedTempFile>,
    pub cluster: LocalCluster,
    stop_signals: Vec<Signal>,
}

impl Supervisor {
    /// Starts the cluster and registers it. Commands within the canonical `app_directory` prefer it.
    pub fn start(mut config: ClusterConfig, app_directory: Option<&Path>) -> anyhow::Result<Self> {
        // A developer's own pages are served from other ports of this machine.
        config
            .node_arguments
            .push("--allow-origin=http://localhost:*,http://127.0.0.1:*,http://[::1]:*".into());
        let extra_origins = std::env::var("CURLEW_ALLOW_ORIGIN").ok();
        config.node_arguments.extend(extra_origins.map(|origins| format!("--allow-origin={origins}").into()));
        // From here on a signal ends `run_until_stopped` instead of the process, so destructors run.
        let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
        let stop_signals = kinds.into_iter().map(signal).collect::<Result<_, _>>()?;
        let cluster = LocalCluster::start(config)?;
        // Deploys would wait for this on the directories of an earlier release.
        cluster.run_admin_command(["upgrade", "finalize"])?;
        cluster.nodes().iter().for_each(announce_node);
        print_notice(format_args!("data, logs and secret: {}", cluster.directory().display()));
        let registration = Registration {
            urls: cluster.urls(),
            secret_file: cluster.secret_file().into(),
            app_directory: app_directory.unwrap_or(cluster.directory()).into(),
        };
        let registration = register_cluster(&registration).inspect_err(|error| {
            print_notice(format_args!("other commands need --url and --secret-file: {error:#}"))
        });
        Ok(Self { _registration: registration.ok(), cluster, stop_signals })
    }

    /// Runs `work` until it ends or a signal arrives. A node that exits is restarted after `restart_delay`.
    pub async fn run_until_stopped(
        mut self,
        restart_delay: Duration,
        work: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let stop_signal = select_all(self.stop_signals.iter_mut().map(|signal| Box::pin(signal.recv())));
        tokio::select! {
            biased;
            _ = stop_signal => Ok(()),
            result = restart_exited_nodes(self.cluster.nodes_mut(), restart_delay) => Ok(result?),
            result = work => result,
        }
    }
}

fn announce_node(node: &ServerProcess) {
    if let Some(pid) = node.pid() {
        print_notice(format_args!("{} pid={pid} url={}", node.name(), node.url()));
    }
}

async fn restart_exited_nodes(
    nodes: &mut [ServerProcess],
    restart_delay: Duration,
) -> Result<(), LaunchError> {
    let mut restart_times = vec![None; nodes.len()];
    loop {
        for (node, restart_time) in nodes.iter_mut().zip(&mut restart_times) {
            if let Some(status) = node.poll_exit()? {
                let (name, log_file) = (node.name(), node.log_file().display());
                print_notice(format_args!(
                    "{name} exited ({status}) and restarts in {restart_delay:?}; see {log_file}"
                ));
                *restart_time = Some(Instant::now() + restart_delay);
            }
            if restart_time.take_if(|time| *time <= Instant::now()).is_some() {
                node.start()?;
                announce_node(node);
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
