//! What a node knows about its peers outside Raft: their addresses, boots, reports and sync counts.
//!
//! Every node probes every peer. A report names the probe that it answers, so it is never mistaken
//! for a recent one, and it tells which boot of the peer is running. Messages of any other boot
//! are dropped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::NodeName;
use serde::{Deserialize, Serialize};

use crate::config::Config;
use crate::membership::{History, MAX_MEMBER_COUNT, Membership, RaftId};
use crate::message::{BootId, Condition, Report, Sender};

pub(crate) const SETTLED_PROBE_INTERVAL: Duration = Duration::from_millis(250);
pub(crate) const UNSETTLED_PROBE_INTERVAL: Duration = Duration::from_millis(40);
/// How long a node listens before it creates a cluster. Members that are not in its `--peers` need up to
/// 250 ms to dial it, and as long again to probe it.
pub(crate) const DISCOVERY_DURATION: Duration = Duration::from_secs(1);
/// The age of a probe up to which its report counts as the peer's current state.
const MAX_REPORT_AGE: Duration = Duration::from_millis(1500);
/// How long a silent node that is neither a member nor in `--peers` is remembered.
pub(crate) const NON_MEMBER_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) type Reports = BTreeMap<NodeName, Report>;

#[derive(Default)]
pub(crate) struct Peers {
    now: Duration,
    /// The newest committed configuration that any node has reported, of the epoch that this node follows.
    newest: Arc<Membership>,
    /// When this boot learned of `newest`, which had committed by then.
    newest_learned_at: Duration,
    /// The latest report of each peer, and when it arrived.
    reports: BTreeMap<NodeName, (Report, Duration)>,
    /// The addresses of nodes that probed this one without being known, and when they last did.
    non_members: BTreeMap<NodeName, (String, Duration)>,
    addresses: BTreeMap<NodeName, String>,
    /// When each peer last sent a message of another release.
    incompatible_at: BTreeMap<NodeName, Duration>,
    sync_records: BTreeMap<RaftId, SyncRecord>,
    next_probe_at: Duration,
    next_reply_probe_at: Duration,
}

/// The highest sync counts that one id has claimed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SyncRecord {
    boot_id: BootId,
    sync_count: u64,
    /// Kept apart from `sync_count`, so that a rolled-back node cannot erase the evidence by syncing.
    earlier_boots_sync_count: u64,
}

pub(crate) fn join_names<'a>(names: impl IntoIterator<Item = &'a NodeName>) -> String {
    Vec::from_iter(names.into_iter().map(|name| &**name)).join(", ")
}

impl Peers {
    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn get_newest(&self) -> &Arc<Membership> {
        &self.newest
    }

    pub fn get_newest_age(&self) -> Duration {
        self.now - self.newest_learned_at
    }

    pub fn set_newest(&mut self, membership: &Arc<Membership>) {
        (self.newest, self.newest_learned_at) = (Arc::clone(membership), self.now);
        let get_record = |id| self.sync_records.get(&id).copied().unwrap_or_default();
        self.sync_records = membership.get_ids().map(|(id, _)| (id, get_record(id))).collect();
    }

    /// Returns the reports that answer probes sent at or after `time`.
    pub fn get_reports_since(&self, time: Duration) -> impl Iterator<Item = (&NodeName, &Report)> + Clone {
        let reports = self.reports.iter().map(|(name, (report, _))| (name, report));
        reports.filter(move |(_, report)| report.probe_sent_at >= time)
    }

    pub fn get_recent_reports(&self) -> impl Iterator<Item = (&NodeName, &Report)> + Clone {
        self.get_reports_since(self.now.saturating_sub(MAX_REPORT_AGE))
    }

    /// Returns the recent reports since `time` of the peers that know this boot, and are not of another cluster.
    pub fn get_current_reports(&self, time: Duration) -> impl Iterator<Item = (&NodeName, &Report)> {
        self.get_reports_since(time.max(self.now.saturating_sub(MAX_REPORT_AGE)))
            .filter(|(_, report)| report.knows_boot && !self.is_foreign(report))
    }

