//! Samples of the CPU time and memory of processes, and of the kernel's TCP memory. Only Linux has them.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::time::Duration;

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const MINUTE_US: u64 = 60_000_000;

/// The totals of some processes at one time.
struct Sample {
    time_us: u64,
    cpu_time_s: f64,
    rss_bytes: u64,
    /// That of the largest process.
    max_rss_bytes: u64,
}

/// Samples of the CPU time and memory of some processes.
#[derive(Default)]
pub(crate) struct ProcessUsage {
    pub process_ids: BTreeSet<u32>,
    /// The most that one of them held, or `None` if none could be sampled.
    pub max_rss_bytes: Option<u64>,
    /// Each process's CPU time when it was last sampled.
    cpu_times_s: HashMap<u32, f64>,
    samples: Vec<Sample>,
}

impl ProcessUsage {
    pub fn new(process_ids: Vec<u32>) -> Self {
        Self { process_ids: process_ids.into_iter().collect(), ..Self::default() }
    }

    pub fn record_sample(&mut self, time_us: u64) {
        let (mut total_rss_bytes, mut max_rss_bytes) = (0, 0);
        for &process_id in &self.process_ids {
            let Some((cpu_time_s, rss_bytes)) = read_process_usage(process_id) else { continue };
            self.cpu_times_s.insert(process_id, cpu_time_s);
            self.max_rss_bytes = self.max_rss_bytes.max(Some(rss_bytes));
            total_rss_bytes += rss_bytes;
            max_rss_bytes = rss_bytes.max(max_rss_bytes);
        }
        self.samples.push(Sample {
            time_us,
            cpu_time_s: self.cpu_times_s.values().sum(),
            rss_bytes: total_rss_bytes,
            max_rss_bytes,
        });
    }

    /// Returns the cores that the processes used during `interval_us`, to two decimals.
    pub fn compute_core_count(&self, interval_us: &Range<u64>) -> Option<f64> {
        let mut samples = self.samples.iter().filter(|sample| interval_us.contains(&sample.time_us));
        let (first, last) = (samples.next()?, samples.next_back()?);
        let core_count = (last.cpu_time_s - first.cpu_time_s) * 1e6 / (last.time_us - first.time_us) as f64;
        self.max_rss_bytes.map(|_| round_cores(core_count))
    }

    /// Returns the most that one process held at a time that `is_included`.
    pub fn find_max_rss_bytes(&self, is_included: impl Fn(u64) -> bool) -> Option<u64> {
        let samples = self.samples.iter().filter(|sample| is_included(sample.time_us));
        samples.map(|sample| sample.max_rss_bytes).max().filter(|rss_bytes| *rss_bytes > 0)
    }

    /// Returns the time of each sample, and the resident bytes of all processes together.
    pub fn list_rss_samples(&self) -> Vec<(u64, u64)> {
        let samples = self.samples.iter().filter(|sample| sample.rss_bytes > 0);
        samples.map(|sample| (sample.time_us, sample.rss_bytes)).collect()
    }
}

/// The memory that some processes held before their clients connected.
pub(crate) struct MemoryGrowth {
    process_ids: Vec<u32>,
    start_rss_bytes: Option<u64>,
}

impl MemoryGrowth {
    pub fn start(process_ids: Vec<u32>) -> Self {
        Self { start_rss_bytes: sum_rss_bytes(&process_ids), process_ids }
    }

    /// Divides the growth since the start among `connection_count` connections.
    pub fn measure_bytes_per_connection(&self, connection_count: u32) -> Option<u64> {
        sum_rss_bytes(&self.process_ids)?
            .saturating_sub(self.start_rss_bytes?)
            .checked_div(connection_count.into())
    }
}

/// Returns the resident bytes of all of `process_ids`, or `None` without a process.
pub(crate) fn sum_rss_bytes(process_ids: &[u32]) -> Option<u64> {
    let sizes = process_ids.iter().map(|process_id| Some(read_process_usage(*process_id)?.1));
    sizes.sum::<Option<u64>>().filter(|rss_bytes| *rss_bytes > 0)
}

