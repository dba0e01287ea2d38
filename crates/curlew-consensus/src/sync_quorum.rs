//! Chooses the followers that sync a round at once.
//!
//! A sync is most of a round's cost, and a commit needs only a majority of them. While rounds are frequent and
//! commit promptly, the followers outside the fastest majority sync several rounds together. They still receive
//! and apply each at once, and acknowledge nothing before it is durable. See journal/peer-loop.md.

use std::cmp::Reverse;
use std::time::Duration;

use crate::consensus::Consensus;
use crate::membership::RaftId;

/// With rounds further apart, syncs cost little, and no next round would soon replace a slow follower.
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(2);
/// With more uncommitted entries ahead of a proposal, the quorum is too slow, and every follower syncs.
const MAX_UNCOMMITTED_COUNT: u64 = 1;

#[derive(Default)]
pub(crate) struct SyncQuorum {
    proposed_at: Option<Duration>,
    /// The followers that the newest proposal does not need.
    deferring_ids: Vec<RaftId>,
}

impl SyncQuorum {
    pub fn may_defer_write(&self, id: RaftId) -> bool {
        self.deferring_ids.contains(&id)
    }
}

impl Consensus {
    /// Chooses the followers that sync the entry that is about to be proposed.
    pub(crate) fn choose_sync_quorum(&mut self) {
        let mut ids = self.get_follower_ids();
        ids.sort_by_key(|id| Reverse(self.raft.prs().get(*id).map(|progress| progress.matched)));
        let is_quorum = |count: &usize| {
            self.membership.has_quorum(|id, _| id == self.raft.id || ids[..*count].contains(&id))
        };
        let needed_count = (0..ids.len()).find(is_quorum).unwrap_or(ids.len());
        let is_prompt = self.get_log().get_last_index() - self.get_commit_index() <= MAX_UNCOMMITTED_COUNT;
        let Some(leadership) = &mut self.leadership else { return };
        let previous_at = leadership.sync_quorum.proposed_at.replace(self.now);
        let is_frequent = previous_at.is_some_and(|at| self.now <= at + MAX_ROUND_INTERVAL);
        leadership.sync_quorum.deferring_ids =
            if is_prompt && is_frequent { ids.split_off(needed_count) } else { Vec::new() };
    }
}
