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

use crate::api::Output;
use crate::consensus::Consensus;
use crate::founding::DISCOVERY_DURATION;
use crate::membership::{Membership, RaftId};
use crate::message::{Body, BootId, Condition, Probe, Report, Sender};
use crate::reconfiguration::MAX_MEMBER_COUNT;

const SETTLED_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const UNSETTLED_PROBE_INTERVAL: Duration = Duration::from_millis(40);
/// A leader's proof of a majority is two round trips old when it arrives. From this round trip on, a follower
/// proves the majority with its own probes, which take one.
const MIN_LONG_ROUND_TRIP: Duration = Duration::from_millis(250);
/// The age of a probe up to which its report counts as the peer's current state.
const MAX_REPORT_AGE: Duration = Duration::from_millis(1500);
/// How long a silent node that is neither a member nor in `--peers` is remembered.
const NON_MEMBER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Peers {
    /// The latest report of each peer.
    views: BTreeMap<NodeName, View>,
    /// The addresses of nodes that probed this one without being known, and when they last did.
    non_members: BTreeMap<NodeName, (String, Duration)>,
    addresses: BTreeMap<NodeName, String>,
    /// When each peer last sent a message of another release.
    incompatible_at: BTreeMap<NodeName, Duration>,
    pub sync_records: BTreeMap<RaftId, SyncRecord>,
    next_probe_at: Duration,
    next_reply_probe_at: Duration,
}

pub(crate) type Views = BTreeMap<NodeName, View>;

/// A node's report about itself.
#[derive(Clone)]
pub(crate) struct View {
    pub sender: Sender,
    pub report: Report,
    received_at_us: u64,
}

/// The highest sync counts that one id has claimed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SyncRecord {
    boot_id: BootId,
    sync_count: u64,
    /// Kept apart from `sync_count`, so that a rolled-back node cannot erase the evidence by syncing.
    earlier_boots_sync_count: u64,
}

impl Peers {
    pub fn find_boot(&self, id: RaftId) -> Option<(NodeName, BootId)> {
        // A copy of a data directory shows the original's id until it has its own.
        let (name, view) = self
            .views
            .iter()
            .find(|(_, view)| view.sender.id == id && view.report.condition.has_valid_id())?;
        Some((name.clone(), view.sender.boot_id))
    }

    /// Returns the reports that answer probes sent at or after `time`.
    pub fn get_views_since(&self, time: Duration) -> impl Iterator<Item = (&NodeName, &View)> {
        self.views.iter().filter(move |(_, view)| view.report.probe_sent_at_us >= time.as_micros() as u64)
    }
}

impl Consensus {
    /// Notes that `peer` sent a message that only another release can read.
    pub fn handle_incompatible_peer(&mut self, now: Duration, peer: NodeName) {
        self.advance_time(now);
        self.peers.incompatible_at.retain(|_, heard_at| self.now < *heard_at + MAX_REPORT_AGE);
        self.peers.incompatible_at.insert(peer, self.now);
    }

    /// Returns the members that are running another release.
    pub(crate) fn list_incompatible_names(&self) -> Vec<NodeName> {
        (self.peers.incompatible_at.iter())
            .filter(|(name, heard_at)| {
                self.now < **heard_at + MAX_REPORT_AGE && self.newest_membership.members.contains_key(*name)
            })
            .map(|(name, _)| name.clone())
            .collect()
    }

    /// Records the sync count of a running boot, and returns whether its disk went backwards.
    pub(crate) fn record_sync_count(&mut self, from: &NodeName, sender: Sender) -> bool {
        let is_owner = self.newest_membership.find_name(sender.id) == Some(from);
        let Some(record) = self.peers.sync_records.get_mut(&sender.id).filter(|_| is_owner) else {
            return false;
        };
        if record.boot_id != sender.boot_id {
            let earlier_boots_sync_count = record.earlier_boots_sync_count.max(record.sync_count);
            *record = SyncRecord { boot_id: sender.boot_id, sync_count: 0, earlier_boots_sync_count };
        }
        record.sync_count = record.sync_count.max(sender.sync_count);
        sender.boot_sync_count < record.earlier_boots_sync_count
    }

