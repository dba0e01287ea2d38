//! The only module that uses the `raft` crate, which decides elections, log matching and commitment.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState};
use raft::eraftpb::{Entry, EntryType, HardState, MessageType, Snapshot};
use raft::{GetEntriesContext, ProgressState, Raft, RaftState, StateRole, StorageError};

use crate::log::Log;
use crate::membership::{LogPosition, Membership, NO_ID, RaftId};
use crate::message::{GroupMessage, WireEntry};

/// `raft` is never ticked, so its unseeded election jitter has no effect. This value only marks the
/// end of a leader's lease in `Raft::election_elapsed`.
const ELECTION_TICK_COUNT: usize = 2;
const MAX_APPENDS_IN_FLIGHT: usize = 1024;

/// One id's part in a Raft group. After a call that changes it, its owner takes the changes and the messages.
pub(crate) struct RaftGroup {
    raft: Raft<Storage>,
    /// The configuration at the commit index, which is the one that `raft` uses.
    membership: Arc<Membership>,
    changes: Changes,
}

/// What an id must remember besides its log.
#[derive(Clone, Copy, Default)]
pub(crate) struct GroupState {
    pub id: RaftId,
    pub term: u64,
    pub vote: RaftId,
    pub commit_index: u64,
}

#[derive(Default)]
pub(crate) struct Changes {
    /// The log has changed from this index on.
    pub first_index: Option<u64>,
    pub has_committed_membership: bool,
    /// The joint configuration that made this id a voter has ended.
    pub is_promoted: bool,
}

/// What a leader knows of a follower's log.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub matched_index: u64,
    /// The next append continues after this index.
    pub sent_index: u64,
    /// The leader still searches for the end of the log, with one append at a time.
    pub is_probing: bool,
    pub is_paused: bool,
}

impl RaftGroup {
    /// Returns a follower that treats all of `log` as durable.
    pub fn new(state: GroupState, log: Log, membership: Arc<Membership>) -> Self {
        let GroupState { id, term, vote, commit_index } = state;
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
        let hard_state = HardState { term, vote, commit: commit_index, ..HardState::default() };
        let initial_state = RaftState { hard_state, conf_state: build_conf_state(&membership) };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = Raft::new(&config, Storage { log, initial_state }, &logger)
            .expect("a committed configuration is valid");
        raft.raft_log.applied = raft.raft_log.committed;
        Self { raft, membership, changes: Changes::default() }
    }

    /// Starts a follower on the same log. `raft` has no public way to change its id or its whole configuration.
    pub fn restart(&mut self, state: GroupState, membership: Arc<Membership>) {
        let mut next = Self::new(state, std::mem::take(self.get_log_mut()), membership);
        (next.raft.raft_log.persisted, next.changes) = (self.get_persisted_index(), self.take_changes());
        *self = next;
    }

    pub fn get_state(&self) -> GroupState {
        let raft = &self.raft;
        GroupState { id: raft.id, term: raft.term, vote: raft.vote, commit_index: raft.raft_log.committed }
    }

    pub fn get_term(&self) -> u64 {
        self.raft.term
    }

