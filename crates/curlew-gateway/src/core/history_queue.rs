//! The turns and the byte rate of the listeners that read a node's history.
//!
//! Pages share their link with replies and live events. So the pages in flight are limited to the bytes that arrived in
//! the last [`TARGET_DELAY`], plus [`MIN_WINDOW_BYTES`]. That window doubles in each round trip until the link is full.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_protocol::link::RequestId;

use super::output::ConnectionId;
use super::schedule::RateLimiter;

/// How much unused budget accumulates.
const BURST_DURATION: Duration = Duration::from_millis(100);
const MAX_PAGES_IN_FLIGHT: usize = 64;
/// About how long pages delay the other traffic of a link that they fill.
const TARGET_DELAY: Duration = Duration::from_millis(500);
/// The event data that one page holds, unless it has a single larger event.
pub(super) const PAGE_BYTES: u32 = 128 << 10;
/// Small pages reach [`MAX_PAGES_IN_FLIGHT`] within it, so a delay that they do not cause does not limit them.
const MIN_WINDOW_BYTES: usize = 4 * PAGE_BYTES as usize;

/// Whether a listener waits for a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum HistoryState {
    Idle,
    /// It is in the [`HistoryQueue`].
    Queued,
    /// It accepts the page with this id. Leaving a room makes it `Idle`, which discards the page.
    Reading(RequestId),
}

/// The listeners that wait for their turn to read a page.
pub(super) struct HistoryQueue {
    readers: VecDeque<ConnectionId>,
    in_flight_count: usize,
    budget: RateLimiter,
    /// A moving average of the pages' sizes, which predicts the size of those in flight.
    mean_page_bytes: usize,
    /// The bytes of about the last [`TARGET_DELAY`] before `page_arrived_at`.
    recent_bytes: usize,
    page_arrived_at: Duration,
    /// When the link last delivered a page, or a part of any message.
    progress_at: Duration,
}

impl HistoryQueue {
    pub fn new(bytes_per_s: u64) -> Self {
        Self {
            readers: VecDeque::new(),
            in_flight_count: 0,
            budget: RateLimiter::new(bytes_per_s, BURST_DURATION),
            mean_page_bytes: PAGE_BYTES as usize,
            recent_bytes: 0,
            page_arrived_at: Duration::ZERO,
            progress_at: Duration::ZERO,
        }
    }

    pub fn count_readers(&self) -> usize {
        self.readers.len() + self.in_flight_count
    }

    pub fn push(&mut self, id: ConnectionId) {
        self.readers.push_back(id);
    }

    /// Returns when the next reader may have its turn, unless that depends on a node's response.
    pub fn get_next_time(&self) -> Option<Duration> {
        let is_window_open = self.in_flight_count < MAX_PAGES_IN_FLIGHT
            && self.in_flight_count * self.mean_page_bytes < MIN_WINDOW_BYTES + self.recent_bytes;
        (is_window_open && !self.readers.is_empty()).then(|| self.budget.get_refill_time())
    }

    pub fn pop_reader(&mut self, now: Duration) -> Option<ConnectionId> {
        self.readers.pop_front_if(|_| self.budget.has_budget(now))
    }

    pub fn start_request(&mut self, now: Duration, size_bytes: usize) {
        // After an idle period, neither the sizes nor the rate of earlier pages predict anything.
        if self.in_flight_count == 0 && now >= self.page_arrived_at + TARGET_DELAY {
            (self.mean_page_bytes, self.recent_bytes) = (self.mean_page_bytes.max(PAGE_BYTES as usize), 0);
        }
        self.in_flight_count += 1;
        self.budget.spend(now, size_bytes as u64);
    }

    pub fn finish_request(&mut self) {
        self.in_flight_count -= 1;
    }

    /// Notes the arrival of a page of `size_bytes`.
    pub fn record_page(&mut self, now: Duration, size_bytes: usize) {
        self.budget.spend(now, size_bytes as u64);
        let elapsed = now.saturating_sub(self.page_arrived_at);
        let kept_share = TARGET_DELAY.saturating_sub(elapsed).div_duration_f64(TARGET_DELAY);
        self.recent_bytes = (self.recent_bytes as f64 * kept_share) as usize + size_bytes;
        self.mean_page_bytes = (3 * self.mean_page_bytes + size_bytes) / 4;
        (self.page_arrived_at, self.progress_at) = (now, now);
    }

    /// Notes that the link has delivered a part of a message, which is a page or precedes the pages.
    pub fn record_partial_response(&mut self, now: Duration) {
        self.progress_at = now;
    }

    /// Returns the time from which the timeout of a page counts at the earliest.
    pub fn get_progress_time(&self) -> Duration {
        self.progress_at
    }
}
