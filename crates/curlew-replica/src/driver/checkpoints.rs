//! Starts to write, install or discard a checkpoint, and keeps those three apart.
//!
//! The applier and the checkpointer report in the order in which they were asked. So a report that
//! belongs to an activity that was superseded arrives before its successor ends, and is ignored.

use std::time::Duration;

use curlew_consensus::{AdminError, AppliedState, Consensus, Status};
use curlew_protocol::link::Role;
use curlew_state::Version;
use curlew_types::{LogIndex, NodeName};

use super::checkpoint_policy::{
    CheckpointPolicy, FOLLOWER_RANK_COUNT, NOTICE_INTERVAL, PolicyInput, UncoveredLog,
};
use super::convert_admin_error;
use crate::bulk_sessions::create_precondition_error;
use crate::checkpointer::VerifiedBackup;
use crate::{
    ApplierInput, CheckpointerInput, Measurement, Outbox, Output, PeerMessage, ReplicaConfig, ReplyAddress,
};

/// With less log than this in one `NOTICE_INTERVAL`, a checkpoint is not throttled.
const MAX_IDLE_LOG_BYTES: u64 = 4 << 10;
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// How long a pinned version waits for the local log to reach it, before the attempt fails.
const DURABILITY_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the log is considered for compaction and eviction. Each frees what one interval has added.
const COMPACTION_INTERVAL: Duration = Duration::from_millis(250);
/// The driver runs at least once per heartbeat. A longer gap was a pause of the process, and is not replay time.
const MAX_STEP_GAP: Duration = Duration::from_millis(100);

/// Consensus keeps about 80 bytes of memory for each entry, and a start reads all its segments. So it has at most this
/// much of the retained log, from which a member can catch up. The older segments are retired.
const MAX_LIVE_RETAINED_BYTES: u64 = 4 << 30;
const MAX_LIVE_RETAINED_ENTRIES: u64 = 500_000;
/// A larger retention does not postpone checkpoints.
const MAX_DUE_LOG_BYTES: u64 = 256 << 20;

/// The size and position of a durable checkpoint.
#[derive(Clone, Copy, Debug, Default)]
pub struct CheckpointSummary {
    pub(crate) index: LogIndex,
    pub(crate) size_bytes: u64,
}

pub(super) struct CheckpointScheduler {
    name: NodeName,
    phase: Phase,
    /// A restore for which consensus still asks the other nodes.
    waiting_restore: Option<(ReplyAddress, VerifiedBackup)>,
    latest: CheckpointSummary,
    retention_bytes: u64,
    /// The records through this entry are past the retention time.
    expired_index: LogIndex,
    /// The size of the newest log that stays in memory.
    memory_bytes: u64,
    policy: CheckpointPolicy,
    uncovered: UncoveredLog,
    /// The time of the last step, if the applier was busy then.
    applier_busy_at: Option<Duration>,
    /// Whether a backup waits for a checkpoint that has not started yet.
    is_requested: bool,
    durability_deadline: Duration,
    next_write_at: Duration,
    next_compaction_at: Duration,
}

enum Phase {
    Idle,
    Pinning {
        is_requested: bool,
    },
    /// A checkpoint must not be ahead of the local log, or a crash would leave them disconnected.
    AwaitingDurability(Version, AppliedState),
    Writing {
        covered: UncoveredLog,
        started_at: Duration,
        /// The time of the last notice to the peers, and the size of the log then.
        notice: (Duration, u64),
    },
    Installing {
        must_discard: bool,
    },
    Discarding,
    /// The admin at this address has sent a backup, which is becoming the state.
    Restoring(ReplyAddress),
}

