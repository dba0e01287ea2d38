//! The records that are executed and not yet applied, and their batches.
//!
//! A batch is one round of replication, which costs every node a sync and several wake-ups however little it
//! holds. So while calls overlap, batches are kept an interval apart. A call that finds no batch pending never waits.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_state::{BatchId, Overlay, Version};
use curlew_types::{Branch, Seq};

use super::Permit;
use super::answers::Answers;
use super::large_records::LargeRecords;
use crate::{DriverInput, Outbox, Output};

/// Calls wait while this much is executed and not yet applied.
const MAX_PENDING_RECORDS: u64 = 16_384;
const MAX_PENDING_BYTES: usize = 16 << 20;
/// Tasks wait sooner, so that a burst of them does not put a deep pipeline in front of every call.
const MAX_PENDING_RECORDS_FOR_TASKS: u64 = 512;
/// The same while committed entries hardly wait for the applier. The pending records are then being replicated, which
/// delays no later call, and the lower limit would allow only that many tasks in a commit's latency.
const MAX_REPLICATING_RECORDS_FOR_TASKS: u64 = 2_048;
const MAX_APPLY_DELAY_FOR_TASKS: Duration = Duration::from_millis(2);
/// The least interval between the batches of overlapping calls.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// Calls wait while committed entries have waited this long for the applier. That moves the backlog into the
/// executor's queue, which is fair and reports its delay to the gateways.
const MAX_APPLY_DELAY: Duration = Duration::from_millis(10);
/// With no batch pending and more work ready, records are batched for this long, so that execution and replication overlap.
const MAX_BATCH_AGE: Duration = Duration::from_micros(250);

pub(super) struct Pipeline {
    pub permit: Permit,
    pub overlay: Overlay,
    pub answers: Answers,
    pub large_records: LargeRecords,
    branch: Branch,
    batch_count: u32,
    /// The last record and the size of each proposed batch that is not yet applied.
    batch_sizes: VecDeque<(Seq, usize)>,
    pending_bytes: usize,
    open_batch: Option<OpenBatch>,
    proposed_at: Duration,
    apply_delay: Duration,
}

struct OpenBatch {
    started_at: Duration,
    /// Whether an earlier batch was pending when it started.
    is_overlapping: bool,
}

impl Pipeline {
    /// The first pipeline of a term to commit a record starts `new_branch`.
    pub fn new(permit: Permit, base: Version, new_branch: Branch) -> Self {
        let last_batch_id = base.last_batch_id();
        let is_continued = last_batch_id.term == permit.term;
        Self {
            branch: if is_continued { last_batch_id.get_branch() } else { new_branch },
            permit,
            overlay: Overlay::new(base),
            answers: Answers::default(),
            large_records: LargeRecords::default(),
            batch_count: 0,
            batch_sizes: VecDeque::new(),
            pending_bytes: 0,
            open_batch: None,
            proposed_at: Duration::ZERO,
            apply_delay: Duration::ZERO,
        }
    }

    pub fn has_capacity(&self) -> bool {
        !self.overlay.is_deploy_pending()
            && self.overlay.pending_record_count() + (self.answers.count_decisions() as u64)
                < MAX_PENDING_RECORDS
            && self.pending_bytes < MAX_PENDING_BYTES
            && self.apply_delay < MAX_APPLY_DELAY
    }

    /// Returns whether a task may follow the `queued_count` records that are yet to be executed.
    pub fn has_capacity_for_task(&self, queued_count: usize) -> bool {
        let is_applier_behind = self.apply_delay >= MAX_APPLY_DELAY_FOR_TASKS;
        let max_count =
            if is_applier_behind { MAX_PENDING_RECORDS_FOR_TASKS } else { MAX_REPLICATING_RECORDS_FOR_TASKS };
        self.overlay.pending_record_count() + (queued_count as u64) < max_count
    }

    /// Starts the age of the open batch, if it has just got its first record.
    pub fn note_record(&mut self, now: Duration) {
        if self.overlay.has_batch() {
            self.open_batch
                .get_or_insert(OpenBatch { started_at: now, is_overlapping: !self.batch_sizes.is_empty() });
        }
    }

    /// Returns when to propose the open batch, if there is one. `interval` is that of the node's links.
    pub fn get_proposal_time(&self, interval: Duration, has_more_work: bool) -> Option<Duration> {
        let OpenBatch { started_at, is_overlapping } = *self.open_batch.as_ref()?;
        Some(match () {
            () if self.overlay.has_full_batch() => started_at,
            () if is_overlapping => self.proposed_at + interval.max(MIN_BATCH_INTERVAL),
            () if has_more_work => started_at + MAX_BATCH_AGE,
            () => started_at,
        })
    }

    /// Returns false if `version` is not a continuation by this pipeline's own batches.
    pub fn advance(&mut self, now: Duration, version: Version, apply_delay: Duration) -> bool {
        self.apply_delay = apply_delay;
        self.large_records.remove_through(now, version.seq());
        while let Some((_, size_bytes)) =
            self.batch_sizes.pop_front_if(|(last_seq, _)| *last_seq <= version.seq())
        {
            self.pending_bytes -= size_bytes;
        }
        self.overlay.advance(version)
    }

    /// Sends the executed records to the driver.
    pub fn propose_batches(&mut self, now: Duration, outbox: &mut Outbox) {
        (self.open_batch, self.proposed_at) = (None, now);
        self.answers.send_executed(outbox);
        let Permit { term, generation, .. } = self.permit;
        while self.overlay.has_batch() {
            self.batch_count += 1;
            let id = BatchId::new(term, self.branch, generation, self.batch_count);
            let batch = self.overlay.take_batch(id).expect("the overlay has a batch");
            self.pending_bytes += batch.bytes.len();
            self.batch_sizes.push_back((batch.last_seq, batch.bytes.len()));
            outbox.push(Output::Driver(DriverInput::Propose { generation, batch: batch.bytes.into() }));
        }
    }

    /// Returns the cluster time at which there is work even without an input.
    pub fn get_next_work_time_ms(&self, get_task_time_ms: impl FnOnce() -> Option<u64>) -> Option<u64> {
        // With records pending, applying them is the input that makes a waiting task runnable.
        let may_run_task = self.has_capacity() && self.has_capacity_for_task(0);
        // The last record's time may be ahead of the clock, and has then made the task due.
        let task_time_ms = may_run_task.then(get_task_time_ms).flatten();
        let task_time_ms =
            task_time_ms.map(|time_ms| if time_ms <= self.overlay.time_ms() { 0 } else { time_ms });
        task_time_ms.into_iter().chain(self.overlay.get_time_record_due_ms()).min()
    }
}
