//! Paces a busy worker, and measures how busy it is.
//!
//! A worker that waits for its sockets is woken for nearly every call and frame, which costs it and the sender
//! more than the call does. A busy one therefore sleeps from tick to tick, and handles all that is due at each.

use std::ops::Range;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::Clock;

/// With the 50 µs by which Linux may extend a sleep, ticks are at most 250 µs apart.
const TICK_US: u64 = 200;
/// Below this rate of one worker, ticks would add latency and save few wake-ups.
pub const MIN_TICKED_CALLS_PER_S: f64 = 6_000.0;

#[derive(Default)]
pub struct Ticker {
    next_tick_us: u64,
}

impl Ticker {
    /// Blocks the thread until the next tick, and returns the time then.
    pub fn wait_for_tick(&mut self, clock: Clock) -> u64 {
        std::thread::sleep(Duration::from_micros(self.next_tick_us.saturating_sub(clock.read_us())));
        let now_us = clock.read_us();
        self.next_tick_us = now_us + TICK_US;
        now_us
    }
}

/// The calling thread's CPU time between the first and the last sample.
#[derive(Default)]
pub struct CpuMeter {
    /// Each is a time and the CPU time until then, in microseconds.
    samples: Option<Range<[u64; 2]>>,
}

impl CpuMeter {
    pub fn record_sample(&mut self, now_us: u64) {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        let sample = [now_us, time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000];
        self.samples.get_or_insert(sample..sample).end = sample;
    }

    pub fn compute_core_count(&self) -> Option<f64> {
        let Range { start, end } =
            self.samples.as_ref().filter(|samples| samples.end[0] > samples.start[0])?;
        Some((end[1] - start[1]) as f64 / (end[0] - start[0]) as f64)
    }
}
