//! Requests that await a node's answer: forwarding them, resending them after a switch, and deciding
//! what their callers may be told.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::frame::ServerFrame;
use curlew_protocol::link::{Call, CallMode, LinkRequest, RequestId};
use curlew_types::limits::CALL_TIMEOUT_MS;
use curlew_types::{CallError, CallResult, Cursor, ErrorOutcome, RoomAddress, SystemCode};
use rand::Rng;

use super::output::{DisconnectReason, Output};
use super::{ConnectionId, Core};
use crate::rate_limits::add_retry_hint;
use crate::sse::RETRY_RANGE_MS;

/// How long after its arrival a request may be sent. Nodes rely on it to deduplicate generated ids.
const RESEND_WINDOW: Duration = Duration::from_millis(CALL_TIMEOUT_MS);
/// Longer than a node's own timeout, whose error is more specific.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(CALL_TIMEOUT_MS + 1_000);
/// What a request counts against the limit, apart from its arguments and rooms. It also stands for
/// the caller's socket and the node's state, so that small requests are bounded too.
const REQUEST_OVERHEAD_BYTES: usize = 2048;

/// Who awaits a request's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Requester {
    /// A WebSocket call, with its frame's id.
    Frame(ConnectionId, u64),
    /// An HTTP call.
    Http,
    /// A WebSocket whose `welcome` awaits the check for a revocation.
    Hello(ConnectionId),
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
    /// Whether an earlier attempt may have committed, or may still commit.
    may_have_run: bool,
}

impl PendingRequest {
    fn abandon_attempt(&mut self) {
        let may_mutate = matches!(&self.request, LinkRequest::Call { call, .. } if !matches!(call.mode, CallMode::Query { .. }));
        self.may_have_run |= self.is_in_flight && may_mutate;
        self.is_in_flight = false;
    }
}

/// Returns the memory that a list of addresses holds.
pub(super) fn measure_rooms(rooms: &[RoomAddress]) -> usize {
    rooms.iter().map(|room| room.len() + 2 * size_of::<RoomAddress>()).sum()
}

