//! How a node comes to take part: under a new id as a learner, or under its old id after quarantine.
//!
//! A restarted node may run on an old copy of its disk without any trace of that. It then has
//! forgotten acknowledgements and votes, which may still be in flight. So it stays silent until a
//! leader has committed a *fence*: an entry appended after this boot, and acknowledged by a majority
//! without this node.
//!
//! - The leader's log up to the fence holds every entry that the earlier self helped to commit, or
//!   still can. The node votes only once it holds the fence.
//! - A campaign that the earlier self voted in began before the fence existed. If its term is above
//!   the leader's, it needs a vote from a node that acknowledged the fence. That node had not voted
//!   in it before, and refuses afterwards because its log is newer. So the forgotten vote is void.
//! - Holding the fence, the node votes only in terms above the leader's, so it cannot add a second
//!   vote to a term that has a leader.

use std::sync::Arc;
use std::time::Duration;

use curlew_types::NodeName;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::api::Output;
use crate::checkpoint::CatchUp;
use crate::consensus::{ApplierProgress, Consensus};
use crate::group::build_hard_state;
use crate::log::Log;
use crate::membership::{History, Membership, MembershipVersion, RaftId};
use crate::message::{Body, Condition, Heartbeat};

const JOIN_RETRY_INTERVAL: Duration = Duration::from_millis(40);

/// The id of a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: RaftId,
    pub history: History,
    /// A configuration that contains `id`. The id is retired once a later one lacks it.
    pub admitted_version: MembershipVersion,
}

pub(crate) struct Rejoin {
    /// The id under which this boot will join next. It is stored only once a leader has admitted it.
    pub next_id: RaftId,
    /// Why the stored id cannot be used, for operators.
    pub distrust_reason: String,
    /// The device failed to read files that the stored id needs. They are unchanged, and a restart may load them.
    pub has_read_error: bool,
    /// The directory holds only the first checkpoint of a restore, so another restore may replace it.
    pub is_restore_interrupted: bool,
    pub fence_index: u64,
    /// The `run_time` since which this node has reached a majority, and no leader has made progress.
    waiting_since: Duration,
    next_join_at: Duration,
}

impl Rejoin {
    pub fn new(rng: &mut ChaCha8Rng) -> Self {
        Self {
            next_id: draw_raft_id(rng),
            distrust_reason: String::new(),
            has_read_error: false,
            is_restore_interrupted: false,
            fence_index: 0,
            waiting_since: Duration::ZERO,
            next_join_at: Duration::ZERO,
        }
    }
}

pub(crate) fn draw_raft_id(rng: &mut ChaCha8Rng) -> RaftId {
    rng.random_range(1..=RaftId::MAX)
}

impl Consensus {
    /// Confirms an [`Output::DiscardAppliedState`]. No `handle_applied` for the old state may follow.
    pub fn handle_applied_state_discarded(&mut self, now: Duration) {
        self.advance_time(now);
        self.applier.is_discarding = false;
        self.needs_maintenance = true;
    }

    /// Returns the cluster that this node's data belongs to.
    pub(crate) fn get_cluster_id(&self) -> Option<u64> {
        let own_history = (!self.membership.is_empty()).then_some(self.membership.history);
        own_history.or(self.identity.map(|identity| identity.history)).map(|history| history.cluster_id)
    }

    /// Gives up the stored id for good. The log stays, in case a forced recovery needs it.
    pub(crate) fn distrust(&mut self, condition: Condition, reason: String) {
        tracing::warn!("this node must rejoin under a new id: {reason}");
        self.condition = condition;
        self.rejoin.distrust_reason = reason;
        self.majority_proof_at = None;
        self.catch_up.needed_index = None;
        self.writes.drop_messages_before(u64::MAX);
        self.writes.is_state_changed = true;
        self.become_follower(self.raft.term, raft::INVALID_ID);
    }

    pub(crate) fn check_remembered_sync_count(&mut self, peer: &NodeName, id: RaftId, sync_count: u64) {
        let found_count = self.writes.boot_sync_count;
        let is_intact = self.condition.has_valid_id() || self.condition == Condition::Copied;
        if is_intact && id == self.raft.id && sync_count > found_count {
            let reason =
                format!("its disk is old: it records {found_count} syncs, but {peer} remembers {sync_count}");
            self.distrust(Condition::Damaged, reason);
        }
    }

    pub(crate) fn observe_heartbeat_in_quarantine(&mut self, heartbeat: &Heartbeat) {
        // A leader that commits without this node will commit the fence too.
        if self.condition == Condition::CatchingUp || heartbeat.commit_index > self.leader_commit_index {
            self.rejoin.waiting_since = self.run_time;
        }
        if let (Condition::Quarantined, Some(fence_index)) = (self.condition, heartbeat.fence_index) {
            self.condition = Condition::CatchingUp;
            self.rejoin.fence_index = fence_index;
        }
    }

    pub(crate) fn maintain_identity(&mut self) {
        let newest = Arc::clone(&self.newest_membership);
        if let Some(identity) = self.identity
            && self.condition.has_valid_id()
            && !newest.contains_id(identity.id)
            && (newest.get_version() >= identity.admitted_version || self.is_stranded(identity))
        {
            let is_same_history = newest.history == identity.history;
            let cause =
                if is_same_history { "its id is no longer a member" } else { "a forced recovery took place" };
            self.distrust(Condition::Damaged, cause.to_owned());
        }
        match self.condition {
            Condition::Trusted => {}
            Condition::Quarantined | Condition::CatchingUp => self.maintain_quarantine(),
            Condition::Empty | Condition::Damaged | Condition::Copied => self.join(&newest),
        }
    }