    /// Returns whether a message comes from the running boot and current id of the peer `from`.
    pub(crate) fn is_from_running_boot(&self, from: &NodeName, sender: Sender) -> bool {
        let view = self.peers.views.get(from);
        view.is_some_and(|view| (view.sender.boot_id, view.sender.id) == (sender.boot_id, sender.id))
    }

    /// Probes every peer at the next flush, which also makes them probe this node if its id changed.
    pub(crate) fn probe_now(&mut self) {
        self.peers.next_probe_at = Duration::ZERO;
        self.needs_maintenance = true;
    }

    pub(crate) fn probe_peers(&mut self) {
        let is_settled = self.operations.is_empty()
            && self.is_settled_voter()
            && self.has_majority()
            && !self.has_long_link();
        let interval = if is_settled { SETTLED_PROBE_INTERVAL } else { UNSETTLED_PROBE_INTERVAL };
        self.peers.next_probe_at = self.peers.next_probe_at.min(self.now + interval);
        if self.now >= self.peers.next_probe_at && self.is_identity_durable() {
            self.peers.next_probe_at = self.now + interval;
            for name in self.peers.addresses.keys().cloned().collect::<Vec<_>>() {
                self.send_probe(&name);
            }
        }
    }

    fn has_long_link(&self) -> bool {
        self.election.leader_round_trip >= MIN_LONG_ROUND_TRIP
    }

    /// Returns, on a long link, the time of the latest probes that a majority has answered in this node's term.
    pub(crate) fn find_probed_majority(&self) -> Option<Duration> {
        if !self.has_long_link() || !self.is_settled_voter() {
            return None;
        }
        let sent_at_us = self.newest_membership.compute_quorum_value(|id, name| {
            if id == self.raft.id {
                return Some(self.get_now_us());
            }
            let View { sender, report, .. } = self.peers.views.get(name)?;
            (sender.id == id && report.term == self.raft.term && report.is_acknowledging())
                .then_some(report.probe_sent_at_us)
        });
        sent_at_us.map(|time_us| Duration::from_micros(time_us).min(self.now))
    }

    pub(crate) fn send_probe(&mut self, to: &NodeName) {
        let address = self.config.peers[&self.config.name].clone();
        let membership_key = self.newest_membership.get_key();
        self.send(to, Body::Probe(Probe { sent_at_us: self.get_now_us(), address, membership_key }));
    }

    pub(crate) fn handle_probe(&mut self, from: &NodeName, sender: Sender, probe: Probe) {
        if !self.config.peers.contains_key(from) && !self.newest_membership.members.contains_key(from) {
            if self.peers.non_members.len() >= MAX_MEMBER_COUNT && !self.peers.non_members.contains_key(from)
            {
                return;
            }
            self.peers.non_members.insert(from.clone(), (probe.address, self.now));
            self.publish_peers();
        }
        let knows_boot = self.is_from_running_boot(from, sender);
        let record = self
            .peers
            .sync_records
            .get(&sender.id)
            .filter(|_| self.newest_membership.find_name(sender.id) == Some(from));
        let remembered_sync_count = record.map(|record| {
            let is_same_boot = record.boot_id == sender.boot_id;
            (sender.id, record.earlier_boots_sync_count.max(if is_same_boot { 0 } else { record.sync_count }))
        });
        let report = Report {
            to_boot_id: sender.boot_id,
            probe_sent_at_us: probe.sent_at_us,
            membership: (probe.membership_key != self.newest_membership.get_key())
                .then(|| Arc::clone(&self.newest_membership)),
            knows_boot,
            remembered_sync_count,
            ..self.build_report()
        };
        self.send(from, Body::Report(Box::new(report)));
        // Two nodes that know nothing of each other would otherwise answer probes with probes forever.
        if !knows_boot && self.now >= self.peers.next_reply_probe_at {
            self.peers.next_reply_probe_at = self.now + UNSETTLED_PROBE_INTERVAL / 4;
            self.probe_now();
        }
    }