impl CheckpointScheduler {
    pub fn new(latest: CheckpointSummary, config: &ReplicaConfig, seed: u64) -> Self {
        Self {
            name: config.name.clone(),
            phase: Phase::Idle,
            waiting_restore: None,
            latest,
            retention_bytes: config.log_retention_bytes,
            expired_index: LogIndex(0),
            memory_bytes: config.log_memory_bytes,
            policy: CheckpointPolicy::new(
                config.log_retention_bytes.min(MAX_DUE_LOG_BYTES),
                (seed % FOLLOWER_RANK_COUNT) as u32,
            ),
            uncovered: UncoveredLog::default(),
            applier_busy_at: None,
            is_requested: false,
            durability_deadline: Duration::ZERO,
            next_write_at: Duration::ZERO,
            next_compaction_at: Duration::ZERO,
        }
    }

    /// Returns whether the applier's reports concern a state that is being replaced.
    pub fn is_replacing_state(&self) -> bool {
        matches!(self.phase, Phase::Installing { .. } | Phase::Discarding | Phase::Restoring(_))
    }

    pub fn add_log_bytes(&mut self, size_bytes: u64) {
        self.uncovered.decompressed_bytes += size_bytes;
    }

    pub fn handle_pinned(&mut self, version: Version, applied: AppliedState) {
        if let Phase::Pinning { is_requested } = self.phase {
            // While the applier is behind, a checkpoint would cover little of the counted log.
            let is_useful = applied.index > if is_requested { LogIndex(0) } else { self.latest.index };
            self.phase = if is_useful { Phase::AwaitingDurability(version, applied) } else { Phase::Idle };
        }
    }

    /// Notes the end of a write, which failed if there is no `summary`.
    pub fn handle_written(&mut self, now: Duration, summary: Option<CheckpointSummary>, outbox: &mut Outbox) {
        let Phase::Writing { covered, started_at, .. } = self.phase else { return };
        self.phase = Phase::Idle;
        outbox.record(Measurement::CheckpointWritten(
            now - started_at,
            summary.map(|summary| summary.size_bytes),
        ));
        match summary {
            Some(summary) => {
                self.latest = summary;
                self.uncovered.decompressed_bytes -= covered.decompressed_bytes;
                self.uncovered.replay_time -= covered.replay_time;
                self.next_compaction_at = now;
                self.policy.record_own_checkpoint(started_at, now);
            }
            None => {
                self.next_write_at = now + RETRY_DELAY;
                // The latest checkpoint is damaged, or there is none.
                self.is_requested |= self.latest.index == LogIndex(0);
            }
        }
    }

    /// Asks for a new checkpoint, because the latest one turned out to be damaged.
    pub fn request_rewrite(&mut self) {
        self.latest.index = LogIndex(0);
        self.request_checkpoint();
    }

    /// Asks for a checkpoint of a version that is pinned after this call.
    pub fn request_checkpoint(&mut self) {
        self.is_requested = true;
    }

    /// Has the log compacted through `index`, after a checkpoint if that is necessary.
    pub fn handle_log_expired(&mut self, index: LogIndex) {
        self.expired_index = index;
    }

    /// Returns the first entry that `/v1/log` shows. Once consensus has all the retained log, the rest of its first
    /// segment does not count.
    pub fn find_first_retained_index(&self, consensus: &Consensus) -> LogIndex {
        let has_retained_log = consensus.count_log_bytes_after(LogIndex(0)) >= self.retention_bytes;
        if has_retained_log { consensus.get_first_index() } else { LogIndex(0) }
    }

    pub fn handle_peer_writing(&mut self, now: Duration, peer: NodeName) {
        self.policy.record_peer_notice(now, peer);
    }

    pub fn begin_restore(
        &mut self,
        now: Duration,
        consensus: &mut Consensus,
        (address, backup): (ReplyAddress, VerifiedBackup),
        outbox: &mut Outbox,
    ) {
        if self.is_replacing_state() || self.waiting_restore.is_some() {
            return outbox
                .refuse_admin(address, create_precondition_error("the node is loading another state"));
        }
        match consensus.begin_restore(now, backup.term) {
            Ok(applied) => {
                self.phase = Phase::Restoring(address);
                outbox.push(Output::Checkpointer(CheckpointerInput::CommitRestore(backup, applied)));
            }
            Err(AdminError::Discovering) => self.waiting_restore = Some((address, backup)),
            Err(error) => outbox.refuse_admin(address, convert_admin_error(&error)),
        }
    }

