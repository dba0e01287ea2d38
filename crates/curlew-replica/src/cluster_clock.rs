//! Estimates cluster time as the lower median of the reachable voters' wall clocks.
//!
//! Time that is behind can catch up, while a task that ran early cannot be taken back. One fast clock is never the lower
//! median of two or more, and a delay only lowers a report. See `journal/cluster-time.md`.

use std::collections::VecDeque;
use std::time::Duration;

/// How many of a member's reports [`RecentOffsets`] keeps: one second's.
const RECENT_OFFSET_COUNT: usize = 10;

/// What to add to this process's monotonic time, in milliseconds, to get some wall clock's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClockOffset(i64);

impl ClockOffset {
    /// Returns the offset of a clock that showed `wall_ms` at the monotonic time `now`.
    pub fn new(wall_ms: u64, now: Duration) -> Self {
        Self(i64::try_from(wall_ms).unwrap_or(i64::MAX) - now.as_millis() as i64)
    }

    /// Returns what the clock shows at the monotonic time `now`.
    pub fn to_time_ms(self, now: Duration) -> u64 {
        self.0.saturating_add(now.as_millis() as i64).max(0) as u64
    }

    /// Returns the monotonic time at which the clock shows `time_ms`.
    pub(crate) fn to_monotonic(self, time_ms: u64) -> Duration {
        let time_ms = i64::try_from(time_ms).unwrap_or(i64::MAX);
        Duration::from_millis(time_ms.saturating_sub(self.0).max(0) as u64)
    }
}

/// The offsets of one member's latest reports.
#[derive(Default)]
pub(crate) struct RecentOffsets(VecDeque<ClockOffset>);

impl RecentOffsets {
    /// Adds the offset of a new report, and drops the oldest past [`RECENT_OFFSET_COUNT`].
    pub fn push_offset(&mut self, offset: ClockOffset) {
        if self.0.len() == RECENT_OFFSET_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(offset);
    }

    /// Returns the offset of the least delayed report. A delay only lowers an offset, so that is the greatest.
    pub fn get_least_delayed(&self) -> Option<ClockOffset> {
        self.0.iter().copied().max()
    }
}

/// Returns the lower median of `samples`, or `None` unless they come from a majority of `voter_count`.
pub(crate) fn choose_lower_median(samples: &mut [ClockOffset], voter_count: usize) -> Option<ClockOffset> {
    samples.sort_unstable();
    (samples.len() > voter_count / 2).then(|| samples[(samples.len() - 1) / 2])
}
