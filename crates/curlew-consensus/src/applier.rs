//! Feeds the caller's applier, and tracks the checkpoints that cover or replace its state.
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

use std::time::Duration;

use curlew_paths::is_clearly_slower;
use curlew_storage::LogEntry;
use curlew_types::{Branch, ClusterVersion, EndedBranches, LogIndex};

use crate::api::{Output, WriteId};
use crate::context::Context;
use crate::entry_reader::EntryReader;
use crate::error::CheckpointRefused;
use crate::group::RaftGroup;
use crate::membership::{AppliedState, History, MemberRole};
use crate::paths::Paths;

/// The bytes of committed entries that may wait in the caller's queue to the applier.
pub(crate) const MAX_UNAPPLIED_BYTES: u64 = 32 << 20;
const FETCH_REMINDER_INTERVAL: Duration = Duration::from_secs(1);
/// How much log beyond the retention is kept for a peer that is catching up. It takes no memory.
const MAX_CATCH_UP_RETENTION_BYTES: u64 = 3 << 30;
/// How long the log is kept for a peer that has stopped answering.
const CATCH_UP_RETENTION_TIMEOUT: Duration = Duration::from_secs(10);

/// What the caller is doing to the applied state.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Activity {
    #[default]
    Applying,
    Installing,
    /// `Output::DiscardAppliedState` is not yet confirmed.
    Discarding,
}

/// Why a node needs a peer's checkpoint.
#[derive(Clone, Copy)]
pub(crate) enum CheckpointNeed {
    /// The leader's log continues only after `min_index`. `write` records that a checkpoint is expected.
    CatchUp { min_index: u64, write: WriteId },
    /// The node's log is no prefix of `history`, which starts at `min_index`.
    Replacement { min_index: u64, history: History },
}

#[derive(Clone, Copy, Default)]
pub(crate) struct ApplierIndexes {
    pub emitted: u64,
    pub applied: u64,
    /// The index of the latest durable checkpoint.
    pub checkpoint: u64,
    /// The highest evicted entry that could not be read from the WAL. Compaction must not keep it.
    pub unreadable: u64,
}

#[derive(Default)]
pub(crate) struct Applier {
    activity: Activity,
    indexes: ApplierIndexes,
    /// Supplies the entries after `indexes.emitted`.
    reader: EntryReader,
    /// The `run_time` since which the applier has had work and made no progress.
    waiting_since: Duration,
    need: Option<CheckpointNeed>,
    next_reminder_at: Duration,
    /// The cluster version at `indexes.applied`, once the caller has applied an entry.
    cluster_version: Option<ClusterVersion>,
    /// The last record through `indexes.applied`, if there is one.
    pub applied_seq: Option<u64>,
    /// The branches that have ended before that record, and its own.
    pub branches: Option<(EndedBranches, Branch)>,
}

impl Applier {
    /// Starts from a checkpoint at `index`, or from the empty state if that is 0.
    pub fn new(index: u64) -> Self {
        let indexes = ApplierIndexes { emitted: index, applied: index, checkpoint: index, unreadable: 0 };
        Self { indexes, ..Self::default() }
    }

    pub fn get_indexes(&self) -> ApplierIndexes {
        self.indexes
    }

    pub fn set_cluster_version(&mut self, version: ClusterVersion) {
        self.cluster_version = Some(version);
    }

    /// Returns the cluster version, if the entries through `min_index` are applied.
    pub fn find_cluster_version(&self, min_index: u64) -> Option<ClusterVersion> {
        self.cluster_version.filter(|_| self.indexes.applied >= min_index)
    }

    pub fn get_activity(&self) -> Activity {
        self.activity
    }

    pub fn set_activity(&mut self, activity: Activity) {
        self.activity = activity;
    }

    pub fn get_need(&self) -> Option<CheckpointNeed> {
        self.need
    }

    /// The need that a running install serves stays until that install ends.
    pub fn set_need(&mut self, need: Option<CheckpointNeed>) {
        if self.activity != Activity::Installing {
            self.need = need;
        }
    }

