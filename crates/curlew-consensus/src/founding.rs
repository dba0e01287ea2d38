//! How a history starts, at `init` and at a forced recovery. Both need an operator's command: no copy of a
//! data directory can prove that it is recent.
//!
//! One node, the founder, appends a configuration in which it is the sole voter. The others join it
//! like any node with an empty disk. The history accepts no data until all that answered the founder
//! vote, so of two rival founders that know of each other at most one ever takes a write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use curlew_types::NodeName;
use rand::Rng;

use crate::api::AdminError;
use crate::consensus::Consensus;
use crate::group::build_hard_state;
use crate::membership::{Fork, History, LogPosition, Member, Membership, RaftId};
use crate::message::{Condition, FoundingReason, WireEntry};
use crate::peers::View;

/// How long a request to found stays valid. Its sender repeats it.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a node listens before it creates a cluster. Members that are not in its `--peers` need up to
/// 250 ms to dial it, and as long again to probe it.
pub(crate) const DISCOVERY_DURATION: Duration = Duration::from_secs(1);

pub(crate) type Views = BTreeMap<NodeName, View>;

#[derive(Default)]
pub(crate) struct Founding {
    /// A request from an admin operation, and when it arrived.
    request: Option<(FoundingReason, Duration)>,
    /// When a restore on this node began to ask the others.
    pub restore_started_at: Option<Duration>,
}

/// Returns whether the nodes whose condition satisfies `is_counted` are a quorum of `membership`.
fn has_quorum_in(membership: &Membership, views: &Views, is_counted: impl Fn(Condition) -> bool) -> bool {
    membership.has_quorum(|id: RaftId, name| {
        views.get(name).is_some_and(|view| view.sender.id == id && is_counted(view.report.condition))
    })
}

impl Consensus {
    pub(crate) fn request_founding(&mut self, reason: FoundingReason) {
        if self.founding.request.is_none() {
            self.founding.request = Some((reason, self.now));
            self.probe_now();
        }
    }

    /// Returns the nodes that must still answer, or why no cluster may be created. `--peers` may predate a
    /// growth, so the members of a cluster that lists a configured peer must be empty too.
    pub(crate) fn check_initialization(&self, views: &Views) -> Result<Vec<NodeName>, AdminError> {
        let (peers, members) = (&self.config.peers, &self.newest_membership.members);
        let lists_peer = peers.keys().any(|name| members.contains_key(name));
        let names: BTreeSet<_> = peers.keys().chain(members.keys().filter(|_| lists_peer)).collect();
        for (name, View { report, .. }) in views.iter().filter(|(name, _)| names.contains(name)) {
            if report.condition != Condition::Empty {
                return Err(AdminError::AlreadyInitialized(name.clone()));
            }
            if peers.contains_key(name) && !report.configured_names.iter().eq(peers.keys()) {
                return Err(AdminError::PeerListMismatch(name.clone()));
            }
        }
        if self.run_time < DISCOVERY_DURATION {
            return Err(AdminError::Discovering);
        }
        Ok(names.into_iter().filter(|name| !views.contains_key(*name)).cloned().collect())
    }

    /// Returns the member with the newest log, or why there must be no forced recovery.
    ///
    /// Raft's order of logs is safe only among a quorum: a leader's first, empty entry outranks writes of an earlier
    /// term that the lost nodes may have committed since. But a leader appends data only once that entry has
    /// committed. So the log with the newest data holds every acknowledged write that any of the logs holds.
    pub(crate) fn choose_recovery_founder(&self, views: &Views) -> Result<NodeName, AdminError> {
        let newest = &self.newest_membership;
        if has_quorum_in(newest, views, Condition::has_valid_id) {
            return Err(AdminError::RecoveryNotNeeded);
        }
        if let names @ [_, ..] = self.list_incompatible_names().as_slice() {
            return Err(AdminError::OtherRelease(names.join(", ")));
        }
        let unreadable = views.iter().filter(|(name, view)| {
            view.report.has_read_error && (newest.is_empty() || newest.members.contains_key(*name))
        });
        if let names @ [_, ..] = unreadable.map(|(name, _)| &**name).collect::<Vec<_>>().as_slice() {
            return Err(AdminError::ReadError(names.join(", ")));
        }
        let is_in_lineage =
            |history| history == newest.history || newest.forks.iter().any(|fork| fork.history == history);
        let has_complete_logs = self.has_complete_logs(views);
        (views.iter())
            .filter(|(name, view)| view.report.log_end.1.index > 0 && newest.members.contains_key(*name))
            .filter(|(_, view)| view.report.log_end.0.cluster_id == newest.history.cluster_id)
            .max_by_key(|(_, view)| {
                let (history, last) = view.report.log_end;
                let last_needed = if has_complete_logs { last } else { view.report.last_significant };
                (is_in_lineage(history), history.recovery_count, !view.report.is_forked, last_needed, last)
            })
            .map(|(name, _)| name.clone())
            .ok_or(AdminError::NothingToRecover)
    }

    /// Returns whether every member answers, and the logs that are complete are a quorum. The newest
    /// of them then holds every committed entry, unless the copies are old.
    pub(crate) fn has_complete_logs(&self, views: &Views) -> bool {
        let newest = &self.newest_membership;
        newest.get_ids().all(|(_, name)| views.contains_key(name))
            && has_quorum_in(newest, views, |condition| {
                condition.has_valid_id() || condition == Condition::Copied
            })
    }