    fn build_report(&self) -> Report {
        let (log_history, now_us) = (self.get_log_end_membership().history, self.get_now_us());
        Report {
            to_boot_id: self.boot_id,
            probe_sent_at_us: now_us,
            sent_at: self.now,
            condition: self.condition,
            seal: self.seal.get_seal().cloned(),
            is_durable: self.is_seal_durable(),
            knows_boot: true,
            is_leader: self.leadership.is_some(),
            has_read_error: self.rejoin.has_read_error,
            is_forked: self.rejoin.is_forked,
            term: self.raft.term,
            log_end: (log_history, self.get_log().get_last()),
            history: self.get_own_history(),
            commit: self
                .get_log()
                .get_position(self.get_commit_index())
                .expect("the commit index is within the log"),
            last_significant: self.get_log().find_last_nonempty(self.get_commit_index()),
            checkpoint_index: self.catch_up.checkpoint_index,
            replacement: self.catch_up.replacement,
            forks: self.get_log_end_membership().forks.clone(),
            recovery_id: self.find_recovery_id(),
            membership_key: self.newest_membership.get_key(),
            membership: None,
            is_creating_cluster: self.is_creating_cluster(),
            configured_names: self
                .config
                .peers
                .keys()
                .filter(|_| self.condition == Condition::Empty)
                .cloned()
                .collect(),
            remembered_sync_count: None,
        }
    }

    /// Returns the last configuration in the log, committed or not.
    pub(crate) fn get_log_end_membership(&self) -> &Arc<Membership> {
        self.get_log().get_memberships().back().unwrap_or(&self.membership)
    }

    pub(crate) fn handle_report(&mut self, from: &NodeName, sender: Sender, report: Report) {
        // Another boot or id is the later one only if it answers a probe that left after the last
        // report had arrived.
        let is_newest = self.peers.views.get(from).is_none_or(|view| {
            if (view.sender.boot_id, view.sender.id) == (sender.boot_id, sender.id) {
                report.probe_sent_at_us >= view.report.probe_sent_at_us
            } else {
                report.probe_sent_at_us > view.received_at_us
            }
        });
        if report.to_boot_id != self.boot_id || !is_newest || !self.peers.addresses.contains_key(from) {
            return;
        }
        self.observe_epochs(&report);
        if report.condition != Condition::Empty {
            if let Some(membership) = &report.membership {
                self.forget_abandoned_history();
                self.learn_membership(membership);
            }
            let (history, position) = report.membership_key;
            // A removed voter may be the only node left that knows that its removal committed.
            if self.leadership.is_none() && history == self.get_log_end_membership().history {
                self.learn_committed_position(position);
            }
        }
        if let Some((id, sync_count)) = report.remembered_sync_count {
            self.check_remembered_sync_count(from, id, sync_count);
        }
        self.record_sync_count(from, sender);
        self.peers.views.insert(from.clone(), View { sender, report, received_at_us: self.get_now_us() });
        if self.condition == Condition::Empty
            && self.list_silent_names(&self.collect_views(Duration::ZERO)).is_empty()
        {
            self.forget_abandoned_history();
        }
        self.needs_maintenance = true;
    }

    /// An empty node forgets a history that no node with data reports any more. It could otherwise
    /// wait forever to join one whose founder is lost, while another history waits for it.
    fn forget_abandoned_history(&mut self) {
        let history = self.newest_membership.history;
        let is_reported = |view: &View| {
            view.report.condition != Condition::Empty && view.report.membership_key.0 == history
        };
        if self.condition == Condition::Empty && !self.get_recent_views().any(|(_, view)| is_reported(view)) {
            self.newest_membership = Arc::default();
        }
    }

    /// Returns whether all of `--peers` answer, and only removed nodes have lately answered with data of the known cluster.
    pub(crate) fn is_cluster_gone(&self) -> bool {
        let is_answering = |name: &NodeName| {
            *name == self.config.name || self.get_recent_views().any(|(other, _)| other == name)
        };
        let mut views = self.peers.get_views_since(self.now.saturating_sub(NON_MEMBER_TIMEOUT));
        self.config.peers.keys().all(is_answering)
            && views.all(|(name, view)| {
                view.report.condition == Condition::Empty
                    || self.is_foreign(view)
                    || (self.newest_membership.removed_names.contains(name)
                        && !view.report.condition.has_valid_id())
            })
    }

    pub(crate) fn get_recent_views(&self) -> impl Iterator<Item = (&NodeName, &View)> {
        self.peers.get_views_since(self.now.saturating_sub(MAX_REPORT_AGE))
    }

