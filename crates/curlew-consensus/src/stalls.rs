//! Remembers the longest recent stalls, and logs them with the cause of each election.

use std::time::Duration;

/// A stall is remembered for one to two of these periods.
const PERIOD_S: u64 = 2;

pub(crate) enum Stall {
    /// The time between two calls into consensus. Without a stall it is at most one heartbeat.
    LoopGap,
    WriteLatency,
    /// On a follower, the time between two messages of the leader. On a leader, a heartbeat's round trip.
    LinkDelay,
}

/// The longest duration of each kind of [`Stall`], in this period and the one before.
#[derive(Default)]
pub(crate) struct Stalls {
    period_number: u64,
    current: [Duration; 3],
    previous: [Duration; 3],
}

impl Stalls {
    pub fn record_stall(&mut self, now: Duration, kind: Stall, duration: Duration) {
        let period_number = now.as_secs() / PERIOD_S;
        if period_number != self.period_number {
            let previous =
                if period_number == self.period_number + 1 { self.current } else { Default::default() };
            *self = Self { period_number, current: Default::default(), previous };
        }
        let longest = &mut self.current[kind as usize];
        *longest = duration.max(*longest);
    }

    /// Logs `event`, its `cause`, and the stalls that may explain it.
    pub fn log_election_event(&self, term: u64, event: &str, cause: &str) {
        let [max_loop_gap_ms, max_write_latency_ms, max_link_delay_ms] =
            std::array::from_fn(|kind| self.current[kind].max(self.previous[kind]).as_millis() as u64);
        tracing::info!(cause, term, max_loop_gap_ms, max_write_latency_ms, max_link_delay_ms, "{event}");
    }
}
