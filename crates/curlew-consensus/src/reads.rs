//! How current a node's state is: its proof of a majority, and the read barriers that its caller waits for.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::LogIndex;

use crate::api::Output;
use crate::context::Context;
use crate::error::Refused;

const MAX_PENDING_BARRIERS: usize = 1 << 20;

/// What a node has learned from leaders. Both values only grow.
#[derive(Default)]
pub(crate) struct Freshness {
    /// A time at or after which a majority followed a leader.
    majority_proof_at: Option<Duration>,
    leader_commit_index: u64,
}

impl Freshness {
    pub fn get_majority_proof(&self) -> Option<Duration> {
        self.majority_proof_at
    }

    pub fn get_leader_commit_index(&self) -> u64 {
        self.leader_commit_index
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
