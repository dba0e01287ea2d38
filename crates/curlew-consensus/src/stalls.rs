//! Remembers the longest recent stalls, and logs them with the cause of each election.

use std::time::Duration;

use crate::consensus::Consensus;

/// A stall is remembered for one to two of these periods.
const PERIOD_S: u64 = 2;

/// The longest of the recent durations of one kind.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RecentMaximum {
    period_number: u64,
    current: Duration,
    previous: Duration,
}

impl RecentMaximum {
    pub fn record(&mut self, now: Duration, duration: Duration) {
        let period_number = now.as_secs() / PERIOD_S;
        if period_number != self.period_number {
            let previous =
                if period_number == self.period_number + 1 { self.current } else { Duration::ZERO };
            *self = Self { period_number, current: Duration::ZERO, previous };
        }
        self.current = self.current.max(duration);
    }

    pub fn get_milliseconds(mut self, now: Duration) -> u64 {
        self.record(now, Duration::ZERO);
        self.current.max(self.previous).as_millis() as u64
    }
}

#[derive(Default)]
pub(crate) struct Stalls {
    /// The time between two calls into consensus. Without a stall it is at most one heartbeat.
    pub loop_gap: RecentMaximum,
    pub write_latency: RecentMaximum,
    /// On a follower, the time between two messages of the leader. On a leader, a heartbeat's round trip.
    pub link_delay: RecentMaximum,
}

impl Consensus {
    /// Logs `event`, its `cause`, and the stalls that may explain it.
    pub(crate) fn log_election_event(&self, event: &str, cause: &str) {
        let mut write_latency = self.stalls.write_latency;
        write_latency.record(self.now, self.get_pending_write_age());
        tracing::info!(
            cause,
            term = self.raft.term,
            max_loop_gap_ms = self.stalls.loop_gap.get_milliseconds(self.now),
            max_write_latency_ms = write_latency.get_milliseconds(self.now),
            max_link_delay_ms = self.stalls.link_delay.get_milliseconds(self.now),
            "{event}"
        );
    }
}
