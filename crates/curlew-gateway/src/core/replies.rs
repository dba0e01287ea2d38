//! Passes clients' calls to the call table, and its requests and answers to the links and the clients.

use std::time::Duration;

use curlew_protocol::frame::ServerFrame;
use curlew_protocol::link::{Call, CallMode, LinkRequest, RequestId};
use curlew_types::{CallError, CallResult, Cursor, Epoch, ErrorOutcome};
use rand::Rng;

use super::calls::Answer;
use super::output::Output;
use super::{ConnectionId, Core};
use crate::rate_limits::add_retry_hint;
use crate::sse::RETRY_RANGE_MS;

/// A call that follows an answer on its connection this closely was probably waiting for it.
const SEQUENTIAL_GAP: Duration = Duration::from_millis(2);

impl Core {
    /// Starts a call that arrived over HTTP. [`Output::CallReply`] answers it.
    pub fn start_call(&mut self, now: Duration, call: Call) -> RequestId {
        self.now = now;
        self.submit_call(call, None, Ok(()))
    }

    /// Takes a call, which is refused without having been sent unless `admission` allows it.
    pub(super) fn submit_call(
        &mut self,
        call: Call,
        frame: Option<(ConnectionId, u64)>,
        admission: Result<(), CallError>,
    ) -> RequestId {
        let id = self.requests.allocate_id();
        if !matches!(call.mode, CallMode::Query { .. }) {
            self.upstream.extend_standby(self.now);
        }
        let refusal = admission.and_then(|()| self.check_request_capacity()).err();
        let is_sequential = frame.is_none_or(|(connection, _)| {
            self.now < self.connections[connection].answered_at + SEQUENTIAL_GAP
        });
        self.calls.submit_call(self.now, id, call, frame, is_sequential, refusal);
        self.deliver_answers();
        id
    }

    /// Tells the call table where calls go.
    pub(super) fn update_routes(&mut self) {
        for link in self.outputs.closed_links.drain(..) {
            self.calls.handle_link_closed(self.now, link);
        }
        self.calls.set_routes(self.now, self.upstream.get_routes(self.now, self.is_forwarding));
    }

    /// Returns the next batch of calls for one link.
    pub(super) fn take_call_batch(&mut self) -> Option<Output> {
        let (link, mut requests) = self.calls.take_batch(self.now)?;
        for request in &mut requests {
            if let LinkRequest::Call {
                call: Call { mode: CallMode::Any { epoch, sent_ms, .. }, .. }, ..
            } = request
            {
                // A change of the epoch fails every pending call, so all attempts of a call carry the same one.
                *epoch = self.frontier.map_or(Epoch::default(), |frontier| frontier.epoch);
                *sent_ms = self.upstream.get_reported_time_ms();
            }
        }
        Some(Output::Send { link, requests })
    }

    pub(super) fn deliver_answers(&mut self) {
        while let Some(Answer { id, frame, mut result, cursor, is_query, retry_after_ms }) =
            self.calls.pop_answer()
        {
            if let Some(mean_ms) = retry_after_ms {
                let draw_delay_ms = || self.rng.random_range(mean_ms / 2..=mean_ms * 3 / 2);
                result = result.map_err(|error| add_retry_hint(error, draw_delay_ms));
            }
            // A node also reports the state at which it refused a query, but to a client a cursor means that the call ran.
            let is_refusal = result.as_ref().is_err_and(|error| error.outcome == ErrorOutcome::NotExecuted);
            let cursor = cursor.filter(|_| !is_refusal);
            let Some((connection_id, frame_id)) = frame else {
                self.outputs.push(Output::CallReply { request: id, result, cursor });
                continue;
            };
            if let Some(connection) = self.connections.get_mut(connection_id) {
                connection.call_count -= 1;
                connection.answered_at = self.now;
                self.send_reply(connection_id, frame_id, result, cursor);
                if let Some(cursor) = cursor.filter(|_| !is_query) {
                    self.watches.record_reply(connection_id, cursor.position.seq);
                }
                self.close_if_drained(connection_id);
            }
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
