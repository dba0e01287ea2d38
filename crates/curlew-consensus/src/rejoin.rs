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

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::NodeName;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::api::Output;
use crate::checkpoint::{CatchUp, Replacement};
use crate::consensus::{ApplierProgress, Consensus};
use crate::founding::DISCOVERY_DURATION;
use crate::group::build_hard_state;
use crate::membership::{Fork, History, LogPosition, Membership, MembershipVersion, RaftId};
use crate::message::{Body, Condition, Heartbeat, Report};
use crate::peers::Views;

const JOIN_RETRY_INTERVAL: Duration = Duration::from_millis(40);

/// The id of a data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: RaftId,
    pub history: History,
    /// A configuration that contains `id`. The id is retired once a later one lacks it.
    pub admitted_version: MembershipVersion,
    /// The epochs that `history` has retired. The log may not hold an entry of `history` yet.
    #[serde(skip)]
    pub retired_epochs: BTreeSet<u64>,
}

pub(crate) struct Rejoin {
    /// The id under which this boot will join next. It is stored only once a leader has admitted it.
    pub next_id: RaftId,
    /// The history that may already contain `next_id`.
    next_id_history: Option<History>,
    /// Why the stored id cannot be used, for operators.
    pub distrust_reason: String,
    /// The device failed to read files that the stored id needs. They are unchanged, and a restart may load them.
    pub has_read_error: bool,
    /// The directory holds only the first checkpoint of a restore, so another restore may replace it.
    pub is_restore_interrupted: bool,
    /// The log has contradicted a leader's.
    pub is_forked: bool,
    /// The end of the log that this boot found.
    pub boot_last_index: u64,
    pub fence_index: u64,
    /// The `run_time` until which this node, which no leader has confirmed, votes only for the newest log.
    unconfirmed_until: Duration,
    /// The `run_time` since which this node has reached a majority, and no leader has made progress.
    pub waiting_since: Duration,
    next_join_at: Duration,
}

