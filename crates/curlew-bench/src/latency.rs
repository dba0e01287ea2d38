//! A latency histogram that workers can send to each other.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// The latency that stands for a call or delivery that failed: the client's call timeout.
pub const FAILURE_LATENCY_US: u64 = 30_000_000;

/// Durations in microseconds, to three significant digits.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Vec<(u64, u64)>", from = "Vec<(u64, u64)>")]
pub(crate) struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are a valid precision"))
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        latencies.0.iter_recorded().map(|entry| (entry.value_iterated_to(), entry.count_at_value())).collect()
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        counts.into_iter().for_each(|(duration_us, count)| latencies.record_many(duration_us, count));
        latencies
    }
}

impl Latencies {
    pub fn record_duration(&mut self, duration_us: u64) {
        self.record_many(duration_us, 1);
    }

    /// Records failures as very slow samples, so that failing does not improve a percentile.
    pub fn record_failures(&mut self, count: u64) {
        self.record_many(FAILURE_LATENCY_US, count);
    }

    #[inline]
    pub fn record_many(&mut self, duration_us: u64, count: u64) {
        if count > 0 {
            self.0.record_n(duration_us.min(u64::MAX >> 2), count).expect("the histogram grows as needed");
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    pub fn count_samples(&self) -> u64 {
        self.0.len()
    }

    /// Returns the duration at `quantile` in milliseconds, or `None` without samples.
    pub fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1_000.0)
    }
}
