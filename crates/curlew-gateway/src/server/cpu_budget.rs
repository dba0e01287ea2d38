//! Tells when a shard's thread is busy enough for other threads to make its writes.
//!
//! A hand-off costs two wake-ups and moves the sockets to another core's cache, so a shard with time to spare does
//! better alone. The measure is CPU time: a shard that waits for a core gains nothing from more threads.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Reading a thread's CPU time is a system call.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(2);
/// How much unused budget accumulates, and how much debt. A shorter burst of work stays on the shard.
const MAX_BALANCE_S: f64 = 0.02;

pub(super) struct CpuBudget {
    max_share: f64,
    /// The CPU time that the thread may still use.
    balance_s: f64,
    sampled_at: Duration,
    cpu_time: Duration,
}

impl CpuBudget {
    /// Allows the thread that calls [`Self::is_exhausted`] to use `max_share` of a core.
    pub fn new(max_share: f64) -> Self {
        Self { max_share, balance_s: 0.0, sampled_at: Duration::ZERO, cpu_time: Duration::ZERO }
    }

    pub fn is_exhausted(&mut self, now: Duration) -> bool {
        if now >= self.sampled_at + SAMPLE_INTERVAL {
            let cpu_time = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or(self.cpu_time);
            self.record_sample(now, cpu_time);
        }
        self.balance_s <= 0.0
    }

    fn record_sample(&mut self, now: Duration, cpu_time: Duration) {
        let earned_s = (now - self.sampled_at).as_secs_f64() * self.max_share;
        let spent_s = cpu_time.saturating_sub(self.cpu_time).as_secs_f64();
        self.balance_s = (self.balance_s + earned_s - spent_s).clamp(-MAX_BALANCE_S, MAX_BALANCE_S);
        (self.sampled_at, self.cpu_time) = (now, cpu_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_sustained_use_above_the_share_exhausts_the_budget() {
        let (mut budget, mut now_ms, mut cpu_ms) = (CpuBudget::new(0.7), 0, 0);
        let mut has_budget_after = |duration_ms, used_ms| {
            (now_ms, cpu_ms) = (now_ms + duration_ms, cpu_ms + used_ms);
            budget.record_sample(Duration::from_millis(now_ms), Duration::from_millis(cpu_ms));
            budget.balance_s > 0.0
        };
        assert!(has_budget_after(10_000, 6_000));
        assert!(has_budget_after(50, 50));
        assert!(!has_budget_after(50, 50));
        assert!(!has_budget_after(10_000, 10_000));
        assert!(has_budget_after(50, 0));
    }
}
