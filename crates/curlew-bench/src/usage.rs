//! Samples of the CPU time and memory of processes, and of the kernel's TCP memory. Only Linux has them.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The totals of some processes at one time.
struct Sample {
    time_us: u64,
    cpu_time_s: f64,
    rss_bytes: u64,
}

/// Samples of the CPU time and memory of some processes.
#[derive(Default)]
pub(crate) struct ProcessUsage {
    pub process_ids: Vec<u32>,
    /// The most that one of them held, or `None` if none could be sampled.
    pub max_rss_bytes: Option<u64>,
    /// Each process's CPU time when it was last sampled.
    cpu_times_s: HashMap<u32, f64>,
    samples: Vec<Sample>,
}

impl ProcessUsage {
    pub fn new(process_ids: Vec<u32>) -> Self {
        Self { process_ids, ..Self::default() }
    }

    pub fn record_sample(&mut self, time_us: u64) {
        let mut total_rss_bytes = 0;
        for &process_id in &self.process_ids {
            let Some((cpu_time_s, rss_bytes)) = read_process_usage(process_id) else { continue };
            self.cpu_times_s.insert(process_id, cpu_time_s);
            self.max_rss_bytes = self.max_rss_bytes.max(Some(rss_bytes));
            total_rss_bytes += rss_bytes;
        }
        self.samples.push(Sample {
            time_us,
            cpu_time_s: self.cpu_times_s.values().sum(),
            rss_bytes: total_rss_bytes,
        });
    }

    /// Returns the cores that the processes used during `interval_us`, to two decimals.
    pub fn compute_core_count(&self, interval_us: &Range<u64>) -> Option<f64> {
        let mut samples = self.samples.iter().filter(|sample| interval_us.contains(&sample.time_us));
        let (first, last) = (samples.next()?, samples.next_back()?);
        let core_count = (last.cpu_time_s - first.cpu_time_s) * 1e6 / (last.time_us - first.time_us) as f64;
        self.max_rss_bytes.map(|_| (core_count * 100.0).round() / 100.0)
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
        Some(
            sum_rss_bytes(&self.process_ids)?.saturating_sub(self.start_rss_bytes?)
                / u64::from(connection_count),
        )
    }
}

fn sum_rss_bytes(process_ids: &[u32]) -> Option<u64> {
    let sizes = process_ids.iter().map(|process_id| Some(read_process_usage(*process_id)?.1));
    sizes.sum::<Option<u64>>().filter(|rss_bytes| *rss_bytes > 0)
}

/// Returns a process's CPU time in seconds and its resident bytes, where `/proc` has them.
fn read_process_usage(process_id: u32) -> Option<(f64, u64)> {
    let text = std::fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    let fields: Vec<&str> = text.rsplit_once(')')?.1.split_whitespace().collect();
    // proc_pid_stat(5) numbers the fields from 1, and the command name, which ends at `)`, is the second.
    let parse_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let cpu_time_s =
        (parse_field(14)? + parse_field(15)?) as f64 / rustix::param::clock_ticks_per_second() as f64;
    Some((cpu_time_s, parse_field(24)? * rustix::param::page_size() as u64))
}
