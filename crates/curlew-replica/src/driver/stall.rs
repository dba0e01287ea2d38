//! Detects a leader that commits nothing while work waits, whatever the cause. Only the appends before a
//! term's first commit are exempt. They have their own timeouts in consensus.
//!
//! A blocked thread cannot report its backlog, so the executor reports the opposite, and silence counts as
//! waiting work.

use std::time::Duration;

/// Longer than the watchdog needs to replace a stuck executor, and shorter than a call's timeout.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct StallDetector {
    /// When this node last applied an entry, had no work, awaited appends or did not lead.
    progress_at: Duration,
    is_stalled: bool,
}

impl StallDetector {
    pub fn record_progress(&mut self, now: Duration) {
        *self = Self { progress_at: now, is_stalled: false };
    }

    /// Returns whether this node must hand over.
    pub fn check_stall(&mut self, now: Duration, is_progress_expected: bool) -> bool {
        if !is_progress_expected {
            self.record_progress(now);
        } else if !self.is_stalled && now >= self.progress_at + STALL_TIMEOUT {
            tracing::warn!(
                "this leader has committed nothing for {STALL_TIMEOUT:?}, and hands over if it can"
            );
            self.is_stalled = true;
        }
        self.is_stalled
    }
}
