//! Compaction, and catching up from a peer's checkpoint.
//!
//! An install has four steps, and a crash between any two leaves a directory that starts normally:
//! 1. The WAL records that a checkpoint is expected. Only then is one requested.
//! 2. `begin_checkpoint_install` accepts the checkpoint, and freezes the log.
//! 3. The caller replaces its state and commits the manifest.
//! 4. `install_checkpoint` restarts the WAL after the checkpoint, and clears the record.
//!
//! A log that does not reach its checkpoint is damage, unless the record of step 1 is present.
//!
//! A node whose data a forced recovery has superseded installs a checkpoint of the new history in its place,
//! before it joins. It first keeps its files under other names, and has its own data until it holds the checkpoint.

use std::sync::Arc;
use std::time::Duration;

use curlew_types::LogIndex;
use serde::{Deserialize, Serialize};

use crate::api::{CheckpointRefused, Output, WriteId};
use crate::consensus::{ApplierProgress, Consensus};
use crate::group::build_hard_state;
use crate::log::Log;
use crate::membership::{AppliedState, History};
use crate::message::Condition;

const FETCH_REMINDER_INTERVAL: Duration = Duration::from_secs(1);
/// How much log beyond the retention is kept for a peer that is catching up. It takes no memory.
const MAX_CATCH_UP_RETENTION_BYTES: u64 = 3 << 30;
/// How long the log is kept for a peer that has stopped answering.
const CATCH_UP_RETENTION_TIMEOUT: Duration = Duration::from_secs(10);

/// The checkpoint that a node needs because its log is no prefix of `history`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Replacement {
    pub history: History,
    pub min_index: u64,
}

#[derive(Default)]
pub(crate) struct CatchUp {
    pub replacement: Option<Replacement>,
    /// The index of this node's latest durable checkpoint.
    pub checkpoint_index: u64,
    /// The lowest checkpoint index from which the leader's log continues, while one is needed.
    pub needed_index: Option<u64>,
    /// The write that records that a checkpoint is expected, while the record stands.
    pub expectation_write: Option<WriteId>,
    pub is_installing: bool,
    /// The highest evicted entry that could not be read from the WAL. Compaction must not keep it.
    pub unreadable_index: u64,
    next_reminder_at: Duration,
}

impl Consensus {
    /// Notes a durable checkpoint at `checkpoint_index`, and drops the entries that it covers, except
    /// for the newest `retention_bytes` and what a peer that is catching up still needs. Call it after
    /// every checkpoint. Repeating it frees what was kept for a peer.
    pub fn compact(&mut self, checkpoint_index: LogIndex, retention_bytes: u64) {
        if self.applier.is_discarding || self.catch_up.is_installing || self.writes.is_wal_abandoned() {
            return;
        }
        let durable_index = self.get_durable_index();
        assert!(
            checkpoint_index.0 <= durable_index,
            "checkpoint {checkpoint_index} is past durable index {durable_index}"
        );
        self.catch_up.checkpoint_index = self.catch_up.checkpoint_index.max(checkpoint_index.0);
        let log = self.get_log();
        // Followers keep the log too, since any of them may lead by the end of a transfer.
        let slowest_peer_index = (self
            .peers
            .get_views_since(self.now.saturating_sub(CATCH_UP_RETENTION_TIMEOUT)))
        .filter(|(_, view)| view.report.is_participating() && self.membership.contains_id(view.sender.id))
        .map(|(_, view)| view.report.commit.index)
        .min()
        .unwrap_or(u64::MAX)
        .max(log.find_index_retaining(retention_bytes.saturating_add(MAX_CATCH_UP_RETENTION_BYTES)));
        let through_index = (checkpoint_index.0.min(self.applier.emitted_index))
            .min(log.find_index_retaining(retention_bytes))
            .min(slowest_peer_index.max(self.catch_up.unreadable_index));
        if through_index > log.get_base().index {
            self.raft.mut_store().compact(through_index);
            self.outputs.push_back(Output::CompactWal { through: LogIndex(through_index) });
        }
    }

    /// Frees the memory of the committed, durable entries before the newest `memory_bytes` of the log. They are
    /// read from the WAL for the applier or a follower that needs them. `memory_bytes` is at least the retention.
    pub fn evict_entries(&mut self, memory_bytes: u64) {
        let through_index = self.get_durable_index().min(self.get_log().find_index_retaining(memory_bytes));
        self.raft.mut_store().evict(through_index);
    }

    /// Returns whether a peer needs a later checkpoint than this node has: in place of an entry that is unreadable
    /// in the WAL, or in place of its own data.
    pub fn needs_checkpoint(&self) -> bool {
        let uncovered_indexes = self.catch_up.checkpoint_index + 1..=self.applier.applied_index;
        let is_uncovered = |replacement: Replacement| {
            replacement.history == self.membership.history
                && uncovered_indexes.contains(&replacement.min_index)
        };
        // Without its log, a node whose checkpoint is of a retired epoch would need an operator.
        let epoch_start_index = self.membership.forks.last().map_or(0, |fork| fork.last.index + 1);
        self.catch_up.unreadable_index > self.catch_up.checkpoint_index
            || (self.catch_up.checkpoint_index > 0 && uncovered_indexes.contains(&epoch_start_index))
            || (self.leadership.is_some()
                && self.get_recent_views().any(|(_, view)| view.report.replacement.is_some_and(is_uncovered)))
    }

