//! Decides whether a node is caught up, from how long committed entries wait to be applied.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::LogIndex;

/// A node that has not applied an entry this long after it learned of its commit is catching up.
const MAX_LAG: Duration = Duration::from_millis(400);
/// It has caught up once it applies an entry within this time. The margin prevents flapping.
const RECOVERED_LAG: Duration = Duration::from_millis(200);
/// Samples are at least this far apart, and there are at most `MAX_SAMPLES` of them.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_SAMPLES: usize = 64;

#[derive(Default)]
pub(super) struct LagMonitor {
    /// When each commit index was learned, for those that are not applied yet. Oldest first.
    samples: VecDeque<(Duration, LogIndex)>,
    is_caught_up: bool,
}

impl LagMonitor {
    pub fn is_caught_up(&self) -> bool {
        self.is_caught_up
    }

    /// Notes that the leader has committed through `commit_index`.
    pub fn record_commit(&mut self, now: Duration, commit_index: LogIndex) {
        if self.samples.back().is_some_and(|(learned_at, _)| now < *learned_at + SAMPLE_INTERVAL) {
            return;
        }
        if self.samples.len() == MAX_SAMPLES {
            self.samples.pop_front();
        }
        self.samples.push_back((now, commit_index));
    }

    pub fn update(&mut self, now: Duration, applied_index: LogIndex) {
        while let Some((learned_at, _)) = self.samples.pop_front_if(|(_, index)| *index <= applied_index) {
            self.is_caught_up |= now.saturating_sub(learned_at) < RECOVERED_LAG;
        }
        if self.samples.front().is_some_and(|(learned_at, _)| now.saturating_sub(*learned_at) > MAX_LAG) {
            self.is_caught_up = false;
        }
    }

    /// Forgets everything, because the state was discarded.
    pub fn reset(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    #[test]
    fn a_node_is_caught_up_only_while_it_applies_promptly() {
        let mut monitor = LagMonitor::default();
        monitor.update(at_ms(0), LogIndex(0));
        assert!(!monitor.is_caught_up(), "no commit index is known yet");

        monitor.record_commit(at_ms(0), LogIndex(5));
        monitor.update(at_ms(1), LogIndex(5));
        assert!(monitor.is_caught_up());

        monitor.record_commit(at_ms(100), LogIndex(9));
        monitor.update(at_ms(600), LogIndex(8));
        assert!(!monitor.is_caught_up());
        monitor.update(at_ms(700), LogIndex(9));
        assert!(!monitor.is_caught_up(), "entry 9 was applied 600 ms late");

        monitor.record_commit(at_ms(720), LogIndex(10));
        monitor.update(at_ms(730), LogIndex(10));
        assert!(monitor.is_caught_up());
    }
}