/// Rounds `core_count` to two decimals.
pub(crate) fn round_cores(core_count: f64) -> f64 {
    (core_count * 100.0).round() / 100.0
}

/// Fields of a process's or thread's `stat` file in `/proc`.
pub(crate) struct ProcessStat {
    pub name: String,
    pub parent_id: u32,
    pub cpu_time_s: f64,
    rss_bytes: u64,
}

impl ProcessStat {
    pub fn read(path: &str) -> Option<Self> {
        let text = std::fs::read_to_string(path).ok()?;
        let (name, fields) = text.split_once('(')?.1.rsplit_once(')')?;
        let fields: Vec<&str> = fields.split_whitespace().collect();
        // proc_pid_stat(5) numbers the fields from 1, and the name is the second.
        let parse_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        let tick_count = parse_field(14)? + parse_field(15)?;
        Some(Self {
            name: name.to_owned(),
            parent_id: parse_field(4)? as u32,
            cpu_time_s: tick_count as f64 / rustix::param::clock_ticks_per_second() as f64,
            rss_bytes: parse_field(24)? * rustix::param::page_size() as u64,
        })
    }
}

/// Returns a process's CPU time in seconds and its resident bytes, where `/proc` has them.
fn read_process_usage(process_id: u32) -> Option<(f64, u64)> {
    ProcessStat::read(&format!("/proc/{process_id}/stat")).map(|stat| (stat.cpu_time_s, stat.rss_bytes))
}

/// Returns the memory of all TCP sockets of the machine, the clients' and other programs' included.
pub(crate) fn read_tcp_memory_bytes() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/net/sockstat").ok()?;
    let page_count = text.lines().find(|line| line.starts_with("TCP:"))?.rsplit_once(" mem ")?.1;
    Some(page_count.trim().parse::<u64>().ok()? * rustix::param::page_size() as u64)
}

/// Returns the mean of the `(time_us, bytes)` samples in the first and in the last minute of `interval_us`,
/// or in its halves if it is shorter, and their least-squares slope in bytes a minute.
pub(crate) fn compute_trend(samples: &[(u64, u64)], interval_us: &Range<u64>) -> Option<[i64; 3]> {
    let select_points = |range_us: Range<u64>| -> Vec<(f64, f64)> {
        let selected = samples.iter().filter(|(time_us, _)| range_us.contains(time_us));
        selected
            .map(|(time_us, bytes)| ((time_us - range_us.start) as f64 / MINUTE_US as f64, *bytes as f64))
            .collect()
    };
    let compute_mean = |points: &[(f64, f64)], get_value: &dyn Fn(&(f64, f64)) -> f64| {
        points.iter().map(get_value).sum::<f64>() / points.len() as f64
    };
    let Range { start, end } = *interval_us;
    let window_us = MINUTE_US.min((end - start) / 2);
    let [first, last] = [start..start + window_us, end - window_us..end]
        .map(|range_us| compute_mean(&select_points(range_us), &|(_, bytes)| *bytes));
    let points = select_points(start..end);
    let mean_minutes = compute_mean(&points, &|(minutes, _)| *minutes);
    let slope = compute_mean(&points, &|(minutes, bytes)| (minutes - mean_minutes) * bytes)
        / compute_mean(&points, &|(minutes, _)| (minutes - mean_minutes).powi(2));
    let trend = [first, last, slope];
    trend.iter().all(|value| value.is_finite()).then(|| trend.map(|value| value.round() as i64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trend_has_the_first_and_last_minute_and_the_slope() {
        let samples: Vec<_> = (0..700).map(|second| (second * 1_000_000, 5_000 + second * 2)).collect();
        assert_eq!(compute_trend(&samples, &(MINUTE_US..11 * MINUTE_US)), Some([5_179, 6_259, 120]));
        assert_eq!(compute_trend(&[], &(0..MINUTE_US)), None);
    }
}
