//! Decides when the leader runs the tasks again that the size limit has blocked.
//!
//! A blocked attempt leaves no record, so it stays due with the same number. The overlay skips it and goes on to
//! the later tasks. A *pass* ends when no other task is due. After a delay, the next starts at the earliest task.

use crate::encoding::{encode_value, split_numbered_key};
use crate::{Overlay, TaskKey};

/// The least delay between two passes.
const MIN_RETRY_DELAY_MS: u64 = 1_000;
/// The delay after a pass is this many times its duration, so that blocked tasks take little of the executor.
const RETRY_DELAY_FACTOR: u64 = 10;
/// The greatest delay between two passes.
const MAX_RETRY_DELAY_MS: u64 = 5 * 60_000;

pub(crate) enum BlockedTasks {
    None,
    /// The current pass first blocked a task at `since_ms`.
    InPass {
        since_ms: u64,
    },
    Waiting {
        retry_at_ms: u64,
    },
}

impl BlockedTasks {
    /// Returns the time by which the overlay must be asked for a due task again.
    pub(crate) fn get_retry_time_ms(&self) -> Option<u64> {
        match *self {
            Self::None => None,
            Self::InPass { since_ms } => Some(since_ms + MIN_RETRY_DELAY_MS),
            Self::Waiting { retry_at_ms } => Some(retry_at_ms),
        }
    }

    /// Returns whether the next pass starts at `time_ms`.
    pub(crate) fn start_retry(&mut self, time_ms: u64) -> bool {
        let is_due = matches!(*self, Self::Waiting { retry_at_ms } if retry_at_ms <= time_ms);
        if is_due {
            *self = Self::None;
        }
        is_due
    }

    pub(crate) fn finish_pass(&mut self, time_ms: u64) {
        if let Self::InPass { since_ms } = *self {
            let delay_ms = time_ms.saturating_sub(since_ms) * RETRY_DELAY_FACTOR;
            *self = Self::Waiting {
                retry_at_ms: time_ms + delay_ms.clamp(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS),
            };
        }
    }
}

impl Overlay {
    /// Discards the open record, which is an attempt at the task `key`, and skips that task if it is the first.
    pub(crate) fn block_task(&mut self, key: &TaskKey, time_ms: u64) {
        self.roll_back();
        if self
            .store
            .find_first_task_key()
            .is_some_and(|first| *split_numbered_key(&first).1 == *encode_value(key))
        {
            self.store.skip_first_task();
        }
        if matches!(self.blocked_tasks, BlockedTasks::None) {
            self.blocked_tasks = BlockedTasks::InPass { since_ms: time_ms };
        }
    }
}
