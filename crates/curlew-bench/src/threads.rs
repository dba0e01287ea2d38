//! The CPU time of single threads, by class of process and by thread name. Only Linux has it.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::Clock;
use crate::usage::{ProcessStat, round_cores};

/// A sample reads a file for each of about a thousand threads, so it is rarer than that of the processes.
pub(crate) const THREAD_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The parent of all kernel threads.
const KTHREADD_PROCESS_ID: u32 = 2;
/// The summary omits the thread names that used less.
const MIN_LISTED_CORES: f64 = 0.01;

/// What a process does. A node's class changes with its role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "docs/internals/benchmark.md is the one definition of the fields")]
pub enum ProcessClass {
    Leader,
    Follower,
    Gateway,
    Kernel,
    Generator,
}

/// The CPU use of the threads that have one name in one class of process.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ThreadCores {
    /// The class.
    pub class: ProcessClass,
    /// The name, without its number.
    pub name: String,
    /// The cores of all these threads together.
    pub cores: f64,
    /// The mean over the samples of the busiest one's cores. Near 1, it is a bottleneck.
    pub max_thread_cores: f64,
}

/// One thread's CPU time since it started.
pub(crate) struct ThreadReading {
    class: ProcessClass,
    thread_id: u32,
    name: String,
    cpu_time_s: f64,
}

/// The CPU seconds of each name's threads since the last sample: their sum and their maximum.
type CpuTimes = BTreeMap<(ProcessClass, String), [f64; 2]>;

#[derive(Default)]
pub(crate) struct ThreadUsage {
    last_cpu_times_s: HashMap<u32, f64>,
    last_sample_us: Option<u64>,
    samples: Vec<(Range<u64>, CpuTimes)>,
}

/// Returns the ids of the processes or threads in a `directory` of `/proc`.
pub(crate) fn list_numeric_entries(directory: &str) -> Vec<u32> {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()
}

/// Reads the threads of `processes`, and all kernel threads. The kernel does not say for whom one works.
pub(crate) fn read_threads(processes: &[(ProcessClass, u32)]) -> Vec<ThreadReading> {
    let user_threads = processes.iter().flat_map(|&(class, process_id)| {
        list_numeric_entries(&format!("/proc/{process_id}/task"))
            .into_iter()
            .map(move |id| (class, process_id, id))
    });
    let kernel_threads = list_numeric_entries("/proc").into_iter().map(|id| (ProcessClass::Kernel, id, id));
    let read_thread =
        |(class, process_id, thread_id)| {
            let stat = ProcessStat::read(&format!("/proc/{process_id}/task/{thread_id}/stat"))?;
            let name = remove_thread_number(&stat.name).to_owned();
            (class != ProcessClass::Kernel || stat.parent_id == KTHREADD_PROCESS_ID)
                .then_some(ThreadReading { class, thread_id, name, cpu_time_s: stat.cpu_time_s })
        };
    user_threads.chain(kernel_threads).filter_map(read_thread).collect()
}

/// Measures the kernel's threads over one period, for a load that has no [`ThreadUsage`] of its own.
pub(crate) struct KernelMeter {
    clock: Clock,
    usage: ThreadUsage,
}

impl KernelMeter {
    pub fn start(clock: Clock) -> Self {
        let mut usage = ThreadUsage::default();
        usage.record_sample(clock.read_us(), read_threads(&[]));
        Self { clock, usage }
    }

    /// Returns `process_cores` plus the cores that the kernel's threads have used since the start.
    pub fn add_kernel_cores(mut self, process_cores: Option<f64>) -> Option<f64> {
        self.usage.record_sample(self.clock.read_us(), read_threads(&[]));
        self.usage.add_kernel_cores(process_cores, &(0..u64::MAX))
    }
}

/// Returns `query` for `query-3`, and `kworker` for `kworker/u64:2-flush`.
fn remove_thread_number(name: &str) -> &str {
    let prefix = name.split('/').next().unwrap_or(name);
    prefix.trim_end_matches(|character: char| character.is_ascii_digit() || character == '-')
}

