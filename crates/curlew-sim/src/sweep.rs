//! Runs a range of seeds on several threads.

use std::sync::Mutex;

use std::time::Duration;

use rand::SeedableRng;

use crate::config::Config;
use crate::random::Random;
use crate::{Coverage, Failure, THREAD_STACK_BYTES, run_seed};

/// The results of a range of seeds.
#[derive(Debug, Default)]
pub struct Sweep {
    /// The number of seeds that passed.
    pub passed_count: u64,
    /// The events of those seeds.
    pub event_count: u64,
    /// Their simulated time.
    pub duration: Duration,
    /// The sum of their trace hashes.
    pub trace_hash: u64,
    /// Their faults and recovery paths.
    pub coverage: Coverage,
    /// The seeds that failed, in ascending order.
    pub failures: Vec<Failure>,
}

/// Returns whether the settings of `seed` split a cluster of several members.
pub fn has_split(seed: u64) -> bool {
    let config = Config::draw(&mut Random::seed_from_u64(seed));
    config.has_split && config.member_count > 1
}

/// Runs `seeds` on `thread_count` threads, and starts no more once `max_failure_count` have failed.
pub fn run_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    thread_count: usize,
    max_failure_count: usize,
) -> Sweep {
    let (seeds, sweep) = (Mutex::new(seeds), Mutex::new(Sweep::default()));
    let take_seed = || seeds.lock().expect("no thread panics with the lock").next();
    let run_thread = || {
        while let Some(seed) = take_seed() {
            let result = run_seed(seed, false);
            let mut sweep = sweep.lock().expect("no thread panics with the lock");
            match result {
                Ok(report) => {
                    sweep.passed_count += 1;
                    sweep.event_count += report.event_count;
                    sweep.duration += report.duration;
                    sweep.trace_hash = sweep.trace_hash.wrapping_add(report.trace_hash);
                    sweep.coverage.merge(&report.coverage);
                }
                Err(failure) => sweep.failures.push(failure),
            }
            if sweep.failures.len() >= max_failure_count {
                return;
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            let builder = std::thread::Builder::new().stack_size(THREAD_STACK_BYTES);
            builder.spawn_scoped(scope, run_thread).expect("a thread can be started");
        }
    });
    let mut sweep = sweep.into_inner().expect("no thread panics with the lock");
    sweep.failures.sort_by_key(|failure| failure.seed);
    sweep
}