fn measure_request(request: &LinkRequest) -> usize {
    REQUEST_OVERHEAD_BYTES
        + match request {
            LinkRequest::Call { call, .. } => call.arguments.payload.0.len(),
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
    /// Starts a call that arrived over HTTP. [`Output::CallReply`] answers it.
    pub fn start_call(&mut self, now: Duration, call: Call) -> RequestId {
        self.now = now;
        let id = self.requests.allocate_id();
        if let Err(error) = self.submit_request(id, LinkRequest::Call { id, call }, Requester::Http) {
            self.outputs.push(Output::CallReply { request: id, result: Err(error), cursor: None });
        }
        id
    }

    /// Forwards `request`, or holds it until a node serves, or refuses it without having sent it.
    pub(super) fn submit_request(
        &mut self,
        id: RequestId,
        request: LinkRequest,
        requester: Requester,
    ) -> Result<(), CallError> {
        if let Some(reason) = self.call_refusal {
            return Err(reason.to_error());
        }
        if self.requests.size_bytes >= self.queue_limit_bytes {
            return Err(CallError::system(
                SystemCode::Overloaded,
                "too many requests await an answer; retry",
            ));
        }
        let is_in_flight = self.is_forwarding;
        if is_in_flight {
            self.upstream.send(request.clone());
        }
        self.requests.size_bytes += measure_request(&request);
        let pending =
            PendingRequest { request, requester, created_at: self.now, is_in_flight, may_have_run: false };
        self.requests.pending.insert(id, pending);
        Ok(())
    }

    /// Sends the held requests in their order of arrival, which keeps each session's order.
    pub(super) fn forward_held_requests(&mut self) {
        for pending in self.requests.pending.values_mut() {
            if !pending.is_in_flight && self.now < pending.created_at + RESEND_WINDOW {
                pending.is_in_flight = true;
                self.upstream.send(pending.request.clone());
            }
        }
    }

    /// Holds the requests that the previous active link did not answer.
    pub(super) fn recall_requests(&mut self) {
        self.requests.pending.values_mut().for_each(PendingRequest::abandon_attempt);
        // A link takes no `ReadHistory` before its stream starts, so readers ask again.
        let is_page = |pending: &PendingRequest| matches!(pending.requester, Requester::HistoryReader(_));
        self.fail_matching_requests(DisconnectReason::Unreachable, is_page);
    }

    pub(super) fn fail_held_requests(&mut self, reason: DisconnectReason) {
        self.fail_matching_requests(reason, |pending| !pending.is_in_flight);
    }

    pub(super) fn fail_all_requests(&mut self, reason: DisconnectReason) {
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

    fn fail_request(&mut self, id: RequestId, reason: DisconnectReason) {
        let Some(mut pending) = self.requests.remove(id) else { return };
        pending.abandon_attempt();
        match pending.requester {
            Requester::Frame(..) | Requester::Http => {
                self.answer_call(id, &pending, Err(reason.to_error()), None)
            }
            Requester::Hello(connection) if self.connections.contains_key(connection) => {
                self.disconnect(connection, reason)
            }
            Requester::Hello(_) => {}
            Requester::Operation(connection) => self.handle_authorization(connection, Err(reason.to_error())),
            Requester::HistoryReader(connection) => self.retry_history_page(connection, id),
        }
    }

    /// Holds request `id` for the next node if `error` only says that the active one stopped serving.
    pub(super) fn hold_for_next_node(&mut self, id: RequestId, error: &CallError) -> bool {
        if self.is_forwarding || self.call_refusal.is_some() {
            return false;
        }
        let Some(pending) = self.requests.pending.get_mut(&id) else { return false };
        match error.system_code() {
            Some(SystemCode::Unavailable) => pending.is_in_flight = false,
            Some(SystemCode::OutcomeUnknown) => pending.abandon_attempt(),
            _ => return false,
        }
        true
    }

    pub(super) fn handle_reply(&mut self, id: RequestId, result: CallResult, cursor: Option<Cursor>) {
        if cursor.is_none() && result.as_ref().is_err_and(|error| self.hold_for_next_node(id, error)) {
            return;
        }
        if let Some(pending) = self.requests.remove(id) {
            self.moderation.record_latency(self.now.saturating_sub(pending.created_at));
            self.answer_call(id, &pending, result, cursor);
        }
    }

    fn answer_call(
        &mut self,
        id: RequestId,
        pending: &PendingRequest,
        result: CallResult,
        cursor: Option<Cursor>,
    ) {
        // A refusal without a cursor describes one attempt, and says nothing of an earlier one.
        let hides_earlier_attempt = pending.may_have_run && cursor.is_none();
        let result = result.map_err(|error| match error.outcome {
            ErrorOutcome::Rejected | ErrorOutcome::NotExecuted if hides_earlier_attempt => CallError::system(
                SystemCode::OutcomeUnknown,
                format!(
                    "the call was forwarded and may commit, but its outcome did not arrive ({})",
                    error.code
                ),
            ),
            _ => error,
        });
        if let Requester::Frame(connection_id, frame_id) = pending.requester {
            let age_ms = self.now.saturating_sub(pending.created_at).as_millis() as u64;
            let counted_at_ms = self.get_unix_time_ms().saturating_sub(age_ms);
            if let Some(connection) = self.connections.get_mut(connection_id) {
                connection.call_count -= 1;
                if let Err(error) = &result {
                    let (auth, address) = (&connection.identity.auth, connection.address);
                    self.config.rate_limits.refund_shed_call(counted_at_ms, auth, address, error);
                }
                self.send_reply(connection_id, frame_id, result, cursor);
                self.close_if_drained(connection_id);
            }
        } else {
            self.outputs.push(Output::CallReply { request: id, result, cursor });
        }
    }

    pub(super) fn send_reply(
        &mut self,
        connection_id: ConnectionId,
        id: u64,
        result: CallResult,
        cursor: Option<Cursor>,
    ) {
        let (result, error) = match result {
            Ok(payload) => (Some(payload), None),
            Err(error) => {
                let error = add_retry_hint(error, || self.rng.random_range(RETRY_RANGE_MS));
                (None, Some(self.connections[connection_id].describe_error(error)))
            }
        };
        let seq = cursor.map(|cursor| cursor.position.seq);
        self.send_frame(connection_id, &ServerFrame::Reply { id, result, error, seq, cursor });
    }
}
