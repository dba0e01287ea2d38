//! The requests other than calls that await the active node's answer: joins, token checks and pages of history.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::link::{LinkRequest, RequestId};
use curlew_types::RoomAddress;
use curlew_types::limits::CALL_TIMEOUT_MS;

use super::output::ConnectionId;

/// Longer than a node's own timeout, whose error is more specific.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_millis(CALL_TIMEOUT_MS + 1_000);
/// What a request counts against the limit, apart from its arguments and rooms. It also stands for
/// the caller's socket and the node's state, so that small requests are bounded too.
pub(crate) const REQUEST_OVERHEAD_BYTES: usize = 2048;

/// Who awaits a request's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Requester {
    /// A WebSocket whose `welcome` awaits the check for a revocation.
    Hello(ConnectionId),
    /// A WebSocket whose new token awaits the check for a revocation.
    Refresh(ConnectionId),
    /// A connection's running operation.
    Operation(ConnectionId),
    /// A listener that is behind the room buffers.
    HistoryReader(ConnectionId),
}

struct PendingRequest {
    request: LinkRequest,
    requester: Requester,
    created_at: Duration,
    /// Whether the active link carries it. Otherwise it is held until a node serves.
    is_in_flight: bool,
}

/// Returns the memory that a list of addresses holds.
pub(super) fn measure_rooms(rooms: &[RoomAddress]) -> usize {
    rooms.iter().map(|room| room.len() + 2 * size_of::<RoomAddress>()).sum()
}

pub(super) fn measure_request(request: &LinkRequest) -> usize {
    REQUEST_OVERHEAD_BYTES
        + match request {
            LinkRequest::Authorize { rooms, query, .. } => {
                measure_rooms(rooms) + query.as_ref().map_or(0, |(_, arguments)| arguments.payload.0.len())
            }
            _ => 0,
        }
}

/// The unanswered requests. Ids increase, so their order is that of arrival and of timeout.
#[derive(Default)]
pub(super) struct RequestTable {
    pending: BTreeMap<RequestId, PendingRequest>,
    size_bytes: usize,
    last_id: RequestId,
}

impl RequestTable {
    pub fn allocate_id(&mut self) -> RequestId {
        self.last_id += 1;
        self.last_id
    }

    pub fn contains(&self, id: RequestId) -> bool {
        self.pending.contains_key(&id)
    }

    pub fn count_pending(&self) -> usize {
        self.pending.len()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Removes request `id` and returns its requester.
    pub fn complete(&mut self, id: RequestId) -> Option<Requester> {
        let pending = self.pending.remove(&id)?;
        self.size_bytes -= measure_request(&pending.request);
        Some(pending.requester)
    }

    /// Adds a request that is held until [`Self::take_held_requests`], unless it `is_in_flight`.
    pub fn insert_request(
        &mut self,
        now: Duration,
        id: RequestId,
        request: LinkRequest,
        requester: Requester,
        is_in_flight: bool,
    ) {
        self.size_bytes += measure_request(&request);
        self.pending.insert(id, PendingRequest { request, requester, created_at: now, is_in_flight });
    }

    /// Returns the held requests in their order of arrival, and marks them as in flight.
    pub fn take_held_requests(&mut self) -> impl Iterator<Item = LinkRequest> {
        self.pending.values_mut().filter_map(|pending| {
            (!std::mem::replace(&mut pending.is_in_flight, true)).then(|| pending.request.clone())
        })
    }

    pub fn hold_all_requests(&mut self) {
        self.pending.values_mut().for_each(|pending| pending.is_in_flight = false);
    }

    /// Returns whether request `id` is pending.
    pub fn hold_request(&mut self, id: RequestId) -> bool {
        self.pending.get_mut(&id).map(|pending| pending.is_in_flight = false).is_some()
    }

    /// `matches` gets each requester, and whether its request is in flight.
    pub fn list_ids(&self, matches: impl Fn(Requester, bool) -> bool) -> Vec<RequestId> {
        self.pending
            .iter()
            .filter(|(_, pending)| matches(pending.requester, pending.is_in_flight))
            .map(|(&id, _)| id)
            .collect()
    }

    /// Returns a request that has timed out. A page's timeout counts from `history_progress_at` at the earliest,
    /// because another request for it would only queue behind the first.
    pub fn find_expired(&self, now: Duration, history_progress_at: Duration) -> Option<RequestId> {
        let can_pages_expire = now >= history_progress_at + REQUEST_TIMEOUT;
        let (&id, pending) = self.pending.iter().find(|(_, pending)| {
            can_pages_expire || !matches!(pending.requester, Requester::HistoryReader(_))
        })?;
        (now >= pending.created_at + REQUEST_TIMEOUT).then_some(id)
    }
}
