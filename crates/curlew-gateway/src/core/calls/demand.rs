//! Counts the queued calls of each caller of one procedure, to tell the callers that cause an overload from the others.

use std::collections::HashMap;
use std::time::Duration;

use curlew_queue::Caller;

/// How often the counts are halved, which bounds their number by the calls of about this period.
const HALF_LIFE: Duration = Duration::from_secs(1);
/// A light caller has at most this fraction of a heavy one's calls, so halving leaves a heavy caller heavy.
const LIGHT_DIVISOR: u32 = 4;

pub(super) struct CallerDemand {
    /// Only the sorted values are iterated, so the map's order cannot affect behaviour.
    queued_counts: HashMap<Caller, u32>,
    sent_count: u32,
    /// The least count of a caller that did not fit into half of the sent calls, with all callers that have no more.
    min_heavy_count: u32,
    next_update_at: Duration,
}

impl CallerDemand {
    pub fn new(now: Duration) -> Self {
        Self {
            queued_counts: HashMap::new(),
            sent_count: 0,
            min_heavy_count: 0,
            next_update_at: now + HALF_LIFE,
        }
    }

    pub fn count_queued_call(&mut self, caller: &Caller) {
        *self.queued_counts.entry(caller.clone()).or_default() += 1;
    }

    pub fn count_sent_call(&mut self) {
        self.sent_count += 1;
    }

    /// Returns whether `caller` is one of those that call little, and whose calls together the credits cover.
    pub fn is_light(&self, caller: &Caller) -> bool {
        let max_count = self.min_heavy_count / LIGHT_DIVISOR;
        max_count > 0 && self.queued_counts.get(caller).is_none_or(|count| *count <= max_count)
    }

    pub fn update_threshold(&mut self, now: Duration) {
        if now < self.next_update_at {
            return;
        }
        self.next_update_at = now + HALF_LIFE;
        let mut counts: Vec<u32> = self.queued_counts.values().copied().collect();
        counts.sort_unstable();
        let mut total_count = 0;
        let exceeds_credits = |count: &u32| {
            total_count += count;
            total_count > self.sent_count / 2
        };
        self.min_heavy_count = counts.into_iter().find(exceeds_credits).unwrap_or(0);
        self.sent_count /= 2;
        self.queued_counts.retain(|_, count| {
            *count /= 2;
            *count > 0
        });
    }
}
