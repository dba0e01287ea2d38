//! Expresses the packet loss of a connection as a delay. See `journal/packet-loss.md`.
//!
//! TCP repairs most losses within a round trip, so probes rarely show them. The few that take several retransmission
//! timeouts in a row make every delivery behind them late.

use std::collections::VecDeque;
use std::time::Duration;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
const WINDOW_DURATION: Duration = Duration::from_secs(2);
/// The losses of a window that do not count. On a quiet connection, they would be a large share by chance.
const IGNORED_LOSS_COUNT: u32 = 2;
/// A path that loses one segment in this many counts as slower by one retransmission timeout.
const SEGMENTS_PER_TIMEOUT: f64 = 20.0;
const MAX_LOSS_DELAY: Duration = Duration::from_millis(200);

/// The kernel's totals for one connection, which wrap around.
#[derive(Clone, Copy, Debug, Default)]
pub struct SegmentCounts {
    /// The segments with data, including retransmissions.
    pub sent_count: u32,
    /// The retransmissions that the receiver did not report as duplicates.
    pub lost_count: u32,
}

/// The recent [`SegmentCounts`] of one connection.
#[derive(Default)]
pub struct LossMeter {
    /// Oldest first.
    samples: VecDeque<(Duration, SegmentCounts)>,
}

impl LossMeter {
    /// Returns whether it is time for [`Self::record_counts`].
    pub fn is_sample_due(&self, now: Duration) -> bool {
        self.samples.back().is_none_or(|(sampled_at, _)| now >= *sampled_at + SAMPLE_INTERVAL)
    }

    /// Adds a sample, and returns the *loss delay*: the delay that the connection's recent loss counts as.
    pub fn record_counts(
        &mut self,
        now: Duration,
        counts: SegmentCounts,
        retransmission_timeout: Duration,
    ) -> Duration {
        self.samples.retain(|(sampled_at, _)| now <= *sampled_at + WINDOW_DURATION);
        self.samples.push_back((now, counts));
        let (_, oldest) = self.samples[0];
        // The total falls when a duplicate is reported after the sample that counted its retransmission.
        let lost_count =
            counts.lost_count.wrapping_sub(oldest.lost_count).cast_signed().max(0).cast_unsigned();
        let sent_count = counts.sent_count.wrapping_sub(oldest.sent_count).max(lost_count).max(1);
        let lost_share = f64::from(lost_count.saturating_sub(IGNORED_LOSS_COUNT)) / f64::from(sent_count);
        retransmission_timeout.mul_f64(lost_share * SEGMENTS_PER_TIMEOUT).min(MAX_LOSS_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds the sent and lost counts of each interval to totals near `u32::MAX`, and returns the last delay in ms.
    fn measure_delay_ms(intervals: &[(u32, i32)], timeout_ms: u64) -> u128 {
        let (mut meter, mut delay) = (LossMeter::default(), Duration::ZERO);
        let mut counts = SegmentCounts { sent_count: u32::MAX - 5, lost_count: u32::MAX - 5 };
        for (index, &(sent_count, lost_count)) in (0..).zip([(0, 0)].iter().chain(intervals)) {
            counts.sent_count = counts.sent_count.wrapping_add(sent_count);
            counts.lost_count = counts.lost_count.wrapping_add_signed(lost_count);
            assert!(meter.is_sample_due(SAMPLE_INTERVAL * index));
            delay = meter.record_counts(SAMPLE_INTERVAL * index, counts, Duration::from_millis(timeout_ms));
        }
        delay.as_millis()
    }

    #[test]
    fn the_delay_grows_with_the_lost_share_and_the_timeout_up_to_a_limit() {
        let delays_ms = [(10, 28), (50, 28), (10, 204), (500, 204)]
            .map(|(lost_count, timeout_ms)| measure_delay_ms(&[(1_000, lost_count); 10], timeout_ms));
        assert_eq!(delays_ms, [5, 27, 39, 200]);
    }

    #[test]
    fn few_losses_reported_duplicates_and_old_losses_count_as_no_delay() {
        assert_eq!(measure_delay_ms(&[(10, 2)], 204), 0);
        assert_eq!(measure_delay_ms(&[(10, -3)], 204), 0);
        assert_eq!(measure_delay_ms(&[&[(100, 50)][..], &[(100, 0); 10]].concat(), 204), 0);
    }
}
