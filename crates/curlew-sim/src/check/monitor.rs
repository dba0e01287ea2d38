//! The checks that look at the servers: cut-off nodes stop serving (P5), and disks stay bounded.

use std::time::Duration;

use curlew_types::limits::MAJORITY_TIMEOUT_MS;

use crate::coverage::Path;
use crate::network::MAX_EXTRA_DELAY_MS;
use crate::world::{HostId, World};

const MONITOR_INTERVAL: Duration = Duration::from_millis(100);
/// How soon a cut-off node's listeners must be told.
const LISTENER_NOTICE_TIMEOUT: Duration = Duration::from_secs(2);
/// Allows for a node's tick, and for the delays of threads and of messages in flight.
const SCHEDULING_MARGIN: Duration = Duration::from_millis(200);

impl World {
    pub fn run_monitor(&mut self) {
        for host in self.get_nodes() {
            self.check_cut_off_node(host);
        }
        self.get_standalone_gateways().for_each(|host| self.record_ready_status(host));
        self.check_task_lateness();
        self.check_watch_staleness();
        self.monitor_seals();
        self.update_fault_budget();
        self.schedule_after(MONITOR_INTERVAL, Self::run_monitor);
    }

    /// Returns since when the undisturbed node `host` has heard from no other node.
    fn get_cut_off_at(&self, host: HostId) -> Option<Duration> {
        let server = &self.servers[host];
        server
            .get_status()
            .filter(|status| status.membership.get_members().filter(|member| member.is_voter).count() > 1)?;
        let network_delay = Duration::from_millis(MAX_EXTRA_DELAY_MS);
        let late_until = (self.network.delay.until.max(self.network.duplication.until) + network_delay)
            .max(self.network.slow_until);
        let undisturbed_at =
            server.process.as_ref()?.disturbed_until.max(server.get_replica()?.observations.sole_voter_at);
        self.get_nodes().filter(|peer| *peer != host).try_fold(undisturbed_at, |since, peer| {
            let closed_at = self.network.get_closed_at(peer, host)?;
            Some(since.max(closed_at).max(late_until.min(closed_at + network_delay)))
        })
    }

    fn check_cut_off_node(&mut self, host: HostId) {
        let Some(cut_off_at) = self.get_cut_off_at(host) else { return };
        let silence = self.now.saturating_sub(cut_off_at + SCHEDULING_MARGIN);
        let process = self.servers[host].process.as_ref().expect("a cut-off node is running");
        let is_serving = process.replica.as_ref().is_some_and(|replica| replica.observations.is_serving);
        let is_overdue = silence > Duration::from_millis(MAJORITY_TIMEOUT_MS);
        assert!(
            !(is_serving && is_overdue),
            "P5: n{host} serves although it has been cut off since {cut_off_at:?}"
        );
        let monotonic = self.read_clocks(host).monotonic;
        let is_answering =
            process.replica.as_ref().is_some_and(|replica| replica.is_answering_queries(monotonic));
        // A probe that is never answered would check nothing.
        self.checker.coverage.record_if(is_answering, Path::QueryProbeAnswered);
        assert!(
            !(is_overdue && is_answering),
            "P5: n{host} answers queries although it has been cut off since {cut_off_at:?}"
        );
        if silence > LISTENER_NOTICE_TIMEOUT {
            let is_untold = process.gateway.sockets.values().any(|socket| {
                let is_readable = self.network.get_closed_at(socket.address.client, host).is_none();
                socket.opened_at + LISTENER_NOTICE_TIMEOUT < cut_off_at
                    && !socket.awaits_hello
                    && socket.blocked_at.is_none()
                    && is_readable
            });
            assert!(
                !is_untold,
                "P5: n{host} has been cut off since {cut_off_at:?}, and has not told a listener"
            );
            self.checker.coverage.record(Path::IsolationChecked);
        }
    }

    /// Returns whether the files of `host` are within what its settings and its state call for.
    pub fn is_disk_bounded(&self, host: HostId, (entry_bytes, state_bytes): (u64, u64)) -> bool {
        let sizes = self.servers[host].disk.get_file_sizes();
        let sum_sizes = |prefix| -> u64 {
            sizes.iter().filter(|(name, _)| name.starts_with(prefix)).map(|file| file.1).sum()
        };
        // The log holds what is retained and what the checkpoint does not cover, each up to one entry
        // more. The disk adds framing and Raft's state to it, and partly used and spare segments. The
        // largest entry is a deploy, beside which the framing is small.
        let uncovered_bytes = self.config.log_retention_bytes.max(state_bytes / 8);
        let log_bytes = self.config.log_retention_bytes + uncovered_bytes;
        let max_wal_bytes = 4 * log_bytes + 4 * entry_bytes + 4 * self.config.wal.max_segment_bytes;
        // The current checkpoint, the one in progress, and one that is pinned or was fetched.
        sum_sizes("wal-") + sum_sizes("log-") <= max_wal_bytes && sum_sizes("checkpoint-") <= 3 * state_bytes
    }
}

impl super::Checker {
    /// Returns the size of the largest entry, and the largest size that the state is sampled at.
    pub fn measure_peak_sizes(&self) -> (u64, u64) {
        let (mut entry_bytes, mut state_bytes) = (0, 0);
        for history in &self.histories {
            for (index, (entry, version)) in history.entries.iter().rev().enumerate() {
                if let curlew_consensus::EntryPayload::Data(bytes) = &entry.payload {
                    entry_bytes = entry_bytes.max(bytes.len());
                }
                if index % 64 == 0 {
                    let mut size_bytes = 0;
                    for (_, tree) in version.trees() {
                        let entries =
                            tree.range(curlew_btree::KeyRange::ALL, curlew_btree::Direction::Ascending);
                        entries.for_each(|key, value| size_bytes += key.len() + value.len());
                    }
                    state_bytes = state_bytes.max(size_bytes);
                }
            }
        }
        (entry_bytes as u64, state_bytes as u64)
    }
}
