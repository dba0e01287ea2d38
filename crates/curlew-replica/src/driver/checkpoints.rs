//! Decides when to write, install or discard a checkpoint, and keeps those three apart.
//!
//! The applier and the checkpointer report in the order in which they were asked. So a report that
//! belongs to an activity that was superseded arrives before its successor ends, and is ignored.

use std::time::Duration;

use curlew_consensus::{AppliedState, Consensus, Status};
use curlew_state::Version;
use curlew_types::{LogIndex, NodeName};

use crate::{ApplierInput, CheckpointerInput, Outbox, Output};

/// A checkpoint is due once the log since the last one is this fraction of that one's size, so that
/// writing checkpoints costs a bounded multiple of writing the log.
const CHECKPOINT_BYTES_PER_LOG_BYTE: u64 = 8;
/// But the log since the last checkpoint, which a restart replays, stays within these bounds.
const MIN_LOG_BYTES: u64 = 64 << 20;
const MAX_LOG_BYTES: u64 = 256 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// How often the log that was kept for a lagging peer is considered for compaction again.
const COMPACTION_INTERVAL: Duration = Duration::from_secs(1);

/// The size and position of a durable checkpoint.
#[derive(Clone, Copy, Debug, Default)]
pub struct CheckpointSummary {
    pub(crate) index: LogIndex,
    pub(crate) size_bytes: u64,
}

pub(super) struct CheckpointScheduler {
    phase: Phase,
    latest: CheckpointSummary,
    retention_bytes: u64,
    /// Between 75 and 100: the percentage of the threshold at which this node writes, so that the
    /// nodes' checkpoints drift apart.
    threshold_percent: u64,
    log_bytes_since_checkpoint: u64,
    next_write_at: Duration,
    next_compaction_at: Duration,
}

enum Phase {
    Idle,
    Pinning,
    /// A checkpoint must not be ahead of the local log, or a crash would leave them disconnected.
    AwaitingDurability(Version, AppliedState),
    Writing {
        covered_log_bytes: u64,
    },
    Installing {
        must_discard: bool,
    },
    Discarding,
}

impl CheckpointScheduler {
    pub fn new(latest: CheckpointSummary, retention_bytes: u64, threshold_percent: u64) -> Self {
        Self {
            phase: Phase::Idle,
            latest,
            retention_bytes,
            threshold_percent,
            log_bytes_since_checkpoint: 0,
            next_write_at: Duration::ZERO,
            next_compaction_at: Duration::ZERO,
        }
    }

    /// Returns whether the applier's reports concern a state that is being replaced.
    pub fn is_replacing_state(&self) -> bool {
        matches!(self.phase, Phase::Installing { .. } | Phase::Discarding)
    }

    pub fn add_log_bytes(&mut self, size_bytes: u64) {
        self.log_bytes_since_checkpoint += size_bytes;
    }

    pub fn handle_pinned(&mut self, version: Version, applied: AppliedState) {
        if matches!(self.phase, Phase::Pinning) {
            // While the applier is behind, a checkpoint would cover little of the counted log.
            let is_new = applied.index > self.latest.index;
            self.phase = if is_new { Phase::AwaitingDurability(version, applied) } else { Phase::Idle };
        }
    }

    /// Notes the end of a write, which failed if there is no `summary`.
    pub fn handle_written(&mut self, now: Duration, summary: Option<CheckpointSummary>) {
        let Phase::Writing { covered_log_bytes } = self.phase else { return };
        self.phase = Phase::Idle;
        match summary {
            Some(summary) => {
                self.latest = summary;
                self.log_bytes_since_checkpoint -= covered_log_bytes;
                self.next_compaction_at = now;
            }
            None => self.next_write_at = now + RETRY_DELAY,
        }
    }

    /// Asks for a new checkpoint, because the latest one turned out to be damaged.
    pub fn request_rewrite(&mut self) {
        self.latest.index = LogIndex(0);
        self.log_bytes_since_checkpoint += MAX_LOG_BYTES;
    }

    pub fn fetch(&self, min_index: LogIndex, peers: Vec<NodeName>, outbox: &mut Outbox) {
        if !self.is_replacing_state() {
            outbox.push(Output::Checkpointer(CheckpointerInput::Fetch { min_index, peers }));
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
            }
            Err(reason) => cancel_fetch(reason, outbox),
        }
    }

    /// Notes that the checkpointer could not commit the received checkpoint, and changed nothing.
    pub fn handle_install_failed(&mut self, consensus: &mut Consensus, outbox: &mut Outbox) {
        match std::mem::replace(&mut self.phase, Phase::Idle) {
            Phase::Installing { must_discard: false } => consensus.cancel_checkpoint_install(),
            Phase::Installing { must_discard: true } => self.discard(outbox),
            _ => unreachable!("only an install can fail"),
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
        self.log_bytes_since_checkpoint = 0;
        match std::mem::replace(&mut self.phase, Phase::Idle) {
            Phase::Installing { must_discard: false } => consensus.install_checkpoint(now, applied),
            Phase::Installing { must_discard: true } => self.discard(outbox),
            Phase::Discarding => consensus.handle_applied_state_discarded(now),
            _ => unreachable!("only an install or a discard replaces the state"),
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
        match &self.phase {
            Phase::Idle if self.is_checkpoint_due(now) => {
                self.phase = Phase::Pinning;
                self.next_write_at = now + Duration::from_millis(50);
                outbox.push(Output::Applier(ApplierInput::PinVersion));
            }
            Phase::AwaitingDurability(version, applied) if applied.index <= status.durable_index => {
                outbox.push(Output::Checkpointer(CheckpointerInput::Write(version.clone(), applied.clone())));
                self.phase = Phase::Writing { covered_log_bytes: self.log_bytes_since_checkpoint };
            }
            _ => {}
        }
        if now >= self.next_compaction_at
            && !self.is_replacing_state()
            && self.latest.index <= status.durable_index
        {
            self.next_compaction_at = now + COMPACTION_INTERVAL;
            consensus.compact(self.latest.index, self.retention_bytes);
        }
    }

    fn is_checkpoint_due(&self, now: Duration) -> bool {
        let min_bytes = MIN_LOG_BYTES.min(self.retention_bytes);
        let threshold_bytes =
            (self.latest.size_bytes / CHECKPOINT_BYTES_PER_LOG_BYTE).clamp(min_bytes, MAX_LOG_BYTES);
        now >= self.next_write_at
            && self.log_bytes_since_checkpoint > threshold_bytes * self.threshold_percent / 100
    }
}

fn cancel_fetch(reason: impl std::fmt::Display, outbox: &mut Outbox) {
    tracing::info!(%reason, "stopped fetching a checkpoint");
    outbox.push(Output::Checkpointer(CheckpointerInput::CancelFetch));
}
