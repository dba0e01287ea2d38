//! Estimates cluster time as the median of the reachable voters' wall clocks.

use std::collections::VecDeque;
use std::time::Duration;

/// How many of a member's reports [`RecentOffsets`] keeps: one second's.
const RECENT_OFFSET_COUNT: usize = 10;

/// A correct clock is at most this far behind the time of a committed record.
const MAX_CLOCK_SKEW_MS: u64 = 1_000;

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

/// Returns whether a clock that shows `wall_ms` is wrong, given a record that has committed at `committed_time_ms`.
pub(crate) fn is_clock_slow(wall_ms: u64, committed_time_ms: u64) -> bool {
    wall_ms.saturating_add(MAX_CLOCK_SKEW_MS) < committed_time_ms
}

/// Returns the median of `samples`, or `None` unless they come from a majority of `voter_count`.
///
/// An even count has two middle samples. One may be the wrong clock while the other is a report that
/// was delayed, so `previous` counts as one more sample. It must not be ahead of the true time: time
/// that is behind can catch up, while time that was committed cannot be taken back.
pub(crate) fn choose_median(
    samples: &mut [ClockOffset],
    voter_count: usize,
    previous: ClockOffset,
) -> Option<ClockOffset> {
    if samples.len() <= voter_count / 2 {
        return None;
    }
    samples.sort_unstable();
    let (lower, upper) = (samples[(samples.len() - 1) / 2], samples[samples.len() / 2]);
    Some(previous.clamp(lower, upper))
}

/// Returns whether the median of the sorted `samples` is right even if one of their clocks is wrong.
pub(crate) fn is_median_confirmed(samples: &[ClockOffset]) -> bool {
    match samples {
        [lower, upper] => upper.0.abs_diff(lower.0) <= MAX_CLOCK_SKEW_MS,
        _ => samples.len() > 2,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(samples: &[i64], voter_count: usize, previous: i64, expected: Option<i64>) {
        let mut samples: Vec<_> = samples.iter().copied().map(ClockOffset).collect();
        let actual = choose_median(&mut samples, voter_count, ClockOffset(previous));
        assert_eq!(actual, expected.map(ClockOffset));
    }

    #[test]
    fn one_wrong_clock_is_outvoted() {
        check(&[9_000_000, 100, 101], 5, 0, Some(101));
        check(&[-9_000_000, 100, 101, 102], 5, 0, Some(100));
    }

    #[test]
    fn two_clocks_move_cluster_time_only_if_they_agree() {
        check(&[-9_000_000, 100], 3, 98, Some(98));
        check(&[-1800, 600], 3, 98, Some(98));
        check(&[9_000_000, 100], 3, 98, Some(100));
        check(&[9_000_000, 100], 3, 0, Some(100));
    }

    #[test]
    fn a_minority_gives_no_estimate() {
        check(&[100, 101], 5, 100, None);
        check(&[100], 1, 0, Some(100));
    }
}
