//! Detects that this node's log and its leader's have forked.
//!
//! Raft takes two entries of one index and term for the same entry, and never questions a committed one. A disk
//! that was rolled back without a trace breaks both: a term can get a second leader, and a leader can lack
//! committed entries. So every position that a leader names carries a digest of the log's contents.

use curlew_types::LogIndex;

use crate::consensus::Consensus;
use crate::log::Fingerprint;
use crate::message::{Condition, FollowerPosition, GroupMessage};

impl Consensus {
    /// Notes that the batch of the committed entry `index` was executed on another state than this node's.
    pub fn handle_skipped_batch(&mut self, index: LogIndex) {
        // An entry that predates this node's start or admission replays as it did on every node.
        let admitted_index =
            self.newest_membership.members.get(&self.config.name).map_or(0, |member| member.join_index);
        if self.condition.has_valid_id() && index.0 > self.rejoin.boot_last_index.max(admitted_index) {
            self.mark_forked(index.0);
        }
    }

    /// Returns the index at which a leader's `message` contradicts this node's log, if it does.
    pub(crate) fn find_contradiction(&self, message: &GroupMessage) -> Option<u64> {
        let log = self.get_log();
        let check = |expected: Fingerprint, leader_commit_index: u64| {
            let index = expected.position.index;
            let actual = log.get_fingerprint(index)?;
            let is_contradiction = if actual.position == expected.position {
                actual.digest.zip(expected.digest).is_some_and(|(actual, expected)| actual != expected)
            } else {
                index <= self.get_commit_index().min(leader_commit_index)
            };
            is_contradiction.then_some(index)
        };
        match message {
            GroupMessage::Append { previous, previous_digest, commit_index, entries, .. } => {
                check(Fingerprint { position: *previous, digest: *previous_digest }, *commit_index).or_else(
                    || {
                        // `raft` would keep its own entry of the same term, and acknowledge it as the leader's.
                        (entries.iter().zip(previous.index.saturating_add(1)..=log.get_last_index()))
                            .filter(|(_, index)| *index > self.get_commit_index())
                            .find(|(entry, index)| {
                                let own = log.get_entry(*index);
                                own.term == entry.term && own != *entry
                            })
                            .map(|(_, index)| index)
                    },
                )
            }
            GroupMessage::Heartbeat(heartbeat) => {
                let (FollowerPosition::After(position) | FollowerPosition::Compacted(position)) =
                    heartbeat.position;
                let commit_index = heartbeat.commit.position.index;
                // The fence was appended after this boot, and a quarantined node accepts no entry.
                let is_committed_here = |index: &u64| {
                    self.condition == Condition::Quarantined && *index <= self.get_commit_index()
                };
                check(heartbeat.commit, commit_index)
                    .or_else(|| {
                        check(Fingerprint { position, digest: heartbeat.position_digest }, commit_index)
                    })
                    .or(heartbeat.fence_index.filter(is_committed_here))
            }
            _ => None,
        }
    }

    /// Takes this node out of its history until an operator replaces its data, which may hold the only copy of
    /// acknowledged writes.
    pub(crate) fn mark_forked(&mut self, index: u64) {
        self.rejoin.is_forked = true;
        self.distrust(Condition::Damaged, format!("its log contradicts the leader's at index {index}"));
    }
}