    pub fn fetch(
        &self,
        min_index: LogIndex,
        is_current_superseded: bool,
        peers: Vec<NodeName>,
        outbox: &mut Outbox,
    ) {
        if !self.is_replacing_state() {
            outbox.push(Output::Checkpointer(CheckpointerInput::Fetch {
                min_index,
                is_current_superseded,
                peers,
                uncovered_log_bytes: self.uncovered.decompressed_bytes,
            }));
        }
    }

    pub fn handle_offered(&self, consensus: &Consensus, applied: &AppliedState, outbox: &mut Outbox) {
        if let Err(reason) = consensus.check_checkpoint(applied) {
            cancel_fetch(reason, outbox);
        }
    }

    pub fn handle_received(&mut self, consensus: &mut Consensus, applied: AppliedState, outbox: &mut Outbox) {
        if self.is_replacing_state() {
            return cancel_fetch("the state is already being replaced", outbox);
        }
        match consensus.begin_checkpoint_install(&applied) {
            Ok(()) => {
                self.phase = Phase::Installing { must_discard: false };
                outbox.push(Output::Checkpointer(CheckpointerInput::Install(applied)));
                outbox.record(Measurement::CheckpointReceived);
            }
            Err(reason) => cancel_fetch(reason, outbox),
        }
    }

    /// Notes that the checkpointer could not commit the received checkpoint, and changed nothing.
    pub fn handle_install_failed(&mut self, consensus: &mut Consensus, outbox: &mut Outbox) {
        match std::mem::replace(&mut self.phase, Phase::Idle) {
            Phase::Installing { must_discard: false } => consensus.cancel_checkpoint_install(),
            Phase::Installing { must_discard: true } => self.discard(outbox),
            Phase::Restoring(address) => {
                consensus.cancel_checkpoint_install();
                outbox.refuse_admin(address, create_precondition_error("the node's disk is full"));
            }
            _ => unreachable!("only an install or a restore can fail"),
        }
    }

    pub fn discard(&mut self, outbox: &mut Outbox) {
        match &mut self.phase {
            // The applier may be reading the files that a discard deletes.
            Phase::Installing { must_discard } => *must_discard = true,
            Phase::Discarding => {}
            _ => {
                self.phase = Phase::Discarding;
                outbox.push(Output::Checkpointer(CheckpointerInput::Discard));
            }
        }
    }

    pub fn handle_state_replaced(
        &mut self,
        now: Duration,
        consensus: &mut Consensus,
        applied: &AppliedState,
        outbox: &mut Outbox,
    ) {
        self.latest.index = applied.index;
        (self.uncovered, self.expired_index) = (UncoveredLog::default(), LogIndex(0));
        match std::mem::replace(&mut self.phase, Phase::Idle) {
            // The applier could not load the checkpoint.
            Phase::Installing { must_discard: false } if applied.index == LogIndex(0) => {
                consensus.handle_checkpoint_lost(now)
            }
            Phase::Installing { must_discard: false } => consensus.install_checkpoint(now, applied),
            Phase::Installing { must_discard: true } => self.discard(outbox),
            Phase::Discarding => consensus.handle_applied_state_discarded(now),
            Phase::Restoring(address) => {
                consensus.finish_restore(now, applied);
                outbox.acknowledge_admin(address, Ok(()));
            }
            _ => unreachable!("only an install, a discard or a restore replaces the state"),
        }
    }

