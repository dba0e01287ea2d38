//! How a history starts, at `init` and at a forced recovery. Both need an operator's command: no copy of a
//! data directory can prove that it is recent.
//!
//! One node, the founder, appends a configuration in which it is the sole voter. The others join it
//! like any node with an empty disk. The history accepts no data until all that it awaits vote.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::{Epoch, NodeName};
use rand::Rng;

use crate::api::AdminError;
use crate::consensus::Consensus;
use crate::group::build_hard_state;
use crate::membership::{Fork, History, LogPosition, Member, MemberRole, Membership};
use crate::message::{Condition, RecoveryPlan, WireEntry};
use crate::peers::{View, Views};

/// How long a request to found stays valid. Its sender repeats it.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a node listens before it creates a cluster. Members that are not in its `--peers` need up to
/// 250 ms to dial it, and as long again to probe it.
pub(crate) const DISCOVERY_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Founding {
    /// When a request to create the cluster arrived.
    requested_at: Option<Duration>,
    /// When a restore on this node began to ask the others.
    pub restore_started_at: Option<Duration>,
}

impl Consensus {
    pub(crate) fn request_initialization(&mut self) {
        if self.founding.requested_at.is_none() {
            self.founding.requested_at = Some(self.now);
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

    /// A node announces this, and then asks every other, so of two that would create a cluster one sees the other.
    pub(crate) fn is_creating_cluster(&self) -> bool {
        self.founding.requested_at.is_some() || self.founding.restore_started_at.is_some()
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
        self.founding.requested_at.take_if(|arrived_at| self.now >= *arrived_at + REQUEST_TIMEOUT);
        let Some(views) = self.founding.requested_at.map(|arrived_at| self.collect_views(arrived_at)) else {
            return;
        };
        if self.check_initialization(&views).is_ok_and(|missing_names| missing_names.is_empty())
            && self.find_rival_creator(&views).is_none()
        {
            let membership = self.draw_first_membership();
            self.found_history(membership, 1, &views.into_keys().collect());
        }
    }

    /// Returns the members of a new cluster, without Raft ids.
    pub(crate) fn draw_first_membership(&mut self) -> Membership {
        let cluster_id = self.rng.random();
        let epoch = Epoch::from_random(cluster_id, self.rng.random()).0;
        let history = History { cluster_id, recovery_count: 0, epoch };
        let members =
            self.config.peers.iter().map(|(name, address)| (name.clone(), Member::new(address.clone(), 0)));
        Membership { history, members: members.collect(), ..Membership::default() }
    }

    pub(crate) fn start_recovered_epoch(&mut self, plan: RecoveryPlan) {
        // The recovery commits the whole log. Its last configuration may have been acknowledged, although
        // no node has recorded that it committed.
        let (newest, logged) = (&self.newest_membership, self.get_log_end_membership());
        let name = &self.config.name;
        // With logs missing, the founder's removal is dropped, because the founder may be the only node left.
        let is_log_ahead = logged.history == newest.history
            && logged.position > newest.position
            && (logged.members.contains_key(name) || !plan.may_lose_records);
        let mut membership = Membership::clone(if is_log_ahead { logged } else { newest });
        // A removed founder stays in `removed_names`, so a leader removes it again once the others vote.
        membership
            .members
            .entry(name.clone())
            .or_insert_with(|| Member::new(self.config.peers[name].clone(), 0));
        (membership.history, membership.retired_epochs) = (plan.history, plan.retired_epochs);
        membership.may_have_lost_records = plan.may_lose_records;
        membership.outgoing_voters.clear();
        let ((history, last), last_seq) =
            (plan.log_end, self.get_log().find_last_seq(self.config.read_seq_range));
        membership.forks = logged.forks.iter().copied().chain([Fork { history, last, last_seq }]).collect();
        tracing::warn!(last_index = last.index, "forced recovery: starting a new epoch from this node's log");
        self.found_history(membership, plan.term, &plan.awaited_names);
    }

    /// Makes `membership` the founding entry at `position`, with this node's next id as the sole voter.
    pub(crate) fn assign_founder(
        &mut self,
        membership: &mut Membership,
        position: LogPosition,
        awaited_names: &BTreeSet<NodeName>,
    ) {
        membership.position = position;
        for (name, member) in &mut membership.members {
            *member = Member {
                role: member.role,
                ..Member::new(std::mem::take(&mut member.address), position.index)
            };
            if *name == self.config.name {
                (member.role, member.voter_id) =
                    (MemberRole::Voter, Some(self.reserve_next_id(membership.history)));
            } else {
                member.is_awaited = member.role == MemberRole::Voter && awaited_names.contains(name);
            }
        }
    }

    fn found_history(&mut self, mut membership: Membership, term: u64, awaited_names: &BTreeSet<NodeName>) {
        let index = self.get_log().get_last_index() + 1;
        self.assign_founder(&mut membership, LogPosition { term, index }, awaited_names);
        self.founding = Founding::default();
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
