//! The requests other than calls that await the active node's answer: joins, token checks and pages of history.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::link::{LinkRequest, RequestId};
use curlew_types::limits::CALL_TIMEOUT_MS;
use curlew_types::{CallError, RoomAddress, SystemCode};

use super::output::{DisconnectReason, LinkId};
use super::{ConnectionId, Core};

/// Longer than a node's own timeout, whose error is more specific.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_millis(CALL_TIMEOUT_MS + 1_000);
/// What a request counts against the limit, apart from its arguments and rooms. It also stands for
/// the caller's socket and the node's state, so that small requests are bounded too.
pub(super) const REQUEST_OVERHEAD_BYTES: usize = 2048;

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

fn measure_request(request: &LinkRequest) -> usize {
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
        self.remove(id).map(|pending| pending.requester)
    }

    fn remove(&mut self, id: RequestId) -> Option<PendingRequest> {
        let pending = self.pending.remove(&id)?;
        self.size_bytes -= measure_request(&pending.request);
        Some(pending)
    }
}

impl Core {
    /// Returns why the shard takes no further call or other request now, if it does not.
    pub(super) fn check_request_capacity(&self) -> Result<(), CallError> {
        if let Some(reason) = self.call_refusal {
            return Err(reason.to_error());
        }
        let pending_bytes = self.requests.size_bytes + self.calls.get_size().1;
        if pending_bytes.max(self.request_windows.get_held_bytes()) >= self.queue_limit_bytes {
            return Err(CallError::system(
                SystemCode::Overloaded,
                "too many requests await an answer; retry",
            ));
        }
        Ok(())
    }

    /// Forwards `request`, or holds it until a node serves, or refuses it without having sent it.
    pub(super) fn submit_request(
        &mut self,
        id: RequestId,
        request: LinkRequest,
        requester: Requester,
    ) -> Result<(), CallError> {
        self.check_request_capacity()?;
        let is_in_flight = self.is_forwarding;
        if is_in_flight {
            self.upstream.send(request.clone());
        }
        self.requests.size_bytes += measure_request(&request);
        let pending = PendingRequest { request, requester, created_at: self.now, is_in_flight };
        self.requests.pending.insert(id, pending);
        Ok(())
    }

    /// Sends the held requests in their order of arrival.
    pub(super) fn forward_held_requests(&mut self) {
        for pending in self.requests.pending.values_mut() {
            if !pending.is_in_flight {
                pending.is_in_flight = true;
                self.upstream.send(pending.request.clone());
            }
        }
    }

    /// Holds the requests that the previous active link did not answer.
    pub(super) fn recall_requests(&mut self) {
        self.requests.pending.values_mut().for_each(|pending| pending.is_in_flight = false);
        // A link takes no `ReadHistory` before its stream starts, so readers ask again.
        let is_page = |pending: &PendingRequest| matches!(pending.requester, Requester::HistoryReader(_));
        self.fail_matching_requests(DisconnectReason::Unreachable, is_page);
    }

    pub(super) fn fail_held_requests(&mut self, reason: DisconnectReason) {
        self.calls.fail_held_calls(reason);
        self.fail_matching_requests(reason, |pending| !pending.is_in_flight);
    }

    pub(super) fn fail_all_requests(&mut self, reason: DisconnectReason) {
        self.calls.fail_all_calls(reason);
        self.fail_matching_requests(reason, |_| true);
    }

    fn fail_matching_requests(
        &mut self,
        reason: DisconnectReason,
        matches: impl Fn(&PendingRequest) -> bool,
    ) {
        let ids: Vec<_> =
            self.requests.pending.iter().filter(|(_, pending)| matches(pending)).map(|(&id, _)| id).collect();
        for id in ids {
            self.fail_request(id, reason);
        }
    }

    pub(super) fn expire_requests(&mut self) {
        while let Some((&id, pending)) = self.requests.pending.first_key_value()
            && self.now >= pending.created_at + REQUEST_TIMEOUT
        {
            self.fail_request(id, DisconnectReason::Unreachable);
        }
    }

    /// Handles a node's statement that `link` had no capacity for the answer to request `id`.
    pub(super) fn handle_discarded_answer(&mut self, link: LinkId, id: RequestId) {
        let error = CallError::system(
            SystemCode::Overloaded,
            "the link to the node has no capacity for the result; retry",
        );
        if self.calls.contains(id) {
            self.calls.handle_discarded_reply(self.now, link, id, error);
            self.deliver_answers();
        } else if self.stream_link == Some(link) {
            self.fail_request_with_error(id, DisconnectReason::Overloaded, error);
        }
    }

    fn fail_request(&mut self, id: RequestId, reason: DisconnectReason) {
        self.fail_request_with_error(id, reason, reason.to_error());
    }

    fn fail_request_with_error(&mut self, id: RequestId, reason: DisconnectReason, error: CallError) {
        let Some(pending) = self.requests.remove(id) else { return };
        match pending.requester {
            Requester::Hello(connection) if self.connections.contains_key(connection) => {
                self.disconnect(connection, reason)
            }
            Requester::Hello(_) => {}
            Requester::Refresh(connection) => self.handle_refresh_check(connection, Err(error)),
            Requester::Operation(connection) => self.handle_authorization(connection, id, Err(error)),
            Requester::HistoryReader(connection) => self.retry_history_page(connection, id),
        }
    }

    /// Holds request `id` for the next node if `error` only says that the active one stopped serving.
    pub(super) fn hold_for_next_node(&mut self, id: RequestId, error: &CallError) -> bool {
        if self.is_forwarding || self.call_refusal.is_some() {
            return false;
        }
        let is_unavailable = error.system_code() == Some(SystemCode::Unavailable);
        let pending = self.requests.pending.get_mut(&id).filter(|_| is_unavailable);
        pending.map(|pending| pending.is_in_flight = false).is_some()
    }
}