    /// Returns whether `report` is of a node whose data belongs to another cluster than `newest`.
    pub fn is_foreign(&self, report: &Report) -> bool {
        let (history, position) = report.membership_key;
        report.condition != Condition::Empty
            && position.index > 0
            && !self.newest.is_empty()
            && history.cluster_id != self.newest.history.cluster_id
    }

    /// Returns whether a peer that satisfies `is_counted` has recently reported a configuration of `history`.
    pub fn is_reported(&self, history: History, is_counted: impl Fn(&Report) -> bool) -> bool {
        self.get_recent_reports().any(|(_, report)| report.membership_key.0 == history && is_counted(report))
    }

    /// Returns whether the last report of the peer `name` shows that it may vote under `id`.
    pub fn is_voting(&self, id: RaftId, name: &NodeName) -> bool {
        self.reports.get(name).is_some_and(|(report, _)| {
            report.id == id && report.condition == Condition::Trusted && report.seal.is_none()
        })
    }

    pub fn find_boot(&self, id: RaftId) -> Option<(NodeName, BootId)> {
        // A copy of a data directory shows the original's id until it has its own.
        let is_owner = |report: &Report| report.id == id && report.condition.has_valid_id();
        let (name, (report, _)) = self.reports.iter().find(|(_, (report, _))| is_owner(report))?;
        Some((name.clone(), report.boot_id))
    }

    /// Returns the peer that last reported to lead the newest history, in the highest term.
    pub fn find_reported_leader(&self) -> Option<NodeName> {
        self.get_recent_reports()
            .filter(|(_, report)| report.is_leader && report.membership_key.0 == self.newest.history)
            .max_by_key(|(_, report)| report.term)
            .map(|(name, _)| name.clone())
    }

    /// Returns whether a message comes from the running boot and current id of the peer `from`.
    pub fn is_running_boot(&self, from: &NodeName, sender: Sender) -> bool {
        self.reports.get(from).is_some_and(|(last, _)| (last.boot_id, last.id) == (sender.boot_id, sender.id))
    }

    /// Stores `report` unless a later one of its peer has arrived, and returns whether it did.
    pub fn insert_report(&mut self, from: &NodeName, sender: Sender, report: &Report) -> bool {
        // Another boot or id is the later one only if it answers a probe that left after the last report had arrived.
        let is_newest = self.addresses.contains_key(from)
            && self.reports.get(from).is_none_or(|(last, received_at)| {
                report.probe_sent_at > *received_at
                    || (self.is_running_boot(from, sender) && report.probe_sent_at >= last.probe_sent_at)
            });
        if is_newest {
            self.reports.insert(from.clone(), (report.clone(), self.now));
        }
        is_newest
    }

    /// Forgets the reports of other clusters' nodes. Those that are running report again.
    pub fn forget_foreign_reports(&mut self) {
        let mut reports = std::mem::take(&mut self.reports);
        reports.retain(|_, (report, _)| !self.is_foreign(report));
        self.reports = reports;
    }

    pub fn record_incompatible(&mut self, peer: NodeName) {
        self.incompatible_at.retain(|_, heard_at| self.now < *heard_at + MAX_REPORT_AGE);
        self.incompatible_at.insert(peer, self.now);
    }

    /// Returns whether `name` is running another release.
    pub fn is_incompatible(&self, name: &NodeName) -> bool {
        self.incompatible_at.get(name).is_some_and(|heard_at| self.now < *heard_at + MAX_REPORT_AGE)
    }

    pub fn get_sync_records(&self) -> &BTreeMap<RaftId, SyncRecord> {
        &self.sync_records
    }

    pub fn set_sync_records(&mut self, records: BTreeMap<RaftId, SyncRecord>) {
        self.sync_records = records;
    }

