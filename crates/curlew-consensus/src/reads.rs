//! Read barriers. The leader answers one only after a quorum has answered a heartbeat round that
//! began after the request arrived, so a duplicated or delayed request never gets a stale index.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::LogIndex;

use crate::api::{Output, Refused};
use crate::consensus::Consensus;
use crate::leader::Leadership;
use crate::membership::RaftId;
use crate::message::{Body, BootId, GroupMessage};

const MAX_PENDING_BARRIERS: usize = 1 << 20;
/// The requests that a leader holds. A dropped one is retried.
const MAX_PENDING_READS: usize = 4096;

/// The barriers that this node's caller waits for.
#[derive(Default)]
pub(crate) struct Reads {
    /// Each barrier's id, after the sequence number of the first request that was sent after it.
    barriers: VecDeque<(u64, u64)>,
    sent_sequence: u64,
    sent_in_term: u64,
    retry_at: Duration,
}

/// A request that the leader holds until a round after `after_round` is confirmed.
pub(crate) struct PendingRead {
    after_round: u64,
    reader_id: RaftId,
    reader_boot_id: BootId,
    sequence: u64,
}

impl Leadership {
    /// Returns whether a request waits for a round that has not begun, and no round is in flight.
    pub(crate) fn needs_round(&self) -> bool {
        self.confirmed_round == self.round
            && (self.round == 0
                || self.pending_reads.back().is_some_and(|read| read.after_round == self.round))
    }
}

impl Consensus {
    /// Asks for an [`Output::ReadBarrier`] with this `id`. It is retried until a leader answers, and
    /// barriers complete in the order of their requests.
    pub fn request_read_barrier(&mut self, now: Duration, id: u64) -> Result<(), Refused> {
        self.advance_time(now);
        if self.reads.barriers.len() >= MAX_PENDING_BARRIERS {
            return Err(Refused::Overloaded);
        }
        self.reads.barriers.push_back((self.reads.sent_sequence + 1, id));
        Ok(())
    }

    pub(crate) fn send_read_request(&mut self) {
        let (leader_id, term) = (self.raft.leader_id, self.raft.term);
        let reads = &mut self.reads;
        let Some(&(newest_sequence, _)) = reads.barriers.back() else { return };
        let is_due =
            newest_sequence > reads.sent_sequence || term != reads.sent_in_term || self.now >= reads.retry_at;
        if !is_due || leader_id == raft::INVALID_ID || !self.condition.has_valid_id() {
            return;
        }
        reads.sent_sequence += 1;
        reads.sent_in_term = term;
        reads.retry_at = self.now + self.config.timeouts.heartbeat * 3;
        let sequence = reads.sent_sequence;
        if leader_id == self.raft.id {
            self.enqueue_read(leader_id, self.boot_id, sequence);
        } else {
            self.send_to_id(leader_id, term, GroupMessage::ReadRequest { sequence });
        }
    }

    pub(crate) fn complete_reads(&mut self, sequence: u64, index: u64) {
        while let Some((_, id)) =
            self.reads.barriers.pop_front_if(|(first_sequence, _)| *first_sequence <= sequence)
        {
            self.outputs.push_back(Output::ReadBarrier { id, index: LogIndex(index) });
        }
    }

    pub(crate) fn enqueue_read(&mut self, reader_id: RaftId, reader_boot_id: BootId, sequence: u64) {
        let Some(Leadership { round, pending_reads, .. }) = &mut self.leadership else { return };
        let same_round_read = (pending_reads.iter_mut().rev())
            .take_while(|read| read.after_round == *round)
            .find(|read| (read.reader_id, read.reader_boot_id) == (reader_id, reader_boot_id));
        if let Some(read) = same_round_read {
            read.sequence = read.sequence.max(sequence);
        } else if pending_reads.len() < MAX_PENDING_READS {
            pending_reads.push_back(PendingRead { after_round: *round, reader_id, reader_boot_id, sequence });
        }
    }

    pub(crate) fn answer_reads(&mut self) {
        // Until an entry of its own term commits, a leader's commit index may lag its predecessor's.
        if !self.raft.commit_to_current_term() || self.membership.is_forming() {
            return;
        }
        let (index, term) = (self.get_commit_index(), self.raft.term);
        while let Some(Leadership { confirmed_round, pending_reads, .. }) = &mut self.leadership
            && let Some(read) = pending_reads.pop_front_if(|read| read.after_round < *confirmed_round)
        {
            let PendingRead { reader_id: to_id, reader_boot_id: to_boot_id, sequence, .. } = read;
            if to_id == self.raft.id {
                self.complete_reads(sequence, index);
            } else if let Some(name) = self.membership.find_name(to_id).cloned() {
                // Sequence numbers restart with the reader, so only the boot that asked may get this.
                let message = GroupMessage::ReadResponse { sequence, index };
                self.send(&name, Body::Group { to_id, to_boot_id, term, message });
            }
        }
    }
}
