//! The records that are executed and not yet applied, and their batches.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_state::{BatchId, Overlay, Version};
use curlew_types::Seq;

use super::Permit;
use crate::{DriverInput, Outbox, Output};

/// Calls wait while this much is executed and not yet applied.
const MAX_PENDING_RECORDS: u64 = 16_384;
const MAX_PENDING_BYTES: usize = 16 << 20;
/// Tasks wait sooner, so that a burst of them does not put a deep pipeline in front of every call.
const MAX_PENDING_RECORDS_FOR_TASKS: u64 = 512;
/// While more work is ready, records are batched for this long, so that execution and replication overlap.
const MAX_BATCH_AGE: Duration = Duration::from_micros(250);

pub(super) struct Pipeline {
    pub permit: Permit,
    pub overlay: Overlay,
    batch_count: u32,
    /// The last record and the size of each proposed batch that is not yet applied.
    batch_sizes: VecDeque<(Seq, usize)>,
    pending_bytes: usize,
    /// When the first record of the open batch was executed.
    batch_started_at: Option<Duration>,
}

impl Pipeline {
    pub fn new(permit: Permit, base: Version) -> Self {
        let (overlay, batch_sizes) = (Overlay::new(base), VecDeque::new());
        Self { permit, overlay, batch_count: 0, batch_sizes, pending_bytes: 0, batch_started_at: None }
    }

    pub fn has_capacity(&self) -> bool {
        !self.overlay.is_deploy_pending()
            && self.overlay.pending_record_count() < MAX_PENDING_RECORDS
            && self.pending_bytes < MAX_PENDING_BYTES
    }

    /// Returns whether a task may follow the `queued_count` records that are yet to be executed.
    pub fn has_capacity_for_task(&self, queued_count: usize) -> bool {
        self.overlay.pending_record_count() + (queued_count as u64) < MAX_PENDING_RECORDS_FOR_TASKS
    }

    /// Starts the age of the open batch, if it has just got its first record.
    pub fn note_record(&mut self, now: Duration) {
        if self.overlay.has_batch() {
            self.batch_started_at.get_or_insert(now);
        }
    }

    pub fn is_batch_due(&self, now: Duration) -> bool {
        self.batch_started_at.is_some_and(|started_at| now >= started_at + MAX_BATCH_AGE)
    }

    /// Returns false if `version` is not a continuation by this pipeline's own batches.
    pub fn advance(&mut self, version: Version) -> bool {
        while let Some((_, size_bytes)) =
            self.batch_sizes.pop_front_if(|(last_seq, _)| *last_seq <= version.seq())
        {
            self.pending_bytes -= size_bytes;
        }
        self.overlay.advance(version)
    }

    /// Sends the executed records to the driver.
    pub fn propose_batches(&mut self, outbox: &mut Outbox) {
        self.batch_started_at = None;
        let Permit { term, generation, .. } = self.permit;
        while self.overlay.has_batch() {
            self.batch_count += 1;
            let id = BatchId { term, number: u64::from(generation) << 32 | u64::from(self.batch_count) };
            let batch = self.overlay.take_batch(id).expect("the overlay has a batch");
            self.pending_bytes += batch.bytes.len();
            self.batch_sizes.push_back((batch.last_seq, batch.bytes.len()));
            outbox.push(Output::Driver(DriverInput::Propose { generation, batch: batch.bytes.into() }));
        }
    }

    /// Returns the cluster time at which there is work even without an input.
    pub fn get_next_work_time_ms(&mut self) -> Option<u64> {
        // With records pending, applying them is the input that makes a waiting task runnable.
        let may_run_task = self.has_capacity() && self.has_capacity_for_task(0);
        let task_time_ms = may_run_task.then(|| self.overlay.get_next_task_time_ms()).flatten();
        task_time_ms.into_iter().chain(self.overlay.get_time_record_due_ms()).min()
    }
}
