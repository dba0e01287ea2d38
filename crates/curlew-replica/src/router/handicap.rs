//! Makes a follower that cannot keep up with its queries count as having more streams than it has.
//!
//! Such a node, whose machine is slow or shared, also applies late, which delays the events of all its streams. If all
//! followers are that busy, their handicaps end up equal and no stream moves. See `journal/stream-balancing.md`.

use std::time::Duration;

use crate::query_queue::QueryWaits;

/// It is longer than the balancer takes to settle, so that moves start between two increases.
const PERIOD: Duration = Duration::from_secs(1);
/// A node is behind if a period's queries waited this long on average.
const MAX_MEAN_WAIT: Duration = Duration::from_millis(2);
/// Fewer queries in a period wait because some are slow, which they would be on any node.
const MIN_QUERY_COUNT: u32 = 5_000;
/// The periods in which a handicap reaches its limit.
const INCREASE_STEP_COUNT: u32 = 3;
/// The same for its return to 0.
const DECREASE_STEP_COUNT: u32 = 8;
const DECREASE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Handicap {
    stream_count: u32,
    next_period_at: Duration,
    next_decrease_at: Duration,
}

impl Handicap {
    pub fn get_stream_count(&self) -> u32 {
        self.stream_count
    }

    /// `mean_stream_count` is that of all followers, and limits the handicap. `take_waits` returns the queries since
    /// its last call.
    pub fn update(&mut self, now: Duration, mean_stream_count: u32, take_waits: impl FnOnce() -> QueryWaits) {
        if now < self.next_period_at {
            return;
        }
        self.next_period_at = now + PERIOD;
        let QueryWaits { query_count, total_wait } = take_waits();
        if query_count >= MIN_QUERY_COUNT && total_wait > MAX_MEAN_WAIT * query_count {
            self.stream_count += mean_stream_count.div_ceil(INCREASE_STEP_COUNT);
            self.next_decrease_at = now + DECREASE_INTERVAL;
        } else if now >= self.next_decrease_at {
            self.stream_count =
                self.stream_count.saturating_sub(mean_stream_count.div_ceil(DECREASE_STEP_COUNT));
            self.next_decrease_at = now + DECREASE_INTERVAL;
        }
        self.stream_count = self.stream_count.min(mean_stream_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_waiting_queries_cause_a_handicap_which_is_bounded_and_ends() {
        let (mut handicap, mut now) = (Handicap::default(), Duration::ZERO);
        let mut run_periods = |period_count, query_count, mean_wait_us| {
            for _ in 0..period_count {
                now += PERIOD;
                let total_wait = Duration::from_micros(mean_wait_us) * query_count;
                handicap.update(now, 8, || QueryWaits { query_count, total_wait });
            }
            handicap.get_stream_count()
        };
        assert_eq!(run_periods(10, 50_000, 500), 0);
        assert_eq!(run_periods(10, 100, 900_000), 0);
        assert_eq!(run_periods(1, 50_000, 5_000), 3);
        assert_eq!(run_periods(100, 50_000, 5_000), 8);
        assert_eq!(run_periods(60, 20_000, 100), 6);
        assert_eq!(run_periods(180, 20_000, 100), 0);
    }
}
