//! The boundary with the `raft` crate: what goes into it, and what follows from each of its steps.

use std::sync::Arc;

use curlew_types::NodeName;
use raft::eraftpb::{Entry, HardState};
use raft::{Raft, StateRole};

use crate::consensus::Consensus;
use crate::log::Log;
use crate::membership::{LogPosition, Membership, RaftId};
use crate::message::{Body, GroupMessage, Sender};

/// `raft` is never ticked, so its unseeded election jitter has no effect. This value only marks the
/// end of a leader's lease in `Raft::election_elapsed`.
pub(crate) const ELECTION_TICK_COUNT: usize = 2;
const MAX_APPENDS_IN_FLIGHT: usize = 1024;

/// Returns a follower that treats all of `log` as durable.
pub(crate) fn build_raft(
    id: RaftId,
    mut log: Log,
    hard_state: HardState,
    membership: &Membership,
) -> Raft<Log> {
    let config = raft::Config {
        id,
        election_tick: ELECTION_TICK_COUNT,
        heartbeat_tick: 1,
        pre_vote: true,
        check_quorum: true,
        skip_bcast_commit: true,
        max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
        ..raft::Config::default()
    };
    log.initial_state = (hard_state, membership.to_conf_state());
    let mut raft = Raft::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))
        .expect("a committed configuration is valid");
    raft.raft_log.applied = raft.raft_log.committed;
    raft
}

pub(crate) fn build_hard_state(term: u64, vote: RaftId, commit: u64) -> HardState {
    HardState { term, vote, commit, ..HardState::default() }
}

impl Consensus {
    /// Replaces `raft`, which has no public way to change its id, its log or its whole configuration.
    pub(crate) fn rebuild_raft(
        &mut self,
        id: RaftId,
        log: Log,
        hard_state: HardState,
        membership: Arc<Membership>,
    ) {
        self.raft = build_raft(id, log, hard_state, &membership);
        self.leadership = None;
        self.learn_membership(&membership);
        self.membership = membership;
        self.needs_maintenance = true;
    }

    /// Like `rebuild_raft`, but keeps the log and what is known about its durability.
    pub(crate) fn rebuild_raft_on_log(
        &mut self,
        id: RaftId,
        hard_state: HardState,
        membership: Arc<Membership>,
    ) {
        let persisted_index = self.raft.raft_log.persisted;
        let log = std::mem::take(self.raft.mut_store());
        self.rebuild_raft(id, log, hard_state, membership);
        self.raft.raft_log.persisted = persisted_index;
    }

    pub(crate) fn handle_group_message(
        &mut self,
        from: &NodeName,
        sender: Sender,
        term: u64,
        message: GroupMessage,
    ) {
        // `raft` takes term 0 for a local command, and adds to terms without checking for overflow.
        if term == 0 || term > u64::MAX / 2 {
            return;
        }
        match message {
            GroupMessage::VoteRequest { .. } | GroupMessage::VoteResponse { .. } => {
                self.handle_vote_message(sender.id, term, message);
            }
            GroupMessage::Heartbeat(_) if term < self.raft.term => {
                self.send_to_id(sender.id, self.raft.term, GroupMessage::StaleTerm);
            }
            // An index that a leader confirmed stays valid after its term.
            GroupMessage::ReadResponse { sequence, index } => {
                // The reader waits for this index, which would otherwise ride on the next append.
                self.learn_committed_position(LogPosition { term, index });
                self.complete_reads(sequence, index);
            }
            _ if term < self.raft.term => {}
            GroupMessage::Append { .. }
            | GroupMessage::Heartbeat(_)
            | GroupMessage::Commit { .. }
            | GroupMessage::TimeoutNow => self.handle_leader_message(from, sender.id, term, message),
            // A removed node's term means nothing to this group.
            _ if self.raft.prs().get(sender.id).is_none() && self.leadership.is_some() => {}
            _ if term > self.raft.term => self.become_follower(term, raft::INVALID_ID),
            _ => self.handle_follower_message(sender, message),
        }
    }

    pub(crate) fn become_follower(&mut self, term: u64, leader_id: RaftId) {
        self.raft.become_follower(term, leader_id);
        self.observe_raft();
    }

