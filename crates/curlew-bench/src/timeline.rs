//! What happened to the cluster during the load: injected faults, elections, and the servers' use of
//! the machine.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::time::Duration;

use curlew_launcher::{LocalCluster, ServerProcess};
use curlew_protocol::link::NodeStatus;

use crate::Clock;
use crate::cluster::ClusterAccess;
use crate::history::{Isolation, NodeIndex};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Observations {
    pub crashes_us: Vec<u64>,
    pub catch_ups_us: Vec<u64>,
    pub isolations: Vec<Isolation>,
    /// The terms in which some node knew a leader.
    pub leader_terms: BTreeSet<u64>,
    pub servers: ProcessUsage,
    pub generator: ProcessUsage,
}

/// Samples of the CPU time and memory of some processes.
#[derive(Default)]
pub(crate) struct ProcessUsage {
    pub process_ids: Vec<u32>,
    /// The most that one of them held, or `None` if none could be sampled.
    pub max_rss_bytes: Option<u64>,
    /// Each process's CPU time when it was last sampled.
    cpu_times_s: HashMap<u32, f64>,
    /// The sum of those times at each sample.
    cpu_samples: Vec<(u64, f64)>,
}

impl ProcessUsage {
    fn record_sample(&mut self, now_us: u64) {
        for &process_id in &self.process_ids {
            let Some((cpu_time_s, rss_bytes)) = read_process_usage(process_id) else { continue };
            self.cpu_times_s.insert(process_id, cpu_time_s);
            self.max_rss_bytes = self.max_rss_bytes.max(Some(rss_bytes));
        }
        self.cpu_samples.push((now_us, self.cpu_times_s.values().sum()));
    }

    /// Returns the cores that the processes used during `interval_us`, to two decimals.
    pub fn compute_core_count(&self, interval_us: &Range<u64>) -> Option<f64> {
        let mut samples = self.cpu_samples.iter().filter(|(time_us, _)| interval_us.contains(time_us));
        let ((first_us, first_s), (last_us, last_s)) = (samples.next()?, samples.next_back()?);
        let core_count = (last_s - first_s) * 1e6 / (last_us - first_us) as f64;
        self.max_rss_bytes.map(|_| (core_count * 100.0).round() / 100.0)
    }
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
        observations.generator.record_sample(self.clock.read_us());
    }
}

/// Returns a process's CPU time in seconds and its resident bytes, where `/proc` has them.
fn read_process_usage(process_id: u32) -> Option<(f64, u64)> {
    let text = std::fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    let fields: Vec<&str> = text.rsplit_once(')')?.1.split_whitespace().collect();
    // proc_pid_stat(5) numbers the fields from 1, and the command name, which ends at `)`, is the second.
    let parse_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let cpu_time_s =
        (parse_field(14)? + parse_field(15)?) as f64 / rustix::param::clock_ticks_per_second() as f64;
    Some((cpu_time_s, parse_field(24)? * rustix::param::page_size() as u64))
}