    /// Returns whether this node holds no entry of the history that admitted it, knows of nobody who
    /// does, and sees a leader of another. Its id has then promised nothing, and can be given up.
    fn is_stranded(&self, identity: Identity) -> bool {
        self.get_log_end_membership().history != identity.history
            && self.newest_membership.history != identity.history
            && self.find_reported_leader().is_some()
    }

    fn maintain_quarantine(&mut self) {
        if self.condition == Condition::CatchingUp && self.get_durable_index() >= self.rejoin.fence_index {
            return self.end_quarantine("a leader has caught it up");
        }
        let views = self.collect_views(Duration::ZERO);
        let newest = &self.newest_membership;
        let get_condition = |id: RaftId, name: &NodeName| {
            views.get(name).filter(|view| view.sender.id == id).map(|view| view.report.condition)
        };
        if !newest.has_quorum(|id, name| get_condition(id, name).is_some_and(Condition::has_valid_id)) {
            // Taking part would not help, and the peers that could expose an old disk have not answered.
            self.rejoin.waiting_since = self.run_time;
        } else if self.run_time >= self.rejoin.waiting_since + self.config.timeouts.quarantine {
            self.end_quarantine("no leader confirmed it in time");
        } else if newest.get_ids().all(|(_, name)| views.contains_key(name))
            // A founder that was rolled back is the only id in its old configuration.
            && newest.members.iter().all(|(name, member)| !member.is_awaited || views.contains_key(name))
            && !views.values().any(|view| view.report.is_leader && self.condition == Condition::CatchingUp)
            && !newest.has_quorum(|id, name| {
                id != self.raft.id && get_condition(id, name).is_some_and(Condition::acknowledges)
            })
        {
            self.end_quarantine("every member has answered, and there is no majority without it");
        }
    }

    fn end_quarantine(&mut self, reason: &str) {
        tracing::info!("this node votes again: {reason}");
        self.condition = Condition::Trusted;
        if self.raft.leader_id == raft::INVALID_ID {
            self.restart_election_timer();
        }
    }

    fn join(&mut self, newest: &Arc<Membership>) {
        let Some(member) = newest.members.get(&self.config.name) else { return };
        if self.applier.is_discarding || self.catch_up.is_installing {
            return;
        }
        if member.learner_id != Some(self.rejoin.next_id) {
            if self.now >= self.rejoin.next_join_at
                && let Some(leader) = self.find_reported_leader()
            {
                self.rejoin.next_join_at = self.now + JOIN_RETRY_INTERVAL;
                let (id, history, join_index) = (self.rejoin.next_id, newest.history, member.join_index);
                self.send(&leader, Body::Join { id, history, join_index });
            }
        } else if self.applier.has_damaged_checkpoint {
            self.discard_applied_state();
        } else if self.is_log_compatible(newest) {
            // A new id has made no promises. Its log is like that of any follower that is behind.
            let hard_state = build_hard_state(self.get_log().get_last().term, 0, self.get_commit_index());
            self.rebuild_raft_on_log(self.rejoin.next_id, hard_state, Arc::clone(&self.membership));
            self.adopt_next_id(newest);
        } else {
            self.discard_all_data();
        }
    }

    /// Returns whether the committed part of the log is a prefix of the history of `membership`, and
    /// the rest is either part of that history or of no consequence to it.
    fn is_log_compatible(&self, membership: &Membership) -> bool {
        let (history, last) = (self.get_log_end_membership().history, self.get_log().get_last());
        let own_history = self.identity.map_or(history, |identity| identity.history);
        // A log can end in an ancestor of its own history, with entries that only a recovery committed.
        // So a shared ancestor proves nothing. Entries of one term, which had one leader, do.
        last.index == 0
            || own_history == membership.history
            || (membership.forks.iter()).any(|fork| {
                fork.history == history && fork.last.term == last.term && last.index <= fork.last.index
            })
    }

    /// The WAL is discarded only after the checkpoints are gone, so that no crash leaves a
    /// checkpoint of the old history beside a log of the new one.
    fn discard_all_data(&mut self) {
        tracing::warn!("discarding this node's data, which is not a prefix of the cluster's history");
        self.rebuild_raft(self.raft.id, Log::default(), build_hard_state(0, 0, 0), Arc::default());
        self.condition = Condition::Damaged;
        self.writes.abandon_wal();
        self.discard_applied_state();
    }

    pub(crate) fn discard_applied_state(&mut self) {
        self.applier = ApplierProgress { is_discarding: true, ..ApplierProgress::default() };
        self.catch_up = CatchUp::default();
        self.outputs.push_back(Output::DiscardAppliedState);
    }

    /// Stores `next_id`, which `membership` contains and `raft` already uses, as this node's id.
    pub(crate) fn adopt_next_id(&mut self, membership: &Membership) {
        let id = std::mem::replace(&mut self.rejoin.next_id, draw_raft_id(&mut self.rng));
        tracing::info!(id, epoch = membership.history.epoch, "joining under a new id");
        self.identity =
            Some(Identity { id, history: membership.history, admitted_version: membership.get_version() });
        self.condition = Condition::Trusted;
        (self.rejoin.has_read_error, self.rejoin.is_restore_interrupted) = (false, false);
        self.leader_commit_index = 0;
        self.majority_proof_at = None;
        self.catch_up.needed_index = None;
        self.write_identity();
    }
}
