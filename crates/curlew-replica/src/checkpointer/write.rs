//! Paces the writing of one checkpoint, which shares the disk with the log.

use std::time::Duration;

use curlew_storage::{CheckpointWriter, StorageError, WriterStep};
use curlew_types::parallel::RunParallel;

use super::stored::VersionSource;

/// The ranges that a checkpoint compresses and writes at once: in an idle cluster, and in a busy one when
/// its version pins too much memory.
const IDLE_RANGE_COUNT: usize = 16;
const URGENT_RANGE_COUNT: usize = 4;

pub(super) struct PacedWrite {
    pub writer: CheckpointWriter<VersionSource>,
    /// The time of the next step.
    pub step_at: Duration,
}

impl PacedWrite {
    /// Takes one step, and schedules the next so that the state is read at `bytes_per_s`, if that is given.
    pub fn run_step(
        &mut self,
        now: Duration,
        bytes_per_s: Option<u64>,
        run_parallel: RunParallel,
    ) -> Result<WriterStep, StorageError> {
        // The pinned version holds more memory the longer it is kept.
        let is_urgent = self.writer.source().0.store().is_pin_limit_exceeded();
        let Some(bytes_per_s) = bytes_per_s.filter(|_| !is_urgent) else {
            self.step_at = now;
            let range_count = if bytes_per_s.is_some() { URGENT_RANGE_COUNT } else { IDLE_RANGE_COUNT };
            return self.writer.step_in_parallel(range_count, run_parallel);
        };
        let step = self.writer.step()?;
        if let WriterStep::Advanced { scanned_bytes, .. } = step {
            self.step_at = now + Duration::from_secs_f64(scanned_bytes as f64 / bytes_per_s as f64);
        }
        Ok(step)
    }
}
