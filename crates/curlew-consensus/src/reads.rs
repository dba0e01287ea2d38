//! How current a node's state is: its proof of a majority, and the read barriers that its caller waits for.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::LogIndex;
use curlew_types::limits::MAJORITY_TIMEOUT_MS;

use crate::api::Output;
use crate::context::Context;
use crate::error::Refused;

const MAX_PENDING_BARRIERS: usize = 1 << 20;
/// The age on arrival from which a leader's proof is late.
const MIN_LATE_PROOF_AGE: Duration = Duration::from_millis(MAJORITY_TIMEOUT_MS / 2);
/// Two of the longest round trips. An older proof means that the leader's messages, and so its commits, are delayed.
const MAX_LATE_PROOF_AGE: Duration = Duration::from_millis(MAJORITY_TIMEOUT_MS * 2);

/// What a node has learned from leaders. The proof and the commit index only grow.
#[derive(Default)]
pub(crate) struct Freshness {
    /// A time at or after which a majority followed a leader.
    majority_proof_at: Option<Duration>,
    leader_commit_index: u64,
    is_leader_proof_late: bool,
    /// The term in which probes count as a proof, and until when. So a follower without heartbeats stops serving.
    probe_window: (u64, Duration),
}

impl Freshness {
    pub fn get_majority_proof(&self) -> Option<Duration> {
        self.majority_proof_at
    }

    pub fn get_proof_expiry(&self) -> Option<Duration> {
        Some(self.majority_proof_at? + Duration::from_millis(MAJORITY_TIMEOUT_MS))
    }

    pub fn get_leader_commit_index(&self) -> u64 {
        self.leader_commit_index
    }

    pub fn is_leader_proof_late(&self) -> bool {
        self.is_leader_proof_late
    }

    pub fn may_count_probes(&self, now: Duration, term: u64) -> bool {
        term == self.probe_window.0 && now < self.probe_window.1
    }

    /// Notes the proof in a heartbeat of `term` that has just arrived.
    pub fn record_leader_proof(&mut self, context: &Context, term: u64, proof_at: Duration) {
        let (age, heartbeat) = (context.now - proof_at, context.config.timeouts.heartbeat);
        self.record_progress(Some(proof_at), 0);
        self.is_leader_proof_late = age >= MIN_LATE_PROOF_AGE;
        if self.is_leader_proof_late && age < MAX_LATE_PROOF_AGE + heartbeat {
            self.probe_window = (term, context.now + heartbeat * 2);
        }
    }

    pub fn record_progress(&mut self, majority_proof_at: Option<Duration>, leader_commit_index: u64) {
        self.majority_proof_at = self.majority_proof_at.max(majority_proof_at);
        self.leader_commit_index = self.leader_commit_index.max(leader_commit_index);
    }
}

#[derive(Default)]
pub(crate) struct Reads {
    /// Each barrier's id, after the sequence number of the first request that was sent after it.
    barriers: VecDeque<(u64, u64)>,
    sent_sequence: u64,
    sent_in_term: u64,
    retry_at: Duration,
}

impl Reads {
    pub fn push_barrier(&mut self, id: u64) -> Result<(), Refused> {
        if self.barriers.len() >= MAX_PENDING_BARRIERS {
            return Err(Refused::Overloaded);
        }
        self.barriers.push_back((self.sent_sequence + 1, id));
        Ok(())
    }

    /// Returns the sequence number of a request to the leader of `term`, if one is due.
    pub fn poll_request(&mut self, context: &Context, term: u64) -> Option<u64> {
        let &(newest_sequence, _) = self.barriers.back()?;
        if newest_sequence <= self.sent_sequence && term == self.sent_in_term && context.now < self.retry_at {
            return None;
        }
        (self.sent_in_term, self.retry_at) = (term, context.now + context.config.timeouts.heartbeat * 3);
        self.sent_sequence += 1;
        Some(self.sent_sequence)
    }

    pub fn complete_barriers(&mut self, context: &mut Context, sequence: u64, index: u64) {
        while let Some((_, id)) = self.barriers.pop_front_if(|(first, _)| *first <= sequence) {
            context.outputs.push_back(Output::ReadBarrier { id, index: LogIndex(index) });
        }
    }
}
