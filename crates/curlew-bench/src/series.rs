//! The latency of the writes and the late share over time, for plots.

use std::ops::Range;

use serde::Serialize;

use crate::measure::{DeliveryMetrics, LateCount, Measurer, SLOT_US};
use crate::summary::{compute_rate, convert_to_ms};

const SECOND_US: u64 = 1_000_000;
/// How long before and after a crash the buckets are as short as a slot.
const FINE_SPANS_US: [u64; 2] = [SECOND_US, 3 * SECOND_US];

/// Columns with one entry for each bucket of scheduled times. `docs/internals/benchmark.md` defines them.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Series {
    time_s: Vec<f64>,
    writes_per_s: Vec<f64>,
    write_p50_ms: Vec<Option<f64>>,
    write_p99_ms: Vec<Option<f64>>,
    write_max_ms: Vec<Option<f64>>,
    late_share: Vec<Option<f64>>,
}

/// Divides `interval_us` into seconds, and those near a crash into slots.
fn list_buckets(interval_us: &Range<u64>, crashes_us: &[u64]) -> Vec<Range<u64>> {
    let split_second = |start_us: u64| {
        let end_us = interval_us.end.min(start_us + SECOND_US);
        let is_near =
            |crash_us: &u64| end_us + FINE_SPANS_US[0] > *crash_us && start_us < crash_us + FINE_SPANS_US[1];
        let length_us = if crashes_us.iter().any(is_near) { SLOT_US } else { SECOND_US };
        (start_us..end_us)
            .step_by(length_us as usize)
            .map(move |start_us| start_us..end_us.min(start_us + length_us))
    };
    interval_us.clone().step_by(SECOND_US as usize).flat_map(split_second).collect()
}

impl Series {
    /// `deliveries` must be those of `interval_us`.
    pub(crate) fn new(
        measurer: &Measurer<'_>,
        deliveries: &DeliveryMetrics,
        interval_us: &Range<u64>,
        crashes_us: &[u64],
    ) -> Self {
        let buckets = list_buckets(interval_us, crashes_us);
        let mut samples = vec![(0, Vec::new()); buckets.len()];
        for write in measurer.list_writes(interval_us) {
            let index = buckets.partition_point(|bucket| bucket.end <= write.scheduled_us);
            let (answered_count, latencies_us) = &mut samples[index];
            *answered_count += u64::from(write.outcome.get_seq().is_some());
            latencies_us.extend(measurer.get_latency_us(write));
        }
        let mut series = Self::default();
        for (bucket, (answered_count, mut latencies_us)) in buckets.iter().zip(samples) {
            latencies_us.sort_unstable();
            let get_percentile_ms = |percent: usize| {
                let rank = (latencies_us.len() * percent).div_ceil(100);
                Some(convert_to_ms(latencies_us[rank.checked_sub(1)?]))
            };
            let [start_us, end_us] = [bucket.start, bucket.end].map(|time_us| time_us - interval_us.start);
            let mut late_count = LateCount::default();
            let slots =
                (start_us / SLOT_US..end_us.div_ceil(SLOT_US)).filter_map(|slot| deliveries.slots.get(&slot));
            slots.for_each(|count| late_count.merge(*count));
            series.time_s.push(start_us as f64 / 1e6);
            series.writes_per_s.push(compute_rate(answered_count, bucket));
            series.write_p50_ms.push(get_percentile_ms(50));
            series.write_p99_ms.push(get_percentile_ms(99));
            series.write_max_ms.push(get_percentile_ms(100));
            series.late_share.push(late_count.compute_share().map(|share| (share * 1e6).round() / 1e6));
        }
        series
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_cover_the_interval_and_are_short_only_near_a_crash() {
        let buckets = list_buckets(&(7..10_500_007), &[4_500_007]);
        assert!(buckets.windows(2).all(|pair| pair[0].end == pair[1].start));
        assert_eq!((buckets[0].start, buckets.last().unwrap().end), (7, 10_500_007));
        let short: Vec<_> = buckets.iter().filter(|bucket| bucket.end - bucket.start == SLOT_US).collect();
        assert_eq!((short[0].start, short.len()), (3_000_007, 100));
    }
}
