//! Decides which queries are also sent to a second node.
//!
//! A query is *hedged* when it has waited several times as long as usual, and no later query has been answered.
//! One that later queries have overtaken is slow by itself, and would be as slow on any node.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_protocol::link::RequestId;

/// A query waits for this many times the mean latency, and at least `MIN_DELAY`.
const LATENCY_MULTIPLE: u32 = 4;
const MIN_DELAY: Duration = Duration::from_millis(20);
/// This many queries earn one hedge.
const QUERIES_PER_HEDGE: u32 = 32;
/// The hedges that a shard starts with, and that it can save for one stall of its node.
const INITIAL_HEDGE_COUNT: u32 = 8;
const MAX_HEDGE_COUNT: u32 = 512;
/// Each latency has this share in the mean.
const LATENCY_WEIGHT_DIVISOR: u32 = 16;

pub(super) struct QueryHedges {
    /// The queries that were sent after the last answered one and are not hedged, oldest first.
    unanswered: VecDeque<(RequestId, Duration)>,
    mean_latency: Option<Duration>,
    /// In units of one query.
    budget: u32,
}

impl Default for QueryHedges {
    fn default() -> Self {
        Self {
            unanswered: VecDeque::new(),
            mean_latency: None,
            budget: INITIAL_HEDGE_COUNT * QUERIES_PER_HEDGE,
        }
    }
}

impl QueryHedges {
    pub fn record_query(&mut self, now: Duration, id: RequestId) {
        self.unanswered.push_back((id, now));
        self.budget = (self.budget + 1).min(MAX_HEDGE_COUNT * QUERIES_PER_HEDGE);
    }

    /// Notes that the node to which query `id` was first sent has answered it.
    pub fn record_answer(&mut self, id: RequestId, latency: Duration) {
        while self.unanswered.pop_front_if(|(earlier_id, _)| *earlier_id <= id).is_some() {}
        let mean = self.mean_latency.unwrap_or(latency);
        self.mean_latency = Some((mean * (LATENCY_WEIGHT_DIVISOR - 1) + latency) / LATENCY_WEIGHT_DIVISOR);
    }

    pub fn get_next_time(&self) -> Option<Duration> {
        let delay = MIN_DELAY.max(self.mean_latency.unwrap_or_default() * LATENCY_MULTIPLE);
        self.unanswered.front().map(|&(_, sent_at)| sent_at + delay)
    }

    /// Removes the next query that has waited for long enough.
    pub fn pop_overdue(&mut self, now: Duration) -> Option<RequestId> {
        self.get_next_time().filter(|&due_at| now >= due_at)?;
        self.unanswered.pop_front().map(|(id, _)| id)
    }

    /// Returns whether the budget has paid for one more hedge.
    pub fn spend_budget(&mut self) -> bool {
        self.budget.checked_sub(QUERIES_PER_HEDGE).map(|budget| self.budget = budget).is_some()
    }
}
