//! Paces the writing of one checkpoint, which shares the disk with the log.

use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use curlew_storage::{CheckpointWriter, StorageError, WriterStep};
use curlew_types::parallel::RunParallel;

use super::stored::VersionSource;

/// The ranges that a checkpoint compresses and writes at once: in an idle cluster, and in a busy one when
/// its version pins too much memory.
const IDLE_RANGE_COUNT: usize = 16;
const URGENT_RANGE_COUNT: usize = 4;

/// A step that takes this many times as long as the throttle allows is starved of CPU or disk time. The steps
/// of the following period, of as many times its duration, run at normal priority.
const STARVATION_FACTOR: u32 = 8;
/// The time that a step is allowed however little it scans, since it may sync a file.
const MIN_STEP_DURATION: Duration = Duration::from_millis(10);

pub(super) struct PacedWrite {
    pub writer: CheckpointWriter<VersionSource>,
    /// The time of the next step.
    pub step_at: Duration,
    /// The start of the last step, if it ran at the lowest priority.
    background_step_at: Option<Duration>,
    normal_priority_until: Duration,
}

impl PacedWrite {
    pub fn new(writer: CheckpointWriter<VersionSource>, now: Duration) -> Self {
        Self { writer, step_at: now, background_step_at: None, normal_priority_until: now }
    }

    /// Takes one step, and schedules the next so that the state is read at `bytes_per_s`, if that is given.
    pub fn run_step(
        &mut self,
        now: Duration,
        bytes_per_s: Option<u64>,
        run_parallel: RunParallel,
    ) -> Result<WriterStep, StorageError> {
        if let Some(started_at) = self.background_step_at.take()
            && now - started_at > (self.step_at - started_at).max(MIN_STEP_DURATION) * STARVATION_FACTOR
        {
            self.normal_priority_until = now + (now - started_at) * STARVATION_FACTOR;
        }
        // The pinned version holds more memory the longer it is kept.
        let is_urgent = self.writer.source().0.store().is_pin_limit_exceeded();
        let Some(bytes_per_s) = bytes_per_s.filter(|_| !is_urgent) else {
            self.step_at = now;
            let range_count = if bytes_per_s.is_some() { URGENT_RANGE_COUNT } else { IDLE_RANGE_COUNT };
            return self.writer.step_in_parallel(range_count, run_parallel);
        };
        // The checkpointer's own thread keeps its priority, because it also runs steps of the driver.
        let step = if now < self.normal_priority_until {
            self.writer.step()?
        } else {
            self.background_step_at = Some(now);
            run_in_background(run_parallel, || self.writer.step())?
        };
        self.step_at = now;
        if let WriterStep::Advanced { scanned_bytes, verified_bytes, .. } = step {
            self.step_at +=
                Duration::from_secs_f64(scanned_bytes.max(verified_bytes) as f64 / bytes_per_s as f64);
        }
        Ok(step)
    }
}

/// Runs `operation` on one of the host's threads, which have the lowest priority, and waits for it.
fn run_in_background<T: Send + Sync>(run_parallel: RunParallel, operation: impl FnMut() -> T + Send) -> T {
    let (operation, result) = (Mutex::new(operation), OnceLock::new());
    run_parallel(1, &|_| _ = result.set(operation.lock().expect("no other thread has held the lock")()));
    result.into_inner().expect("the host ran the operation")
}