    /// Returns the highest sync count that earlier boots of `sender`'s id have claimed, if `from` owns that id.
    pub fn find_earlier_sync_count(&self, from: &NodeName, sender: Sender) -> Option<u64> {
        let record = self.sync_records.get(&sender.id)?;
        let last_count = if record.boot_id == sender.boot_id { 0 } else { record.sync_count };
        (self.newest.find_name(sender.id)? == from).then_some(record.earlier_boots_sync_count.max(last_count))
    }

    /// Records the sync count of a running boot, and returns whether its disk went backwards.
    pub fn record_sync_count(&mut self, from: &NodeName, sender: Sender) -> bool {
        let Some(earlier_boots_sync_count) = self.find_earlier_sync_count(from, sender) else { return false };
        let record = self.sync_records.entry(sender.id).or_default();
        let sync_count =
            sender.sync_count.max(if record.boot_id == sender.boot_id { record.sync_count } else { 0 });
        *record = SyncRecord { boot_id: sender.boot_id, sync_count, earlier_boots_sync_count };
        sender.boot_sync_count < earlier_boots_sync_count
    }

    /// Remembers the `address` of a prober that is not known otherwise. Returns false if there are too many.
    pub fn admit_prober(&mut self, config: &Config, name: &NodeName, address: String) -> bool {
        let is_known = config.peers.contains_key(name) || self.newest.members.contains_key(name);
        let has_capacity = self.non_members.len() < MAX_MEMBER_COUNT || self.non_members.contains_key(name);
        if !is_known && has_capacity {
            self.non_members.insert(name.clone(), (address, self.now));
        }
        is_known || has_capacity
    }

    /// Returns the peers' addresses if they have changed.
    pub fn poll_addresses(&mut self, config: &Config) -> Option<BTreeMap<NodeName, String>> {
        self.non_members.retain(|_, (_, heard_at)| self.now < *heard_at + NON_MEMBER_TIMEOUT);
        // A recovery needs an answer from the members of each member's epoch.
        let other_epochs =
            (self.newest.members.keys().filter_map(|name| self.reports.get(name)?.0.membership.as_ref()))
                .filter(|other| {
                    other.history != self.newest.history
                        && other.history.cluster_id == self.newest.history.cluster_id
                });
        let members = other_epochs.chain([&self.newest]).flat_map(|membership| &membership.members);
        let current: BTreeMap<_, _> = (self.non_members.iter().map(|(name, (address, _))| (name, address)))
            .chain(members.map(|(name, member)| (name, &member.address)))
            .chain(&config.peers)
            .filter(|(name, _)| **name != config.name)
            .collect();
        if current.iter().map(|(name, address)| (*name, *address)).eq(&self.addresses) {
            return None;
        }
        self.addresses = current.into_iter().map(|(name, address)| (name.clone(), address.clone())).collect();
        self.reports.retain(|name, _| self.addresses.contains_key(name));
        Some(self.addresses.clone())
    }

    pub fn expire_probe_timer(&mut self) {
        self.next_probe_at = Duration::ZERO;
    }

    /// Returns whether a probe of an unknown boot may be answered with probes. Two nodes that know nothing of each
    /// other would otherwise do that without a pause.
    pub fn poll_reply_probe(&mut self) -> bool {
        let is_due = self.now >= self.next_reply_probe_at;
        if is_due {
            self.next_reply_probe_at = self.now + UNSETTLED_PROBE_INTERVAL / 4;
        }
        is_due
    }

    /// Returns the peers to probe now.
    pub fn poll_probes(&mut self, interval: Duration) -> Vec<NodeName> {
        self.next_probe_at = self.next_probe_at.min(self.now + interval);
        if self.now < self.next_probe_at {
            return Vec::new();
        }
        self.next_probe_at = self.now + interval;
        self.addresses.keys().cloned().collect()
    }
}
