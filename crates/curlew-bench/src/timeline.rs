//! What happened to the cluster during the load: injected faults, elections, and the servers' use of
//! the machine.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;

use curlew_launcher::{LocalCluster, ServerProcess};
use curlew_protocol::link::NodeStatus;

use crate::Clock;
use crate::checkpoints::CheckpointWatcher;
use crate::cluster::ClusterAccess;
use crate::history::{Isolation, NodeIndex};
use crate::usage::{ProcessUsage, SAMPLE_INTERVAL, read_tcp_memory_bytes};
use crate::worker::traffic::LoadStep;

#[derive(Default)]
pub(crate) struct Observations {
    pub crashes_us: Vec<u64>,
    pub catch_ups_us: Vec<u64>,
    pub isolations: Vec<Isolation>,
    /// The terms in which some node knew a leader.
    pub leader_terms: BTreeSet<u64>,
    pub servers: ProcessUsage,
    pub generator: ProcessUsage,
    /// The times and sizes of the samples of the kernel's TCP memory.
    pub tcp_memory_samples: Vec<(u64, u64)>,
    pub rss_bytes_per_connection: Option<u64>,
    /// The memory of all standalone gateways at the end of the load.
    pub gateway_rss_bytes: Option<u64>,
    /// For each node that had to catch up in `catch-up`, the checkpoints that it installed.
    pub checkpoint_install_counts: Vec<usize>,
    /// When the administrator's action ran.
    pub action_us: Option<Range<u64>>,
    /// How long a node took to serve again from its own disk, after the load.
    pub restart_us: Option<u64>,
    pub checkpoint_watchers: Vec<CheckpointWatcher>,
    /// When some node was writing a checkpoint.
    pub checkpoints_us: Vec<Range<u64>>,
    /// The steps of a search, each with whether it ended early.
    pub search_steps: Vec<(LoadStep, bool)>,
}

/// Tells a fault injector when the load runs, and records what the injector does.
pub struct Timeline {
    /// The clock of every time in the run.
    pub clock: Clock,
    /// The cluster, for finding its leader and waiting for its nodes.
    pub access: ClusterAccess,
    /// The measured part of the load.
    pub measured_us: Range<u64>,
    /// When the timeouts of a timer burst are due.
    pub burst_us: Option<u64>,
    pub(crate) observations: RefCell<Observations>,
}

impl Timeline {
    /// Waits until `fraction` of the measured time has passed.
    pub async fn sleep_until_fraction(&self, fraction: f64) {
        let Range { start, end } = self.measured_us;
        self.clock.sleep_until(start + ((end - start) as f64 * fraction) as u64).await;
    }

    /// Returns whether the load is still scheduled to run.
    pub fn is_load_running(&self) -> bool {
        self.clock.read_us() < self.measured_us.end
    }

    /// Records that a node is about to be stopped, so that the write stall after it is reported.
    pub fn record_crash(&self) {
        self.observations.borrow_mut().crashes_us.push(self.clock.read_us());
    }

    /// Records that the node at `node_index` could not reach a majority from `start_us` until now.
    ///
    /// Take `start_us` after the fault is in place, and call this before removing it.
    pub fn record_isolation(&self, node_index: usize, start_us: u64) {
        let isolation = Isolation { node: node_index as NodeIndex, start_us, end_us: self.clock.read_us() };
        self.observations.borrow_mut().isolations.push(isolation);
    }

    /// Waits until the node at `node_index` has caught up, and records how long that took.
    pub async fn measure_catch_up(&self, node_index: usize) -> Result<(), crate::BenchError> {
        let start_us = self.clock.read_us();
        self.access.wait_for_catch_up(node_index).await?;
        self.observations.borrow_mut().catch_ups_us.push(self.clock.read_us() - start_us);
        Ok(())
    }

    /// Counts `cluster`'s running processes towards `server_cores` and `max_rss_bytes`. Call it again
    /// after starting one.
    pub fn watch_processes(&self, cluster: &LocalCluster) {
        let servers = cluster.nodes().iter().chain(cluster.gateways());
        self.observations.borrow_mut().servers.process_ids = servers.filter_map(ServerProcess::pid).collect();
    }

    /// Samples the statuses and the watched processes. Never returns.
    pub(crate) async fn monitor_cluster(&self) -> std::convert::Infallible {
        loop {
            let statuses = self.access.list_statuses().await;
            self.record_sample(&statuses);
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    fn record_sample(&self, statuses: &[Option<NodeStatus>]) {
        let mut observations = self.observations.borrow_mut();
        let with_leader = statuses.iter().flatten().filter(|status| status.leader.is_some());
        observations.leader_terms.extend(with_leader.map(|status| status.term));
        observations.servers.record_sample(self.clock.read_us());
        observations
            .tcp_memory_samples
            .extend(read_tcp_memory_bytes().map(|bytes| (self.clock.read_us(), bytes)));
        observations.generator.record_sample(self.clock.read_us());
        let Observations { checkpoint_watchers, checkpoints_us, .. } = &mut *observations;
        checkpoints_us.extend(checkpoint_watchers.iter_mut().filter_map(CheckpointWatcher::poll_checkpoint));
    }
}
