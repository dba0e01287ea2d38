//! Holds requests until the node has applied everything that they must see.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use curlew_queue::{Caller, is_within_share};
use curlew_types::limits::{CALL_TIMEOUT_MS, MAX_PENDING_BYTES, MAX_WAITING_QUERIES};
use curlew_types::{Cursor, LogIndex, Seq};

/// A request waits for a read barrier that was requested after it arrived. If it carries a cursor,
/// applying that cursor also releases it; the barrier bounds the wait for a cursor that is forged.
pub(super) struct Barriers<Request> {
    /// By arrival number. Barrier `n` covers the arrival numbers up to `n`.
    waiting: BTreeMap<u64, Waiting<Request>>,
    by_cursor: BTreeMap<(Seq, u64), Cursor>,
    /// Barriers whose index is known but not yet applied.
    reached: VecDeque<(u64, LogIndex)>,
    last_arrival: u64,
    /// The arrival number through which requests need a barrier now. A cursor usually releases its request
    /// within a round, so that one gets a barrier only from `request_again`.
    last_urgent: u64,
    last_requested: u64,
    total_bytes: usize,
    /// The number and the size of each caller's waiting requests. The map's order is never used.
    caller_sizes: HashMap<Caller, (usize, usize)>,
}

/// Whom a waiting request counts for, and its size.
#[derive(Default)]
pub(super) struct Usage {
    pub caller: Caller,
    pub size_bytes: usize,
}

struct Waiting<Request> {
    request: Request,
    after: Option<Cursor>,
    deadline: Duration,
    usage: Usage,
}

/// A released request.
pub(super) struct Released<Request> {
    pub request: Request,
    /// Whether the node has applied everything that committed before the request arrived.
    pub passed_barrier: bool,
}

impl<Request> Barriers<Request> {
    pub fn new() -> Self {
        Self {
            waiting: BTreeMap::new(),
            by_cursor: BTreeMap::new(),
            reached: VecDeque::new(),
            last_arrival: 0,
            last_urgent: 0,
            last_requested: 0,
            total_bytes: 0,
            caller_sizes: HashMap::new(),
        }
    }

    /// Returns whether `caller` is within its share of the limits on waiting requests.
    pub fn has_capacity_for(&self, caller: &Caller) -> bool {
        let (count, size_bytes) = self.caller_sizes.get(caller).copied().unwrap_or_default();
        is_within_share(count, self.waiting.len(), MAX_WAITING_QUERIES)
            && is_within_share(size_bytes, self.total_bytes, MAX_PENDING_BYTES)
    }

    pub fn insert(&mut self, now: Duration, request: Request, after: Option<Cursor>, usage: Usage) {
        let (count, size_bytes) = self.caller_sizes.entry(usage.caller.clone()).or_default();
        (*count, *size_bytes) = (*count + 1, *size_bytes + usage.size_bytes);
        self.total_bytes += usage.size_bytes;
        self.last_arrival += 1;
        if let Some(after) = after {
            self.by_cursor.insert((after.position.seq, self.last_arrival), after);
        } else {
            self.last_urgent = self.last_arrival;
        }
        let deadline = now + Duration::from_millis(CALL_TIMEOUT_MS);
        self.waiting.insert(self.last_arrival, Waiting { request, after, deadline, usage });
    }

    /// Returns the id of the barrier to request, if any request has arrived since the last one.
    pub fn take_barrier_request(&mut self) -> Option<u64> {
        let (&arrival, _) = self.waiting.last_key_value()?;
        (self.last_urgent > self.last_requested).then(|| {
            self.last_requested = self.last_arrival;
            arrival
        })
    }

    pub fn record_barrier(&mut self, id: u64, index: LogIndex) {
        self.reached.push_back((id, index));
    }

    /// Makes the next `take_barrier_request` cover the waiting requests again.
    pub fn request_again(&mut self) {
        (self.last_urgent, self.last_requested) = (self.last_arrival, 0);
    }

    /// Forgets barriers' indexes, which belong to a log that was discarded, and requests new ones.
    pub fn reset(&mut self) {
        self.reached.clear();
        self.request_again();
    }

    /// Returns a request that a version ending at `applied_index` and `end` may serve.
    pub fn pop_released(&mut self, applied_index: LogIndex, end: Cursor) -> Option<Released<Request>> {
        while let Some(&(id, _)) = self.reached.front().filter(|(_, index)| *index <= applied_index) {
            match self.waiting.first_key_value() {
                Some((&arrival, _)) if arrival <= id => {
                    return Some(Released { request: self.remove(arrival), passed_barrier: true });
                }
                _ => self.reached.pop_front(),
            };
        }
        while let Some(entry) = self.by_cursor.first_entry().filter(|entry| entry.key().0 <= end.position.seq)
        {
            let ((_, arrival), after) = entry.remove_entry();
            if after.epoch == end.epoch {
                return Some(Released { request: self.remove(arrival), passed_barrier: false });
            }
        }
        None
    }

    /// Returns a request whose deadline is at or before `now`.
    pub fn pop_expired(&mut self, now: Duration) -> Option<Request> {
        let (&arrival, _) = self.waiting.first_key_value().filter(|(_, waiting)| waiting.deadline <= now)?;
        Some(self.remove(arrival))
    }

    fn remove(&mut self, arrival: u64) -> Request {
        let waiting = self.waiting.remove(&arrival).expect("the arrival number is waiting");
        if let Some(after) = waiting.after {
            self.by_cursor.remove(&(after.position.seq, arrival));
        }
        self.total_bytes -= waiting.usage.size_bytes;
        if let Entry::Occupied(mut entry) = self.caller_sizes.entry(waiting.usage.caller) {
            match *entry.get() {
                (1, _) => entry.remove(),
                (count, size_bytes) => entry.insert((count - 1, size_bytes - waiting.usage.size_bytes)),
            };
        }
        waiting.request
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::Epoch;

    use super::*;

    fn cursor(epoch: u64, seq: u64) -> Cursor {
        Cursor::end_of(Epoch(epoch), Seq(seq))
    }

    fn release(barriers: &mut Barriers<&'static str>, index: u64, end: Cursor) -> Vec<&'static str> {
        std::iter::from_fn(|| barriers.pop_released(LogIndex(index), end)).map(|next| next.request).collect()
    }

    #[test]
    fn a_barrier_releases_only_requests_that_arrived_before_it() {
        let mut barriers = Barriers::new();
        barriers.insert(Duration::ZERO, "early", None, Usage::default());
        let id = barriers.take_barrier_request().unwrap();
        barriers.insert(Duration::ZERO, "late", None, Usage::default());
        barriers.record_barrier(id, LogIndex(7));
        assert!(release(&mut barriers, 6, cursor(1, 50)).is_empty());
        assert_eq!(release(&mut barriers, 7, cursor(1, 51)), ["early"]);
        assert!(barriers.take_barrier_request().is_some());
    }

    #[test]
    fn only_a_cursor_of_the_same_epoch_replaces_the_barrier() {
        let mut barriers = Barriers::new();
        barriers.insert(Duration::ZERO, "other epoch", Some(cursor(2, 10)), Usage::default());
        barriers.insert(Duration::ZERO, "same epoch", Some(cursor(1, 10)), Usage::default());
        assert!(release(&mut barriers, 1, cursor(1, 9)).is_empty());
        assert_eq!(release(&mut barriers, 2, cursor(1, 10)), ["same epoch"]);
        assert_eq!(barriers.pop_expired(Duration::MAX), Some("other epoch"));
    }
}