    /// A node announces this, and then asks every other, so of two that would create a cluster one sees the other.
    pub(crate) fn is_creating_cluster(&self) -> bool {
        matches!(self.founding.request, Some((FoundingReason::Initialize, _)))
            || self.founding.restore_started_at.is_some()
    }

    /// Returns the first other node that is about to create a cluster.
    pub(crate) fn find_rival_creator<'a>(&self, views: &'a Views) -> Option<&'a NodeName> {
        (views.iter())
            .filter(|(name, view)| view.report.is_creating_cluster && **name != self.config.name)
            .find_map(|(name, _)| self.config.peers.contains_key(name).then_some(name))
    }

    pub(crate) fn maintain_founding(&mut self) {
        if self.applier.is_discarding || self.catch_up.is_installing {
            return;
        }
        self.founding.request.take_if(|(_, arrived_at)| self.now >= *arrived_at + REQUEST_TIMEOUT);
        match self.founding.request {
            Some((FoundingReason::Initialize, arrived_at)) => {
                let views = self.collect_views(arrived_at);
                if self.check_initialization(&views).is_ok_and(|missing_names| missing_names.is_empty())
                    && self.find_rival_creator(&views).is_none()
                {
                    self.found_cluster(&views);
                }
            }
            Some((FoundingReason::Recover { superseded, silent_count }, _)) => {
                // The operation has already waited for every peer that is up, so older reports count.
                // But those peers must have answered this node too, or the history would not await them.
                let views = self.collect_views(Duration::ZERO);
                if superseded == self.newest_membership.history
                    && self.list_silent_names(&views).len() <= silent_count
                    && self.choose_recovery_founder(&views).as_ref() == Ok(&self.config.name)
                {
                    self.forget_foreign_peers();
                    self.found_recovered_history(&views);
                }
            }
            None => {}
        }
    }

    fn found_cluster(&mut self, views: &Views) {
        let membership = self.draw_first_membership();
        self.found_history(membership, views);
    }

    /// Returns the members of a new cluster, without Raft ids.
    pub(crate) fn draw_first_membership(&mut self) -> Membership {
        let history = History { cluster_id: self.rng.random(), recovery_count: 0, epoch: self.draw_epoch() };
        let members =
            self.config.peers.iter().map(|(name, address)| (name.clone(), Member::new(address.clone(), 0)));
        Membership { history, members: members.collect(), ..Membership::default() }
    }

    fn found_recovered_history(&mut self, views: &Views) {
        // The recovery commits the whole log. Its last configuration may have been acknowledged, although
        // no node has recorded that it committed.
        let (newest, logged) = (&self.newest_membership, self.get_log_end_membership());
        let name = &self.config.name;
        // With logs missing, the founder's removal is dropped, because the founder may be the only node left.
        let is_log_ahead = logged.history == newest.history
            && logged.position > newest.position
            && (logged.members.contains_key(name) || self.has_complete_logs(views));
        let mut membership = Membership::clone(if is_log_ahead { logged } else { newest });
        // A removed founder stays in `removed_names`, so a leader removes it again once the others vote.
        membership.members.entry(name.clone()).or_insert_with(|| newest.members[name].clone());
        membership.history.recovery_count =
            newest.history.recovery_count.max(logged.history.recovery_count) + 1;
        membership.history.epoch = self.draw_epoch();
        membership.outgoing_voters.clear();
        let (kept, last) = (self.get_log_end_membership(), self.get_log().get_last());
        membership.forks = kept.forks.iter().copied().chain([Fork { history: kept.history, last }]).collect();
        tracing::warn!(last_index = last.index, "forced recovery: starting a new epoch from this node's log");
        self.found_history(membership, views);
    }

    /// Epoch 0 is that of the empty state.
    fn draw_epoch(&mut self) -> u64 {
        self.rng.random_range(1..=u64::MAX)
    }

    /// Makes `membership` the founding entry at `position`, with this node's next id as the sole voter.
    pub(crate) fn assign_founder(
        &mut self,
        membership: &mut Membership,
        position: LogPosition,
        views: &Views,
    ) {
        membership.position = position;
        for (name, member) in &mut membership.members {
            *member = Member::new(std::mem::take(&mut member.address), position.index);
            if *name == self.config.name {
                member.voter_id = Some(self.reserve_next_id(membership.history));
            } else {
                member.is_awaited = views.contains_key(name);
            }
        }
    }

    fn found_history(&mut self, mut membership: Membership, views: &Views) {
        let term = views.values().map(|view| view.report.term).max().unwrap_or(0) + 1;
        let index = self.get_log().get_last_index() + 1;
        self.assign_founder(&mut membership, LogPosition { term, index }, views);
        self.founding = Founding::default();
        self.activity.founded_at.advance_time(membership.history, Some(self.get_now_us() as i64));
        self.raft.mut_store().put(index, WireEntry { term, is_membership: true, data: membership.encode() });
        self.writes.mark_unwritten(index);
        let membership = Arc::new(membership);
        self.newest_membership = Arc::default();
        self.rebuild_raft_on_log(
            self.rejoin.next_id,
            build_hard_state(term, 0, index),
            Arc::clone(&membership),
        );
        self.adopt_next_id(&membership);
    }
}