    /// Adopts a committed configuration as the newest one, if it is newer and of this node's cluster.
    pub(crate) fn learn_membership(&mut self, membership: &Arc<Membership>) {
        let (cluster_id, newest) = (membership.history.cluster_id, &self.newest_membership);
        let is_member = |name: &NodeName| membership.members.contains_key(name);
        let is_newer =
            if membership.is_empty() || self.get_cluster_id().is_some_and(|own_id| own_id != cluster_id) {
                false
            } else if self.get_cluster_id().is_none() && !self.config.peers.keys().any(is_member) {
                // It concerns only a former use of this node's address, and so do the configurations before it.
                if newest.history == membership.history && newest.position < membership.position {
                    self.set_newest_membership(&Arc::default());
                }
                false
            } else if newest.is_empty() {
                true
            } else if newest.history == membership.history {
                membership.position.index > newest.position.index
            } else if newest.history.cluster_id == cluster_id {
                self.is_followed_epoch(membership)
            } else {
                self.is_preferred_cluster(membership)
            };
        if is_newer {
            self.set_newest_membership(membership);
        }
    }

    pub(crate) fn set_newest_membership(&mut self, membership: &Arc<Membership>) {
        self.newest_membership = Arc::clone(membership);
        self.membership_learned_at = self.now;
        self.peers.sync_records.retain(|id, _| membership.contains_id(*id));
        for (id, _) in membership.get_ids() {
            self.peers.sync_records.entry(id).or_default();
        }
        self.needs_maintenance = true;
    }

    /// Returns whether `view` is of a node whose data belongs to another cluster than `newest_membership`.
    fn is_foreign(&self, view: &View) -> bool {
        let (history, position) = view.report.membership_key;
        view.report.condition != Condition::Empty
            && position.index > 0
            && !self.newest_membership.is_empty()
            && history.cluster_id != self.newest_membership.history.cluster_id
    }

    /// Returns why `--peers` may be meant for another cluster than this node's data directory. A peer's last report
    /// counts however old it is.
    pub(crate) fn explain_unconfirmed_cluster(&self) -> Option<String> {
        self.get_cluster_id()?;
        let (peers, newest) = (&self.config.peers, &self.newest_membership);
        let listing_clusters = (self.peers.views.iter())
            .filter(|(name, view)| self.is_foreign(view) && peers.contains_key(*name))
            .filter_map(|(name, view)| {
                Some((name, view.report.membership.as_ref()?.find_cluster_id(&self.config.name)?))
            });
        let has_most_peers = |cluster_id| {
            2 * listing_clusters.clone().filter(|(_, other)| *other == cluster_id).count() > peers.len()
        };
        if let Some((peer, _)) = listing_clusters.clone().find(|(_, cluster_id)| has_most_peers(*cluster_id))
        {
            return Some(format!(
                "its data directory is of another cluster than {peer} in --peers; correct --peers, \
                 or empty the data directory to make it join"
            ));
        }
        let unconfirmed_names = peers.keys().filter(|name| {
            **name != self.config.name
                && !newest.has_had_name(name)
                && self.peers.views.get(*name).is_none_or(|view| self.is_foreign(view))
        });
        (!newest.is_empty() && 2 * unconfirmed_names.clone().count() >= peers.len()).then(|| {
            format!(
                "no answer from {}, which --peers lists and this node's membership lacks, confirms its cluster, so its \
                 data directory may be old or another cluster's; start them, correct --peers, or empty the directory",
                Vec::from_iter(unconfirmed_names.map(|name| &**name)).join(", ")
            )
        })
    }

    /// Returns how many names in `--peers` answer with data of the cluster of `membership`.
    fn count_cluster_peers(&self, membership: &Membership) -> usize {
        (self.get_recent_views())
            .filter(|(name, view)| {
                self.config.peers.contains_key(*name)
                    && view.report.condition != Condition::Empty
                    && view.report.membership_key.0.cluster_id == membership.history.cluster_id
            })
            .count()
    }

    /// Returns whether a node without a cluster turns from that of `newest_membership` to that of `other`.
    fn is_preferred_cluster(&self, other: &Membership) -> bool {
        let get_rank = |membership: &Membership| {
            let member = membership.members.get(&self.config.name)?;
            Some((member.is_awaited, self.count_cluster_peers(membership)))
        };
        get_rank(other) > get_rank(&self.newest_membership)
    }

