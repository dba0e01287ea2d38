//! Decides how many connections a shard sheds because another gateway has far fewer.
//!
//! A client chooses its next gateway itself, and that one accepts it only if it is clearly emptier. So every
//! move evens out the counts, and none is ever undone. If the emptier gateway is out of the clients' reach,
//! because it serves other clients, all attempts fail, and the shard pauses for ever longer times.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use curlew_protocol::link::{LOAD_REPORT_INTERVAL_MS, LoadSummary};

pub(super) const REPORT_INTERVAL: Duration = Duration::from_millis(LOAD_REPORT_INTERVAL_MS);
/// A gateway advises one in this many connections per report interval, which fills an empty one in 100 intervals.
const SHED_DIVISOR: u64 = 100;
/// One attempt in about `gateway_count` reaches the one empty gateway. This many times as many fail by chance
/// once in 9 million.
const FAILURES_PER_GATEWAY: u64 = 16;
/// The first pause is short, because a load balancer needs some time to notice a new gateway.
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const MAX_PAUSE: Duration = Duration::from_secs(3_600);

/// What the shards of one gateway share to compare it with others.
#[derive(Debug, Default)]
pub struct ConnectionCounter {
    pub(super) gateway_id: OnceLock<u64>,
    count: AtomicU64,
}

impl ConnectionCounter {
    pub(super) fn get_count(&self) -> u64 {
        self.count.load(Ordering::Relaxed)
    }

    pub(super) fn increment(&self) {
        self.count.fetch_add(1, Ordering::Relaxed);
    }

    pub(super) fn decrement(&self) {
        self.count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Returns the most connections that a gateway may have to take one from a gateway with `connection_count`.
/// It is above the count that causes shedding, so the emptiest gateway accepts.
pub(super) fn compute_target_limit(connection_count: u64, min_surplus: u64) -> u64 {
    connection_count.saturating_sub((connection_count / 10).max(min_surplus / 2))
}

#[derive(Default)]
pub(super) struct Balancer {
    membership_hash: u64,
    /// The attempts that failed since the last move or pause.
    failure_count: u64,
    pause: Duration,
    paused_until: Duration,
}

impl Balancer {
    /// Returns how many connections of the whole gateway to advise until the next summary.
    pub fn handle_summary(
        &mut self,
        now: Duration,
        summary: LoadSummary,
        connection_count: u64,
        min_surplus: u64,
    ) -> u64 {
        if summary.membership_hash != self.membership_hash {
            *self = Self { membership_hash: summary.membership_hash, ..Self::default() };
        }
        if self.failure_count >= FAILURES_PER_GATEWAY * summary.gateway_count.max(1) {
            self.pause = (self.pause * 2).clamp(FIRST_PAUSE, MAX_PAUSE);
            (self.failure_count, self.paused_until) = (0, now + self.pause);
        }
        let surplus = connection_count.saturating_sub(summary.min_connection_count.unwrap_or(u64::MAX));
        let is_shedding = surplus > (connection_count / 8).max(min_surplus) && now >= self.paused_until;
        if is_shedding { connection_count.div_ceil(SHED_DIVISOR) } else { 0 }
    }

    pub fn record_failure(&mut self) {
        self.failure_count += 1;
    }

    pub fn record_move(&mut self) {
        (self.failure_count, self.pause) = (0, Duration::ZERO);
    }
}