    pub fn discard_state(&mut self, context: &mut Context) {
        *self = Self { activity: Activity::Discarding, ..Self::default() };
        context.outputs.push_back(Output::DiscardAppliedState);
    }

    pub fn record_applied(&mut self, run_time: Duration, index: u64) {
        if self.activity != Activity::Discarding && index > self.indexes.applied {
            assert!(index <= self.indexes.emitted, "index {index} was applied before it was committed");
            (self.indexes.applied, self.waiting_since) = (index, run_time);
        }
    }

    /// Takes the checked `entries` of a read of the WAL. `is_unreadable` tells that a follower waits for it in vain.
    pub fn finish_read(&mut self, index: u64, entries: &[LogEntry], is_unreadable: bool) {
        if self.reader.finish_read(index, entries) {
            tracing::warn!(index, "cannot read the log to apply it; if this repeats, restart the node");
        }
        if is_unreadable {
            tracing::warn!(index, "the log is unreadable, and a checkpoint will replace it");
            self.indexes.unreadable = self.indexes.unreadable.max(index);
        }
    }

    pub fn is_stalled(&self, context: &Context, group: &RaftGroup) -> bool {
        let ApplierIndexes { emitted, applied, .. } = self.indexes;
        applied < emitted
            && (context.run_time >= self.waiting_since + context.config.timeouts.stall * 2
                || group.get_log().count_bytes(emitted, group.get_commit_index()) > MAX_UNAPPLIED_BYTES)
    }

    pub fn emit_committed(&mut self, context: &mut Context, group: &RaftGroup) {
        let (log, ApplierIndexes { emitted, applied, .. }) = (group.get_log(), self.indexes);
        let entries: Vec<_> = (emitted + 1..=group.get_commit_index())
            .take_while(|index| log.count_bytes(applied, index - 1) < MAX_UNAPPLIED_BYTES)
            .map_while(|index| Some(log.build_committed_entry(index, self.reader.take_entry(log, index)?)))
            .collect();
        self.indexes.emitted += entries.len() as u64;
        context.outputs.extend(self.reader.begin_read(log, context.run_time, self.indexes.emitted + 1));
        if emitted == applied {
            self.waiting_since = context.run_time;
        }
        if !entries.is_empty() {
            context.outputs.push_back(Output::Committed(entries));
        }
    }

    /// See [`crate::Consensus::compact`].
    pub fn compact_log(&mut self, context: &mut Context, group: &mut RaftGroup, index: u64, kept_bytes: u64) {
        let (log, durable_index) = (group.get_log(), group.get_durable_index());
        assert!(index <= durable_index, "checkpoint {index} is past durable index {durable_index}");
        self.indexes.checkpoint = self.indexes.checkpoint.max(index);
        // Followers keep the log too, since any of them may lead by the end of a transfer.
        let reports = context.peers.get_reports_since(context.now.saturating_sub(CATCH_UP_RETENTION_TIMEOUT));
        let membership = group.get_membership();
        let reports = reports.filter(|(name, _)| membership.members.contains_key(*name));
        // A readmitted node installs its checkpoint before it has an id. Until then its indexes are of another history.
        let needed_indexes = reports.filter_map(|(_, report)| match &report.seal {
            Some(seal) => (seal.successor == Some(membership.history.epoch)).then_some(0),
            None => (report.history == Some(membership.history) && !report.is_forked)
                .then_some(report.commit.index),
        });
        let slowest_peer_index = needed_indexes
            .fold(u64::MAX, u64::min)
            .max(log.find_index_retaining(kept_bytes.saturating_add(MAX_CATCH_UP_RETENTION_BYTES)));
        let through_index = (index.min(self.indexes.emitted))
            .min(slowest_peer_index.min(log.find_index_retaining(kept_bytes)).max(self.indexes.unreadable));
        if through_index > log.get_base().index {
            group.get_log_mut().compact(through_index);
            context.outputs.push_back(Output::CompactWal { through: LogIndex(through_index) });
        }
    }