impl ThreadUsage {
    pub fn record_sample(&mut self, time_us: u64, readings: Vec<ThreadReading>) {
        let mut cpu_times_s = CpuTimes::new();
        for ThreadReading { class, thread_id, name, cpu_time_s } in readings {
            let last_s = self.last_cpu_times_s.insert(thread_id, cpu_time_s).unwrap_or(cpu_time_s);
            let [sum_s, max_s] = cpu_times_s.entry((class, name)).or_default();
            *sum_s += (cpu_time_s - last_s).max(0.0);
            *max_s = max_s.max(cpu_time_s - last_s);
        }
        if let Some(start_us) = self.last_sample_us.replace(time_us) {
            self.samples.push((start_us..time_us, cpu_times_s));
        }
    }

    /// Returns the unrounded use of each name in the samples whose midpoints are in `interval_us`.
    fn list_all_threads(&self, interval_us: &Range<u64>) -> Vec<ThreadCores> {
        let (mut totals_s, mut duration_s) = (CpuTimes::new(), 0.0);
        for (times_us, cpu_times_s) in &self.samples {
            if interval_us.contains(&times_us.start.midpoint(times_us.end)) {
                duration_s += (times_us.end - times_us.start) as f64 / 1e6;
                for (key, [sum_s, max_s]) in cpu_times_s {
                    let total_s = totals_s.entry(key.clone()).or_default();
                    *total_s = [total_s[0] + sum_s, total_s[1] + max_s];
                }
            }
        }
        let convert_total = |((class, name), [sum_s, max_s]): (_, [f64; 2])| ThreadCores {
            class,
            name,
            cores: sum_s / duration_s,
            max_thread_cores: max_s / duration_s,
        };
        totals_s.into_iter().map(convert_total).collect()
    }

    /// Returns the names that used a noticeable share of a core in `interval_us`, by class and then by use.
    pub fn list_busy_threads(&self, interval_us: &Range<u64>) -> Vec<ThreadCores> {
        let mut threads = self.list_all_threads(interval_us);
        threads.retain(|thread| thread.cores >= MIN_LISTED_CORES);
        threads.sort_by(|left, right| left.class.cmp(&right.class).then(right.cores.total_cmp(&left.cores)));
        for thread in &mut threads {
            [thread.cores, thread.max_thread_cores] =
                [thread.cores, thread.max_thread_cores].map(round_cores);
        }
        threads
    }

    /// Returns `process_cores` plus the cores that the kernel's threads used in `interval_us`.
    pub fn add_kernel_cores(&self, process_cores: Option<f64>, interval_us: &Range<u64>) -> Option<f64> {
        let kernel_cores = self.sum_class_cores(interval_us).remove(&ProcessClass::Kernel);
        Some(round_cores(process_cores? + kernel_cores.unwrap_or(0.0)))
    }

    /// Returns the cores that the local nodes used together in `interval_us`.
    pub fn sum_node_cores(&self, interval_us: &Range<u64>) -> Option<f64> {
        let cores = self.sum_class_cores(interval_us);
        let follower_cores = cores.get(&ProcessClass::Follower).unwrap_or(&0.0);
        Some(round_cores(cores.get(&ProcessClass::Leader)? + follower_cores))
    }

    /// Returns the cores that each class used in `interval_us`.
    pub fn sum_class_cores(&self, interval_us: &Range<u64>) -> BTreeMap<ProcessClass, f64> {
        let mut cores = BTreeMap::new();
        for thread in self.list_all_threads(interval_us) {
            *cores.entry(thread.class).or_default() += thread.cores;
        }
        cores.into_iter().map(|(class, cores)| (class, round_cores(cores))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_are_summed_by_name_and_follow_their_nodes_role() {
        use ProcessClass::{Follower, Leader};
        let mut usage = ThreadUsage::default();
        for (second, class) in [(0, Follower), (1, Follower), (2, Leader), (3, Leader), (4, Leader)] {
            let readings = [(1, "query-1", 0.2), (2, "query-2", 0.8)].map(|(thread_id, name, cores)| {
                let name = remove_thread_number(name).to_owned();
                ThreadReading { class, thread_id, name, cpu_time_s: 50.0 + cores * second as f64 }
            });
            usage.record_sample(second * 1_000_000, readings.into());
        }
        assert_eq!(usage.sum_class_cores(&(0..4_000_000)), [(Leader, 0.75), (Follower, 0.25)].into());
        let expected = ThreadCores { class: Leader, name: "query".into(), cores: 1.0, max_thread_cores: 0.8 };
        assert_eq!(usage.list_busy_threads(&(1_000_000..4_000_000)), [expected]);
    }
}