    /// Starts the next step of a checkpoint that is due, and compacts the log.
    pub fn advance(
        &mut self,
        now: Duration,
        consensus: &mut Consensus,
        status: &Status,
        outbox: &mut Outbox,
    ) {
        if !self.is_replacing_state()
            && let Some(restore) = self.waiting_restore.take()
        {
            self.begin_restore(now, consensus, restore, outbox);
        }
        if let Some(busy_at) = self.applier_busy_at {
            self.uncovered.replay_time += now.saturating_sub(busy_at).min(MAX_STEP_GAP);
        }
        self.applier_busy_at = consensus.is_applier_busy().then_some(now);
        // This comes first, because it tells consensus of the checkpoint that `needs_checkpoint` asked for.
        if now >= self.next_compaction_at
            && !self.is_replacing_state()
            && self.latest.index <= status.durable_index
        {
            self.next_compaction_at = now + COMPACTION_INTERVAL;
            let dropped_index = LogIndex(status.commit_index.0.saturating_sub(MAX_LIVE_RETAINED_ENTRIES));
            let kept_bytes = (consensus.count_log_bytes_after(dropped_index.max(self.expired_index)))
                .min(self.retention_bytes.min(MAX_LIVE_RETAINED_BYTES));
            consensus.compact(self.latest.index, kept_bytes);
            consensus.evict_entries(self.memory_bytes);
        }
        if !matches!(self.phase, Phase::AwaitingDurability(..)) {
            self.durability_deadline = now + DURABILITY_TIMEOUT;
        }
        let log_bytes = self.uncovered.decompressed_bytes;
        match &self.phase {
            Phase::Idle if self.is_checkpoint_due(now, consensus, status) => {
                self.phase = Phase::Pinning { is_requested: std::mem::take(&mut self.is_requested) };
                self.next_write_at = now + Duration::from_millis(50);
                outbox.push(Output::Applier(ApplierInput::PinVersion));
            }
            Phase::AwaitingDurability(version, applied) if applied.index <= status.durable_index => {
                outbox.push(Output::Checkpointer(CheckpointerInput::Write(version.clone(), applied.clone())));
                self.phase =
                    Phase::Writing { covered: self.uncovered, started_at: now, notice: (now, log_bytes) };
                self.send_notices(status, false, outbox);
            }
            Phase::AwaitingDurability(..) if now >= self.durability_deadline => {
                self.phase = Phase::Idle;
                // The latest checkpoint is damaged, or there is none.
                self.is_requested |= self.latest.index == LogIndex(0);
                outbox.push(Output::Checkpointer(CheckpointerInput::FailBackups));
            }
            &Phase::Writing { covered, started_at, notice: (noticed_at, noticed_bytes) }
                if now >= noticed_at + NOTICE_INTERVAL =>
            {
                self.phase = Phase::Writing { covered, started_at, notice: (now, log_bytes) };
                self.send_notices(status, log_bytes - noticed_bytes < MAX_IDLE_LOG_BYTES, outbox);
            }
            _ => {}
        }
    }

    fn send_notices(&self, status: &Status, is_idle: bool, outbox: &mut Outbox) {
        outbox.push(Output::Checkpointer(CheckpointerInput::SetIdle(is_idle)));
        for member in status.membership.get_members().filter(|member| *member.name != self.name) {
            outbox.send(member.name, PeerMessage::WritingCheckpoint);
        }
    }

    fn is_checkpoint_due(&self, now: Duration, consensus: &Consensus, status: &Status) -> bool {
        let input = PolicyInput {
            uncovered: self.uncovered,
            stored_bytes: consensus.count_log_bytes_after(self.latest.index),
            checkpoint_bytes: self.latest.size_bytes,
            is_leader: status.role == Role::Leader,
            is_catching_up: consensus.is_catching_up(),
            voter_count: status.membership.get_members().filter(|member| member.is_voter).count(),
        };
        now >= self.next_write_at
            && (self.is_requested
                || consensus.needs_checkpoint()
                || self.latest.index < self.expired_index.min(status.durable_index)
                || self.policy.is_checkpoint_due(now, &input))
    }
}

fn cancel_fetch(reason: impl std::fmt::Display, outbox: &mut Outbox) {
    tracing::info!(%reason, "stopped fetching a checkpoint");
    outbox.push(Output::Checkpointer(CheckpointerInput::CancelFetch));
}