    /// See [`crate::Consensus::needs_checkpoint`].
    pub fn needs_checkpoint(&self, context: &Context, group: &RaftGroup) -> bool {
        let ApplierIndexes { applied, checkpoint, unreadable, .. } = self.indexes;
        let start_index = group.get_membership().get_start_index();
        let (epoch, mut reports) = (group.get_membership().history.epoch, context.peers.get_recent_reports());
        unreadable > checkpoint
            || ((checkpoint + 1..=applied).contains(&start_index)
                && (start_index > 1 || reports.any(|(_, report)| report.get_successor() == Some(epoch))))
    }

    /// Returns the lowest index of a checkpoint that could be installed now, and the history whose data it brings.
    fn find_fetchable(&self, group: &RaftGroup, completed: WriteId) -> Option<(u64, Option<History>)> {
        match self.need.filter(|_| self.activity == Activity::Applying)? {
            CheckpointNeed::Replacement { min_index, history } => Some((min_index, Some(history))),
            CheckpointNeed::CatchUp { min_index, write } => {
                (write <= completed && min_index > group.get_commit_index()).then_some((min_index, None))
            }
        }
    }

    /// See [`crate::Consensus::check_checkpoint`]. `completed` is the last durable write.
    pub fn check_checkpoint(
        &self,
        context: &Context,
        group: &RaftGroup,
        completed: WriteId,
        state: &AppliedState,
    ) -> Result<(), CheckpointRefused> {
        let (history, position) = (state.membership.history, state.get_position());
        let (min_index, replacing) =
            self.find_fetchable(group, completed).ok_or(CheckpointRefused::NotNeeded)?;
        let is_prefix = context.peers.get_newest().extends(history, position);
        if !replacing.map_or(is_prefix, |expected| history == expected) {
            Err(CheckpointRefused::WrongHistory)
        } else if position.index < min_index {
            Err(CheckpointRefused::TooOld { min_index: LogIndex(min_index) })
        } else if replacing.is_none() && group.get_log().contains(position) {
            Err(CheckpointRefused::NotNeeded)
        } else {
            Ok(())
        }
    }

    pub fn request_checkpoint(
        &mut self,
        context: &mut Context,
        group: &RaftGroup,
        paths: &Paths,
        completed: WriteId,
    ) {
        let Some((min_index, replacing)) = self.find_fetchable(group, completed) else { return };
        let mut sources = Vec::from_iter(context.peers.get_current_reports(Duration::ZERO));
        sources.retain(|(_, report)| {
            report.checkpoint_index >= min_index && context.peers.get_newest().contains_id(report.id)
        });
        let get_distance = |name| paths.get_distance(name).unwrap_or(Duration::MAX);
        let min_distance =
            sources.iter().filter_map(|(name, _)| paths.get_distance(name)).min().unwrap_or_default();
        let is_replica = |name| {
            (context.peers.get_newest().members.get(name))
                .is_some_and(|member| member.role == MemberRole::Replica)
        };
        // Commits may wait for a voter, and must not wait for a replica's link. A near follower spares the leader's disk and link.
        sources.sort_by_key(|(name, report)| {
            let is_distant = is_clearly_slower(get_distance(name), min_distance);
            let has_other_role = is_replica(*name) && !is_replica(&context.config.name);
            (is_distant, has_other_role, report.is_leader, std::cmp::Reverse(report.checkpoint_index))
        });
        let peers = Vec::from_iter(sources.into_iter().map(|(name, _)| name.clone()));
        if !peers.is_empty() && context.now >= self.next_reminder_at {
            self.next_reminder_at = context.now + FETCH_REMINDER_INTERVAL;
            let (min_index, is_current_superseded) = (LogIndex(min_index), replacing.is_some());
            context.outputs.push_back(Output::FetchCheckpoint { min_index, is_current_superseded, peers });
        }
    }
}