impl Rejoin {
    pub fn new(rng: &mut ChaCha8Rng) -> Self {
        Self {
            next_id: draw_raft_id(rng),
            next_id_history: None,
            distrust_reason: String::new(),
            has_read_error: false,
            is_restore_interrupted: false,
            is_forked: false,
            boot_last_index: 0,
            fence_index: 0,
            unconfirmed_until: Duration::ZERO,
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
        own_history
            .or(self.identity.as_ref().map(|identity| identity.history))
            .map(|history| history.cluster_id)
    }

    /// Gives up the stored id. The log stays, in case a forced recovery needs it.
    pub(crate) fn distrust(&mut self, condition: Condition, reason: String) {
        tracing::warn!("this node must rejoin under a new id: {reason}");
        self.condition = condition;
        self.rejoin.distrust_reason = reason;
        self.stop_participating();
    }

    pub(crate) fn stop_participating(&mut self) {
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
        if self.condition == Condition::CatchingUp
            || heartbeat.commit.position.index > self.leader_commit_index
        {
            self.rejoin.waiting_since = self.run_time;
        }
        if let (Condition::Quarantined, Some(fence_index)) = (self.condition, heartbeat.fence_index) {
            self.condition = Condition::CatchingUp;
            self.rejoin.fence_index = fence_index;
        }
    }

    pub(crate) fn maintain_identity(&mut self) {
        let newest = Arc::clone(&self.newest_membership);
        if let Some(identity) = &self.identity
            && self.condition.has_valid_id()
            && newest.history == identity.history
            && newest.get_version() >= identity.admitted_version
            && !newest.contains_id(identity.id)
        {
            self.distrust(Condition::Damaged, "its id is no longer a member".to_owned());
        }
        match self.condition {
            _ if self.seal.is_sealed() => self.join(&newest),
            Condition::Trusted => {
                if self.raft.leader_id != raft::INVALID_ID && self.raft.commit_to_current_term() {
                    self.rejoin.unconfirmed_until = Duration::ZERO;
                }
            }
            Condition::Quarantined | Condition::CatchingUp => self.maintain_quarantine(),
            Condition::Empty | Condition::Damaged | Condition::Copied => self.join(&newest),
        }
    }

    /// Returns the names in `--peers` that the membership has never had, and that do not answer, if the answering
    /// nodes are no majority because of them. The disk may then be from before the cluster grew.
    pub(crate) fn list_blocking_peers(&self, views: &Views) -> Vec<&NodeName> {
        let newest = &self.newest_membership;
        let unknown_names = self.config.peers.keys().filter(|name| !newest.has_had_name(name));
        let names = newest.get_voters().map(|(_, name)| name).chain(unknown_names.clone());
        let has_majority = 2 * names.clone().filter(|name| views.contains_key(*name)).count() > names.count();
        unknown_names.filter(|name| !has_majority && !views.contains_key(*name)).collect()
    }

    /// Returns a peer that answers, and reports a committed position after `last`.
    pub(crate) fn find_later_commit(&self, last: LogPosition) -> Option<&NodeName> {
        let mut reports = self.get_recent_views().map(|(name, view)| (name, &view.report));
        let is_later = |report: &Report| {
            report.commit > last && !report.is_forked && report.history == self.get_own_history()
        };
        reports.find_map(|(name, report)| is_later(report).then_some(name))
    }

    /// Returns whether this node may vote for a log that ends at `last`, which may be its own. If its disk is old, it
    /// has forgotten entries that it acknowledged. So it never votes for a log behind a reported commit, which cannot
    /// win without a rollback. Holders may not know of a commit, so at first it goes by the voters' whole logs too.
    pub(crate) fn may_support_log(&self, last: LogPosition) -> bool {
        if self.find_later_commit(last).is_some() {
            return false;
        }
        self.run_time >= self.rejoin.unconfirmed_until
            || (self.get_recent_views().map(|(_, view)| view))
                .filter(|view| view.report.is_participating() && self.membership.is_voter(view.sender.id))
                .all(|view| view.report.log_end.1 <= last)
    }

    fn maintain_quarantine(&mut self) {
        if self.condition == Condition::CatchingUp && self.get_durable_index() >= self.rejoin.fence_index {
            return self.end_quarantine("a leader has caught it up");
        }
        let views = self.collect_views(Duration::ZERO);
        let newest = &self.newest_membership;
        let get_report = |id: RaftId, name: &NodeName| {
            views.get(name).filter(|view| view.sender.id == id).map(|view| &view.report)
        };
        if !newest.has_quorum(|id, name| get_report(id, name).is_some_and(Report::is_participating))
            || !self.list_blocking_peers(&views).is_empty()
        {
            // Taking part would not help, and the peers that could expose an old disk have not answered.
            self.rejoin.waiting_since = self.run_time;
        } else if self.run_time >= self.rejoin.waiting_since + self.config.timeouts.quarantine {
            self.end_quarantine_unconfirmed("no leader confirmed it in time");
        } else if newest.get_ids().all(|(_, name)| views.contains_key(name))
            // A founder that was rolled back is the only id in its old configuration.
            && newest.members.keys().all(|name| views.contains_key(name))
            // The other names in `--peers` may answer for the cluster that this node is meant for.
            && (self.run_time >= DISCOVERY_DURATION || self.config.peers.keys().all(|name| views.contains_key(name)))
            && !views.values().any(|view| view.report.is_leader && self.condition == Condition::CatchingUp)
            && !newest.has_quorum(|id, name| {
                id != self.raft.id && get_report(id, name).is_some_and(Report::is_acknowledging)
            })
        {
            self.end_quarantine_unconfirmed("every member has answered, and there is no majority without it");
        }
    }

    fn end_quarantine_unconfirmed(&mut self, reason: &str) {
        // The voter with the newest log may have a whole quarantine before it, or may be unable to win at all.
        self.rejoin.unconfirmed_until = self.run_time + self.config.timeouts.quarantine * 2;
        self.end_quarantine(reason);
    }

    fn end_quarantine(&mut self, reason: &str) {
        tracing::info!("this node votes again: {reason}");
        self.condition = Condition::Trusted;
        if self.raft.leader_id == raft::INVALID_ID {
            self.restart_election_timer();
        }
    }

    fn join(&mut self, newest: &Arc<Membership>) {
        if self.applier.is_discarding || self.catch_up.is_installing {
            return;
        }
        let replacement =
            self.catch_up.replacement.take().filter(|previous| previous.history == newest.history);
        let is_own_epoch = self.get_own_history().is_none_or(|own| own == newest.history);
        let may_join =
            self.seal.may_enter(newest) || (is_own_epoch && !self.seal.is_sealed() && !self.rejoin.is_forked);
        let Some(member) = newest.members.get(&self.config.name).filter(|_| may_join) else { return };
        if self.explain_cluster_ambiguity().is_some() {
            return;
        }
        if !self.is_log_compatible(newest) {
            let needed = Replacement { history: newest.history, min_index: newest.position.index };
            self.catch_up.replacement = self.keep_files().map(|_| replacement.unwrap_or(needed));
        } else if member.learner_id != Some(self.rejoin.next_id) {
            if self.now >= self.rejoin.next_join_at
                && let Some(leader) = self.find_reported_leader()
            {
                self.rejoin.next_join_at = self.now + JOIN_RETRY_INTERVAL;
                let (history, join_index) = (newest.history, member.join_index);
                let id = self.reserve_next_id(history);
                self.send(&leader, Body::Join { id, history, join_index });
            }
        } else if self.applier.has_damaged_checkpoint {
            self.discard_applied_state();
        } else if self.get_commit_index() >= member.join_index {
            // The entry that admits this id is newer than anything in this log.
            self.mark_forked(member.join_index);
        } else {
            // A new id has made no promises. Its log is like that of any follower that is behind.
            let hard_state = build_hard_state(self.get_log().get_last().term, 0, self.get_commit_index());
            self.rebuild_raft_on_log(self.rejoin.next_id, hard_state, Arc::clone(&self.membership));
            self.adopt_next_id(newest);
        }
    }

    /// Returns whether the committed part of the log is a prefix of the history of `membership`, and
    /// the rest is either part of that history or of no consequence to it.
    fn is_log_compatible(&self, membership: &Membership) -> bool {
        let (history, last) = (self.get_log_end_membership().history, self.get_log().get_last());
        // A log can end in an ancestor of its own history, with entries that only a recovery committed.
        // So a shared ancestor proves nothing. Entries of one term, which had one leader, do.
        let is_prefix = |fork: &Fork| {
            fork.history == history && fork.last.term == last.term && last.index <= fork.last.index
        };
        // A readmitted node's log is never continued, because its kept files are links to it.
        last.index == 0
            || (!self.rejoin.is_forked
                && (self.get_own_history() == Some(membership.history)
                    || (membership.is_forming() && membership.forks.iter().any(is_prefix))))
    }

    pub(crate) fn discard_applied_state(&mut self) {
        self.applier = ApplierProgress { is_discarding: true, ..ApplierProgress::default() };
        self.catch_up = CatchUp::default();
        self.outputs.push_back(Output::DiscardAppliedState);
    }

    /// Returns the id under which to join or found `history`. A leader addresses a node by its id alone, so no two
    /// histories may contain the same one.
    pub(crate) fn reserve_next_id(&mut self, history: History) -> RaftId {
        if self.rejoin.next_id_history.replace(history).is_some_and(|previous| previous != history) {
            self.rejoin.next_id = draw_raft_id(&mut self.rng);
        }
        self.rejoin.next_id
    }

    /// Stores `next_id`, which `membership` contains and `raft` already uses, as this node's id.
    pub(crate) fn adopt_next_id(&mut self, membership: &Membership) {
        let id = std::mem::replace(&mut self.rejoin.next_id, draw_raft_id(&mut self.rng));
        tracing::info!(id, epoch = membership.history.epoch, "joining under a new id");
        self.identity = Some(Identity {
            id,
            history: membership.history,
            admitted_version: membership.get_version(),
            retired_epochs: membership.retired_epochs.clone(),
        });
        self.condition = Condition::Trusted;
        (self.rejoin.has_read_error, self.rejoin.is_restore_interrupted) = (false, false);
        self.leader_commit_index = 0;
        self.majority_proof_at = None;
        (self.catch_up.needed_index, self.catch_up.replacement, self.rejoin.is_forked) = (None, None, false);
        self.kept_files = Default::default();
        self.maintain_seal();
        self.write_identity();
    }
}