    pub(crate) fn step_raft(&mut self, from: RaftId, term: u64, message: GroupMessage) {
        if let Some(message) = message.into_raft(from, term) {
            self.raft.step(message).expect("raft refuses only proposals, and none is stepped");
            self.observe_raft();
        }
    }

    /// Appends an entry as the leader and returns its index. `RawNode::propose` is never used: on a
    /// follower it would forward the entry.
    pub(crate) fn append_entry(&mut self, entry: Entry) -> u64 {
        assert_eq!(self.raft.state, StateRole::Leader);
        assert!(self.raft.append_entry(&mut [entry]), "raft has no limit on uncommitted bytes");
        self.observe_raft();
        self.needs_flush = true;
        self.get_log().get_last_index()
    }

    /// Takes over whatever the last call into `raft` produced. It must follow every such call.
    pub(crate) fn observe_raft(&mut self) {
        self.store_new_entries();
        self.apply_committed_memberships();
        self.observe_term();
        self.observe_leadership();
        let mut messages = std::mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            let (to_id, term) = (message.to, message.term);
            if let Some(message) = GroupMessage::from_raft(message) {
                self.route_raft_message(to_id, term, message);
            }
        }
        self.raft.msgs = messages;
    }

    fn store_new_entries(&mut self) {
        let raft_log = &mut self.raft.r.raft_log;
        let (Some(first), Some(last)) = (raft_log.unstable.entries.first(), raft_log.unstable.entries.last())
        else {
            return;
        };
        self.writes.mark_unwritten(first.index);
        let (last_index, last_term) = (last.index, last.term);
        for entry in &raft_log.unstable.entries {
            raft_log.store.put(entry.index, entry.clone().into());
        }
        raft_log.stable_entries(last_index, last_term);
    }

    /// A configuration takes effect when it commits, without waiting for the applier or the disk.
    fn apply_committed_memberships(&mut self) {
        while let Some(next) = self.get_log().find_membership_after(self.membership.position.index)
            && next.position.index <= self.get_commit_index()
        {
            let next = Arc::clone(next);
            if next.is_founding() {
                let (leader_id, messages) = (self.raft.leader_id, std::mem::take(&mut self.raft.msgs));
                self.rebuild_raft_on_log(self.raft.id, self.raft.hard_state(), next);
                (self.raft.leader_id, self.raft.msgs) = (leader_id, messages);
                continue;
            }
            // `raft` panics if a leader is missing from its own configuration.
            if self.raft.state != StateRole::Follower && !next.contains_id(self.raft.id) {
                let term = self.raft.term;
                self.raft.become_follower(term, raft::INVALID_ID);
            }
            for change in self.membership.compute_conf_changes(&next) {
                self.raft
                    .apply_conf_change(&change)
                    .expect("a committed configuration follows its predecessor");
            }
            let is_promoted =
                self.membership.is_joint() && !self.membership.outgoing_voters.contains_key(&self.raft.id);
            self.writes.record_membership_commit(is_promoted);
            self.learn_membership(&next);
            self.membership = next;
            self.needs_maintenance = true;
        }
        self.raft.raft_log.applied = self.get_commit_index();
    }

    fn route_raft_message(&mut self, to_id: RaftId, term: u64, message: GroupMessage) {
        match message {
            GroupMessage::AppendAccepted { .. }
            | GroupMessage::VoteRequest { is_pre_vote: false, .. }
            | GroupMessage::VoteResponse { is_pre_vote: false, is_granted: true, .. } => {
                self.send_when_durable(to_id, term, message);
            }
            GroupMessage::VoteResponse { is_pre_vote: true, is_granted: true, .. } => {
                self.defer_campaign();
                self.send_to_id(to_id, term, message);
            }
            // A sole voter leads before its term is durable. After a crash it could lead that term again.
            GroupMessage::Append { .. } if !self.is_vote_durable() => {}
            _ => self.send_to_id(to_id, term, message),
        }
    }

    /// Sends a message to the running boot of `to_id`, or drops it if no peer has reported that id.
    pub(crate) fn send_to_id(&mut self, to_id: RaftId, term: u64, message: GroupMessage) {
        if let Some((name, to_boot_id)) = self.peers.find_boot(to_id) {
            self.send(&name, Body::Group { to_id, to_boot_id, term, message });
        }
    }
}
