//! What a node does with its leader's messages.

use std::time::Duration;

use curlew_types::NodeName;
use curlew_types::limits::MAJORITY_TIMEOUT_MS;
use raft::StateRole;

use crate::consensus::Consensus;
use crate::log::is_valid_entry;
use crate::membership::{LogPosition, RaftId};
use crate::message::{Condition, FollowerPosition, GroupMessage, Heartbeat, HeartbeatResponse, WireEntry};

impl Consensus {
    /// Handles a message that only a leader sends. `term` is at least this node's term.
    pub(crate) fn handle_leader_message(
        &mut self,
        from: &NodeName,
        leader_id: RaftId,
        term: u64,
        message: GroupMessage,
    ) {
        if term == self.raft.term && self.leadership.is_some() {
            tracing::warn!("{from} also leads term {term}, so a voter's disk was rolled back");
        }
        if let Some(index) = self.find_contradiction(&message) {
            return self.mark_forked(index);
        }
        if term > self.raft.term || self.raft.state != StateRole::Follower {
            self.become_follower(term, leader_id);
        }
        self.raft.leader_id = leader_id;
        self.note_leader_contact();
        match message {
            GroupMessage::Heartbeat(heartbeat) => self.handle_heartbeat(heartbeat),
            _ if !self.condition.acknowledges() => {}
            GroupMessage::Commit { index } => self.learn_leader_commit(index),
            GroupMessage::Append { previous, commit_index, ref entries, may_defer_write, .. } => {
                self.writes.set_deferral(may_defer_write.then_some(self.now));
                self.leader_commit_index = self.leader_commit_index.max(commit_index);
                if !self.catch_up.is_installing && is_valid_append(term, previous, entries) {
                    self.step_raft(leader_id, term, message);
                }
            }
            GroupMessage::TimeoutNow if self.may_campaign() && self.is_everything_durable() => {
                self.step_raft(leader_id, term, message);
            }
            _ => {}
        }
    }

    /// Commits up to the leader's commit index, as far as this log provably equals the leader's: an
    /// entry of the leader's term came from that leader, and so did all before it. `raft`'s own
    /// heartbeat trusts the leader's record of this log instead, and panics if the log went backwards.
    fn learn_leader_commit(&mut self, leader_commit_index: u64) {
        self.leader_commit_index = self.leader_commit_index.max(leader_commit_index);
        let index = leader_commit_index.min(self.get_log().get_last_index());
        self.learn_committed_position(LogPosition { term: self.raft.term, index });
    }

    /// Commits up to `position`, which is known to be committed, if the log contains it.
    pub(crate) fn learn_committed_position(&mut self, position: LogPosition) {
        if position.index > self.get_commit_index() && self.get_log().contains(position) {
            self.raft.raft_log.commit_to(position.index);
            self.observe_raft();
        }
    }

    /// Answers at once: nothing in the response depends on a pending write.
    fn handle_heartbeat(&mut self, heartbeat: Heartbeat) {
        let (leader_id, term) = (self.raft.leader_id, self.raft.term);
        self.election.leader_round_trip = Duration::from_micros(heartbeat.round_trip_us);
        if heartbeat.must_postpone_campaign {
            self.postpone_campaign();
        }
        self.observe_heartbeat_in_quarantine(&heartbeat);
        self.learn_leader_commit(heartbeat.commit.position.index);
        if self.condition == Condition::Quarantined {
            self.send_to_id(leader_id, term, GroupMessage::FenceRequest);
            return;
        }
        let proof_at =
            heartbeat.majority_proof_us.map(|time_us| Duration::from_micros(time_us).min(self.now));
        // The leader's proof takes two round trips. An older one means that its messages, and so its commits, are late.
        let max_proof_age = Duration::from_millis(2 * MAJORITY_TIMEOUT_MS);
        let probed_at =
            proof_at.filter(|at| self.now < *at + max_proof_age).and_then(|_| self.find_probed_majority());
        self.majority_proof_at = self.majority_proof_at.max(proof_at).max(probed_at);

        let is_missing_entries = match heartbeat.position {
            FollowerPosition::After(last) => {
                last.index > self.get_commit_index() && !self.get_log().contains(last)
            }
            FollowerPosition::Compacted(base) => {
                self.learn_committed_position(base);
                self.note_leader_log_base(base.index);
                true
            }
        };
        if !is_missing_entries {
            self.clear_checkpoint_need();
        }
        let persisted_index = self.raft.raft_log.persisted;
        let is_from_leader = self.get_log().contains(LogPosition { term, index: persisted_index });
        let response = HeartbeatResponse {
            round: heartbeat.round,
            sent_at_us: self.get_now_us(),
            durable_index: if is_from_leader { persisted_index } else { self.get_durable_index() },
            is_missing_entries,
            is_fit_to_lead: self.is_fit_to_lead(),
            write_latency: self.get_write_latency(),
        };
        self.send_to_id(leader_id, term, GroupMessage::HeartbeatResponse(response));
    }
}

/// Returns whether a leader of `term` could have sent `entries` after `previous`.
fn is_valid_append(term: u64, previous: LogPosition, entries: &[WireEntry]) -> bool {
    // `raft` gives term 0 to every index outside its log, so it would match such a position.
    if (previous.term == 0) != (previous.index == 0) || previous.index > u64::MAX / 2 {
        return false;
    }
    let mut previous_term = previous.term;
    entries.iter().zip(previous.index + 1..).all(|(entry, index)| {
        entry.term <= term && is_valid_entry(entry, index, std::mem::replace(&mut previous_term, entry.term))
    })
}