    /// Returns why a node without a cluster does not join that of `newest_membership`, which lists it. Another
    /// cluster may list it too, and `--peers` tells which one it is meant for.
    pub(crate) fn explain_cluster_ambiguity(&self) -> Option<String> {
        let (peers, newest) = (&self.config.peers, &self.newest_membership);
        if self.get_cluster_id().is_some() || newest.members.get(&self.config.name)?.is_awaited {
            return None;
        }
        if peers.len() > 1 && !peers.keys().any(|name| *name != self.config.name && newest.has_had_name(name))
        {
            return Some(
                "a cluster lists this node, but none of the other nodes in --peers; add one of its members to \
                 --peers, or remove this node from that cluster"
                    .to_owned(),
            );
        }
        let peer_count = self.count_cluster_peers(newest);
        let competitor = self.get_recent_views().find(|(name, view)| {
            peers.contains_key(*name)
                && self.is_foreign(view)
                && view.report.membership.as_ref().is_some_and(|other| {
                    other.members.contains_key(&self.config.name)
                        && self.count_cluster_peers(other) >= peer_count
                })
        });
        if let Some((name, _)) = competitor {
            return Some(format!(
                "two clusters list this node, and {name} in --peers is of the other one; correct --peers, or stop \
                 the nodes of the cluster that is not needed"
            ));
        }
        (self.run_time < DISCOVERY_DURATION && 2 * (peer_count + 1) <= peers.len())
            .then(|| "waiting for more of --peers to answer before it joins a cluster".to_owned())
    }

    /// Forgets the reports of other clusters' nodes. Those that are running report again.
    pub(crate) fn forget_foreign_peers(&mut self) {
        let mut views = std::mem::take(&mut self.peers.views);
        views.retain(|_, view| !self.is_foreign(view));
        self.peers.views = views;
    }

    /// Returns the members that answer with another cluster's data.
    pub(crate) fn list_foreign_names(&self) -> Vec<NodeName> {
        (self.get_recent_views())
            .filter(|(name, view)| {
                self.newest_membership.members.contains_key(*name) && self.is_foreign(view)
            })
            .map(|(name, _)| name.clone())
            .collect()
    }

    /// Returns this node's own report, and the recent ones that answer probes sent at or after `since`. A node
    /// of another cluster counts as silent.
    pub(crate) fn collect_views(&self, since: Duration) -> BTreeMap<NodeName, View> {
        let own_view = View { sender: self.get_sender(), report: self.build_report(), received_at_us: 0 };
        (self.peers.get_views_since(since.max(self.now.saturating_sub(MAX_REPORT_AGE))))
            .filter(|(_, view)| view.report.knows_boot && !self.is_foreign(view))
            .map(|(name, view)| (name.clone(), view.clone()))
            .chain([(self.config.name.clone(), own_view)])
            .collect()
    }

    /// Returns the peer that last reported to lead the newest history, in the highest term.
    pub(crate) fn find_reported_leader(&self) -> Option<NodeName> {
        self.get_recent_views()
            .filter(|(_, view)| view.report.is_leader)
            .filter(|(_, view)| view.report.membership_key.0 == self.newest_membership.history)
            .max_by_key(|(_, view)| view.report.term)
            .map(|(name, _)| name.clone())
    }

    /// Emits the peers' addresses if they changed.
    pub(crate) fn publish_peers(&mut self) {
        let Peers { non_members, addresses, views, .. } = &mut self.peers;
        non_members.retain(|_, (_, heard_at)| self.now < *heard_at + NON_MEMBER_TIMEOUT);
        let mut current: BTreeMap<&NodeName, &String> =
            (non_members.iter().map(|(name, (address, _))| (name, address)))
                .chain(self.newest_membership.members.iter().map(|(name, member)| (name, &member.address)))
                .chain(&self.config.peers)
                .collect();
        current.remove(&self.config.name);
        if !current.iter().map(|(name, address)| (*name, *address)).eq(addresses.iter()) {
            *addresses = current.into_iter().map(|(name, address)| (name.clone(), address.clone())).collect();
            views.retain(|name, _| addresses.contains_key(name));
            self.outputs.push_back(Output::Peers(addresses.clone()));
        }
    }
}
