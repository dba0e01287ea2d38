//! Serves listeners that are behind the room buffers from a node's history, at a bounded rate.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_protocol::link::{LinkRequest, RequestId};
use curlew_types::{Event, Gap, Position};

use super::requests::{Requester, measure_rooms};
use super::schedule::{Priority, RateLimiter};
use super::{ConnectionId, Core};
use crate::wire::RunEnd;

/// The event data that one page holds.
const PAGE_BYTES: u32 = 128 << 10;
/// The frames of one page that are kept. Small events' frames are much larger than their data.
const MAX_PAGE_FRAME_BYTES: usize = 4 * PAGE_BYTES as usize;
/// How much unused budget accumulates.
const BURST_DURATION: Duration = Duration::from_millis(100);
const MAX_PAGES_IN_FLIGHT: usize = 64;
/// What a page costs of the budget apart from its rooms and events, so that empty pages are limited too.
const PAGE_OVERHEAD_BYTES: usize = 2048;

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
}

impl HistoryQueue {
    pub fn new(bytes_per_s: u64) -> Self {
        Self {
            readers: VecDeque::new(),
            in_flight_count: 0,
            budget: RateLimiter::new(bytes_per_s, BURST_DURATION),
        }
    }

    pub fn count_readers(&self) -> usize {
        self.readers.len() + self.in_flight_count
    }

    pub fn push(&mut self, id: ConnectionId) {
        self.readers.push_back(id);
    }
}

impl Core {
    /// Returns when the next page can be requested, unless that depends on a node's response.
    pub(super) fn get_next_history_time(&self) -> Option<Duration> {
        let history = &self.history;
        let can_request =
            self.is_forwarding && self.is_streaming && history.in_flight_count < MAX_PAGES_IN_FLIGHT;
        (can_request && !history.readers.is_empty()).then(|| history.budget.get_refill_time())
    }

    pub(super) fn request_history_pages(&mut self) {
        while self.get_next_history_time().is_some()
            && self.history.budget.has_budget(self.now)
            && let Some(connection_id) = self.history.readers.pop_front()
        {
            let Some(connection) = self.connections.get_mut(connection_id) else { continue };
            if connection.history_state != HistoryState::Queued {
                continue;
            }
            let listener = &connection.listener;
            // A parked room has no event after the listener's position, but may get one before the page ends.
            let rooms: Vec<_> = listener.iterate_rooms().map(|room| self.rooms.get_address(room)).collect();
            self.history.budget.spend(self.now, (PAGE_OVERHEAD_BYTES + measure_rooms(&rooms)) as u64);
            let id = self.requests.allocate_id();
            let request =
                LinkRequest::ReadHistory { id, rooms, after: listener.position, max_bytes: PAGE_BYTES };
            connection.history_state = HistoryState::Reading(id);
            self.history.in_flight_count += 1;
            if self.submit_request(id, request, Requester::HistoryReader(connection_id)).is_err() {
                self.retry_history_page(connection_id, id);
            }
        }
    }

    pub(super) fn retry_history_page(&mut self, connection_id: ConnectionId, id: RequestId) {
        if self.finish_history_request(connection_id, id) {
            self.continue_stream(connection_id, Priority::Backlog);
        }
    }

    /// Returns whether the connection still expects page `id`.
    fn finish_history_request(&mut self, connection_id: ConnectionId, id: RequestId) -> bool {
        self.history.in_flight_count -= 1;
        let connection = self.connections.get_mut(connection_id);
        let reader = connection.filter(|connection| connection.history_state == HistoryState::Reading(id));
        reader.map(|connection| connection.history_state = HistoryState::Idle).is_some()
    }

    pub(super) fn handle_history_page(
        &mut self,
        id: RequestId,
        gaps: &[Gap],
        mut events: Vec<Event>,
        through: Position,
    ) {
        let Some(Requester::HistoryReader(connection_id)) = self.requests.complete(id) else { return };
        let data_bytes: usize = events.iter().map(|event| size_of::<Event>() + event.data.0.len()).sum();
        self.history.budget.spend(self.now, data_bytes as u64);
        if !self.finish_history_request(connection_id, id) {
            return;
        }
        let Some(limit) = self.get_stream_limit(connection_id) else { return };
        self.drop_withheld_events(connection_id, &mut events);
        self.queue_new_branch(connection_id);
        for gap in gaps {
            let gap_rooms =
                self.rooms.find_listener_gap_rooms(&self.connections[connection_id].listener, gap);
            self.send_gap(connection_id, &gap_rooms, gap.through, gap.reason);
        }
        let connection = &self.connections[connection_id];
        let (format, start) = (connection.format, connection.listener.position);
        let end = through.min(limit.position).max(start);
        let count_through = |position| events.partition_point(|event| event.position <= position);
        let events = &events[count_through(start)..count_through(end)];
        let marks_record_ends = connection.features.record_ends;
        let classify_end = |index: usize| {
            let next = events.get(index + 1).map_or(end, |event| event.position);
            RunEnd::classify(marks_record_ends, events[index].position, next)
        };
        let mut event_count = 0;
        self.append_output(connection_id, Priority::Backlog, |bytes| {
            event_count = format.encode_events(events, limit, MAX_PAGE_FRAME_BYTES, classify_end, bytes);
        });
        let connection = &mut self.connections[connection_id];
        connection.listener.position = end;
        if let Some(last_index) = event_count.checked_sub(1) {
            connection.has_open_record = classify_end(last_index) == RunEnd::InsideRecord;
            if event_count < events.len() {
                connection.listener.position = events[last_index].position;
            }
        }
        self.rooms.park_memberships(&mut connection.listener);
    }
}