    /// Returns whether the checkpoint of `state` could be installed now. Ask before transferring it.
    pub fn check_checkpoint(&self, state: &AppliedState) -> Result<(), CheckpointRefused> {
        let position = state.get_position();
        let min_index = self.get_fetchable_index().ok_or(CheckpointRefused::NotNeeded)?;
        let is_in_history = match self.catch_up.replacement {
            Some(replacement) => state.membership.history == replacement.history,
            None => self.newest_membership.extends(state.membership.history, position),
        };
        if !is_in_history {
            Err(CheckpointRefused::WrongHistory)
        } else if position.index < min_index {
            Err(CheckpointRefused::TooOld { min_index: LogIndex(min_index) })
        } else if self.catch_up.replacement.is_none()
            && (position.index <= self.get_commit_index() || self.get_log().contains(position))
        {
            Err(CheckpointRefused::NotNeeded)
        } else {
            Ok(())
        }
    }

    /// Call this before replacing the applied state. After `Ok`, no entry is committed until
    /// [`Self::install_checkpoint`] or [`Self::cancel_checkpoint_install`].
    pub fn begin_checkpoint_install(&mut self, state: &AppliedState) -> Result<(), CheckpointRefused> {
        self.check_checkpoint(state)?;
        self.catch_up.is_installing = true;
        Ok(())
    }

    /// Abandons an install that has changed neither the applied state nor the latest checkpoint.
    pub fn cancel_checkpoint_install(&mut self) {
        self.founding.restore_started_at = None;
        self.catch_up.is_installing = false;
        self.needs_flush = true;
    }

    /// Continues after the checkpoint of `state`, which is now the applied state and durable.
    pub fn install_checkpoint(&mut self, now: Duration, state: &AppliedState) {
        self.advance_time(now);
        assert!(self.catch_up.is_installing, "install_checkpoint must follow begin_checkpoint_install");
        self.outputs.retain(|output| !matches!(output, Output::Committed(_)));
        if self.catch_up.replacement.is_some() {
            // The WAL stays until a new id replaces it. A start finds that it does not connect to the checkpoint.
            (self.condition, self.identity, self.rejoin.is_forked) = (Condition::Damaged, None, false);
            self.kept_files = Default::default();
            self.writes.abandon_wal();
        }
        let leader_id = self.raft.leader_id;
        self.restart_log_after(state);
        self.raft.leader_id = leader_id;
    }

    /// Ends an install whose checkpoint has replaced the previous one, but is damaged. The applied state is empty.
    pub fn handle_checkpoint_lost(&mut self, now: Duration) {
        self.install_checkpoint(now, &AppliedState::default());
        self.writes.abandon_wal();
        self.applier.has_damaged_checkpoint = true;
        self.distrust(Condition::Damaged, "the checkpoint that it received is damaged".to_owned());
        self.needs_maintenance = true;
    }

    /// Replaces the log, which does not contain the checkpoint's last entry, with an empty one.
    pub(crate) fn restart_log_after(&mut self, state: &AppliedState) {
        let base = state.get_position();
        let vote = if base.term > self.raft.term { raft::INVALID_ID } else { self.raft.vote };
        let hard_state = build_hard_state(self.raft.term.max(base.term), vote, base.index);
        self.rebuild_raft(self.raft.id, Log::new(base), hard_state, Arc::clone(&state.membership));
        self.applier = ApplierProgress::starting_at(base.index);
        self.catch_up = CatchUp { checkpoint_index: base.index, ..CatchUp::default() };
        self.writes.restart_wal();
    }

    pub(crate) fn note_leader_log_base(&mut self, base_index: u64) {
        if base_index <= self.get_commit_index() {
            return self.clear_checkpoint_need();
        }
        self.catch_up.needed_index = Some(base_index);
        if self.catch_up.expectation_write.is_none() {
            self.catch_up.expectation_write = Some(self.writes.get_next_id());
            self.writes.is_state_changed = true;
        }
    }

    pub(crate) fn clear_checkpoint_need(&mut self) {
        if !self.catch_up.is_installing {
            self.catch_up.needed_index = None;
            self.catch_up.expectation_write = None;
        }
    }

    fn get_fetchable_index(&self) -> Option<u64> {
        let is_recorded = self.catch_up.expectation_write.is_some_and(|id| self.writes.is_completed(id));
        let needed_index =
            self.catch_up.needed_index.filter(|index| is_recorded && *index > self.get_commit_index());
        (self.catch_up.replacement.map(|replacement| replacement.min_index).or(needed_index))
            .filter(|_| !self.catch_up.is_installing && !self.applier.is_discarding)
    }

    pub(crate) fn maintain_catch_up(&mut self) {
        let Some(min_index) =
            self.get_fetchable_index().filter(|_| self.now >= self.catch_up.next_reminder_at)
        else {
            return;
        };
        let mut sources: Vec<_> = (self.collect_views(Duration::ZERO).into_iter())
            .filter(|(_, view)| view.report.checkpoint_index >= min_index)
            .filter(|(_, view)| self.newest_membership.contains_id(view.sender.id))
            .collect();
        // A follower is preferred, which spares the leader's disk and link.
        sources.sort_by_key(|(_, view)| {
            (view.report.is_leader, std::cmp::Reverse(view.report.checkpoint_index))
        });
        if !sources.is_empty() {
            self.catch_up.next_reminder_at = self.now + FETCH_REMINDER_INTERVAL;
            let peers = sources.into_iter().map(|(name, _)| name).collect();
            let (min_index, is_current_superseded) =
                (LogIndex(min_index), self.catch_up.replacement.is_some());
            self.outputs.push_back(Output::FetchCheckpoint { min_index, is_current_superseded, peers });
        }
    }
}