    pub fn get_commit_index(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub fn get_persisted_index(&self) -> u64 {
        self.raft.raft_log.persisted
    }

    /// Returns the last entry that is both committed and on this node's disk.
    pub fn get_durable_index(&self) -> u64 {
        self.get_commit_index().min(self.get_persisted_index())
    }

    pub fn get_log(&self) -> &Log {
        &self.raft.store().log
    }

    pub fn get_log_mut(&mut self) -> &mut Log {
        &mut self.raft.mut_store().log
    }

    pub fn get_membership(&self) -> &Arc<Membership> {
        &self.membership
    }

    /// Returns the last configuration in the log, committed or not.
    pub fn get_log_end_membership(&self) -> &Arc<Membership> {
        self.get_log().get_memberships().back().unwrap_or(&self.membership)
    }

    pub fn get_leader_id(&self) -> RaftId {
        self.raft.leader_id
    }

    pub fn set_leader_id(&mut self, leader_id: RaftId) {
        self.raft.leader_id = leader_id;
    }

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub fn is_follower(&self) -> bool {
        self.raft.state == StateRole::Follower
    }

    pub fn is_pre_candidate(&self) -> bool {
        self.raft.state == StateRole::PreCandidate
    }

    pub fn has_committed_in_term(&self) -> bool {
        self.raft.commit_to_current_term()
    }

    pub fn get_progress(&self, id: RaftId) -> Option<Progress> {
        self.raft.prs().get(id).map(|progress| Progress {
            matched_index: progress.matched,
            sent_index: progress.next_idx - 1,
            is_probing: progress.state == ProgressState::Probe,
            is_paused: progress.is_paused(),
        })
    }

    pub fn get_matched_index(&self, id: RaftId) -> u64 {
        self.raft.prs().get(id).map_or(0, |progress| progress.matched)
    }

    /// Notes that the follower `id` was sent an append through `last_index`.
    pub fn record_append(&mut self, id: RaftId, last_index: u64) {
        self.raft.mut_prs().get_mut(id).expect("the id is a follower").update_state(last_index);
    }

    /// Notes whether the follower `id` has the entry at its [`Progress::sent_index`].
    pub fn record_position(&mut self, id: RaftId, has_entry: bool) {
        let progress = self.raft.mut_prs().get_mut(id).expect("the id is a follower");
        match progress.state {
            _ if has_entry => progress.state = ProgressState::Replicate,
            ProgressState::Probe => progress.resume(),
            _ => progress.become_probe(),
        }
    }

    pub fn become_follower(&mut self, term: u64, leader_id: RaftId) {
        self.raft.become_follower(term, leader_id);
    }

    pub fn start_campaign(&mut self) {
        self.step_raft(MessageType::MsgHup, eraftpb::Message::default());
    }

    /// Sets whether the leader seems alive, so that vote requests are ignored.
    pub fn set_lease(&mut self, is_in_lease: bool) {
        self.raft.election_elapsed = if is_in_lease { 0 } else { ELECTION_TICK_COUNT };
    }

    /// Appends an entry as the leader and returns its index. `RawNode::propose` is never used: on a
    /// follower it would forward the entry.
    pub fn append_entry(&mut self, is_membership: bool, data: Bytes) -> u64 {
        assert!(self.is_leader(), "only a leader appends");
        let entry = build_entry(0, WireEntry { term: 0, is_membership, data });
        assert!(self.raft.append_entry(&mut [entry]), "raft has no limit on uncommitted bytes");
        self.finish_step();
        self.get_log().get_last_index()
    }

    /// Commits up to `position`, which is known to be committed, if the log contains it.
    pub fn commit_through(&mut self, position: LogPosition) {
        if position.index > self.get_commit_index() && self.get_log().contains(position) {
            self.raft.raft_log.commit_to(position.index);
            self.finish_step();
        }
    }

    pub fn record_persisted(&mut self, index: u64) {
        if let Some(position) = self.get_log().get_position(index) {
            self.raft.on_persist_entries(index, position.term);
            self.finish_step();
        }
    }

    /// Passes `raft` a message, unless this crate handles its kind.
    pub fn step(&mut self, from: RaftId, term: u64, message: GroupMessage) {
        let mut fields = eraftpb::Message { from, term, ..eraftpb::Message::default() };
        let kind = match message {
            GroupMessage::Append { previous, commit_index, entries, .. } => {
                (fields.log_term, fields.index, fields.commit) =
                    (previous.term, previous.index, commit_index);
                let entries = (previous.index + 1..).zip(entries);
                fields.entries = entries.map(|(index, entry)| build_entry(index, entry)).collect();
                MessageType::MsgAppend
            }
            GroupMessage::AppendAccepted { index } if index <= self.get_log().get_last_index() => {
                fields.index = index;
                MessageType::MsgAppendResponse
            }
            GroupMessage::AppendRejected { index: index @ 1.., hint }
                if index <= self.get_log().get_last_index() =>
            {
                // `raft` ignores the rejection of an acknowledged index as stale, and would never repair a
                // log that went backwards. Forgetting an acknowledgement is always safe.
                if let Some(progress) =
                    self.raft.mut_prs().get_mut(from).filter(|known| index <= known.matched)
                {
                    progress.matched = 0;
                    progress.become_probe();
                    progress.next_idx = index + 1;
                }
                (fields.reject, fields.index) = (true, index);
                (fields.log_term, fields.reject_hint) = (hint.term, hint.index);
                MessageType::MsgAppendResponse
            }
            GroupMessage::VoteRequest { is_pre_vote, is_handover, last, commit, .. } => {
                (fields.log_term, fields.index) = (last.term, last.index);
                (fields.commit_term, fields.commit) = (commit.term, commit.index);
                fields.context = Bytes::from_static(if is_handover { raft::CAMPAIGN_TRANSFER } else { &[] });
                if is_pre_vote { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
            }
            GroupMessage::VoteResponse { is_pre_vote, is_granted, commit } => {
                use MessageType::{MsgRequestPreVoteResponse, MsgRequestVoteResponse};
                (fields.reject, fields.commit_term, fields.commit) = (!is_granted, commit.term, commit.index);
                if is_pre_vote { MsgRequestPreVoteResponse } else { MsgRequestVoteResponse }
            }
            GroupMessage::TimeoutNow(_) => MessageType::MsgTimeoutNow,
            _ => return,
        };
        self.step_raft(kind, fields);
    }

    pub fn take_changes(&mut self) -> Changes {
        std::mem::take(&mut self.changes)
    }

    /// Returns the receiver, term and content of the next vote message or answer to an append. A leader's messages
    /// are not `raft`'s.
    pub fn pop_message(&mut self) -> Option<(RaftId, u64, GroupMessage)> {
        let messages = &mut self.raft.msgs;
        std::iter::from_fn(|| (!messages.is_empty()).then(|| messages.remove(0)))
            .find_map(|message| Some((message.to, message.term, convert_message(&message)?)))
    }

    fn step_raft(&mut self, msg_type: MessageType, fields: eraftpb::Message) {
        self.raft.step(eraftpb::Message { msg_type, ..fields }).expect("raft refuses only proposals");
        self.finish_step();
    }

    /// Moves new entries into the log, and applies the configurations that have committed.
    fn finish_step(&mut self) {
        let raft_log = &mut self.raft.r.raft_log;
        if let Some((last_index, last_term)) =
            raft_log.unstable.entries.last().map(|last| (last.index, last.term))
        {
            for entry in &raft_log.unstable.entries {
                let (is_membership, data) = (entry.entry_type != EntryType::EntryNormal, entry.data.clone());
                raft_log.store.log.put(entry.index, WireEntry { term: entry.term, is_membership, data });
                self.changes.first_index =
                    Some(entry.index.min(self.changes.first_index.unwrap_or(u64::MAX)));
            }
            raft_log.stable_entries(last_index, last_term);
        }
        while let Some(next) = self.get_log().find_membership_after(self.membership.position.index)
            && next.position.index <= self.get_commit_index()
        {
            self.apply_membership(Arc::clone(next));
        }
        self.raft.raft_log.applied = self.get_commit_index();
    }

    /// A configuration takes effect when it commits, without waiting for the applier or the disk.
    fn apply_membership(&mut self, next: Arc<Membership>) {
        self.changes.has_committed_membership = true;
        if next.starts_epoch() {
            let (leader_id, messages) = (self.raft.leader_id, std::mem::take(&mut self.raft.msgs));
            self.restart(self.get_state(), next);
            (self.raft.leader_id, self.raft.msgs) = (leader_id, messages);
            return;
        }
        // `raft` panics if a leader is missing from its own configuration.
        if !self.is_follower() && !next.contains_id(self.raft.id) {
            self.become_follower(self.raft.term, NO_ID);
        }
        let previous = std::mem::replace(&mut self.membership, next);
        for change in compute_conf_changes(&previous, &self.membership) {
            self.raft.apply_conf_change(&change).expect("a committed configuration follows its predecessor");
        }
        self.changes.is_promoted |=
            previous.is_joint() && !previous.outgoing_voters.contains_key(&self.raft.id);
    }
}

fn build_entry(index: u64, entry: WireEntry) -> Entry {
    let entry_type = if entry.is_membership { EntryType::EntryConfChange } else { EntryType::EntryNormal };
    Entry { entry_type, term: entry.term, index, data: entry.data, ..Entry::default() }
}

fn convert_message(message: &eraftpb::Message) -> Option<GroupMessage> {
    use MessageType::{MsgRequestPreVote, MsgRequestPreVoteResponse, MsgRequestVote, MsgRequestVoteResponse};
    let commit = LogPosition { term: message.commit_term, index: message.commit };
    let is_pre_vote = matches!(message.msg_type, MsgRequestPreVote | MsgRequestPreVoteResponse);
    Some(match message.msg_type {
        MessageType::MsgAppendResponse if message.reject => GroupMessage::AppendRejected {
            index: message.index,
            hint: LogPosition { term: message.log_term, index: message.reject_hint },
        },
        MessageType::MsgAppendResponse => GroupMessage::AppendAccepted { index: message.index },
        MsgRequestVote | MsgRequestPreVote => GroupMessage::VoteRequest {
            is_pre_vote,
            is_handover: message.context == raft::CAMPAIGN_TRANSFER,
            last: LogPosition { term: message.log_term, index: message.index },
            commit,
            write_allowance: Duration::ZERO,
        },
        MsgRequestVoteResponse | MsgRequestPreVoteResponse => {
            GroupMessage::VoteResponse { is_pre_vote, is_granted: !message.reject, commit }
        }
        _ => return None,
    })
}

fn build_conf_state(membership: &Membership) -> ConfState {
    ConfState {
        voters: membership.get_voters().map(|(id, _)| id).collect(),
        learners: membership.get_learners().map(|(id, _)| id).collect(),
        voters_outgoing: membership.outgoing_voters.keys().copied().collect(),
        ..ConfState::default()
    }
}

/// Returns the changes that take `raft` from `previous` to `next`, in the same history.
fn compute_conf_changes(previous: &Membership, next: &Membership) -> Vec<ConfChangeV2> {
    if previous.is_joint() {
        // An empty change leaves joint consensus, which is all that may follow it.
        return vec![ConfChangeV2::default()];
    }
    let (before, after) = (build_conf_state(previous), build_conf_state(next));
    let mut changes = Vec::new();
    let mut push_changes = |change_type, ids: &[RaftId], excluded_ids: &[RaftId]| {
        for &node_id in ids.iter().filter(|id| !excluded_ids.contains(id)) {
            changes.push(ConfChangeSingle { change_type, node_id, ..ConfChangeSingle::default() });
        }
    };
    push_changes(ConfChangeType::AddNode, &after.voters, &before.voters);
    push_changes(ConfChangeType::AddLearnerNode, &after.learners, &before.learners);
    push_changes(
        ConfChangeType::RemoveNode,
        &[before.voters, before.learners].concat(),
        &[after.voters, after.learners].concat(),
    );
    let build_change = |transition, changes: Vec<_>| ConfChangeV2 {
        transition,
        changes: changes.into(),
        ..ConfChangeV2::default()
    };
    if next.is_joint() {
        return vec![build_change(ConfChangeTransition::Explicit, changes)];
    }
    // `raft` would enter joint consensus for several changes at once, even of learners.
    changes.into_iter().map(|change| build_change(ConfChangeTransition::Auto, vec![change])).collect()
}

struct Storage {
    log: Log,
    initial_state: RaftState,
}

impl raft::Storage for Storage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        // `raft` sends entries from many handlers and counts messages, not bytes. It gets none to send, and
        // `replication.rs` builds the appends.
        if context.can_async() {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        Ok((low..high)
            .take_while(|&index| index == low || self.log.count_bytes(low - 1, index) <= max_bytes)
            .map(|index| build_entry(index, self.log.get_entry(index).clone()))
            .collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.log.get_position(index).map(|position| position.term).ok_or(StorageError::Unavailable.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.get_base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.get_last_index())
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        // Checkpoints travel out of band. A heartbeat tells the follower to fetch one.
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
