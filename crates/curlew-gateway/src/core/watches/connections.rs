//! Passes requests from the core's connections to [`Watches`](super::Watches), and its outputs back to them.

use std::time::Duration;

use curlew_protocol::frame::ServerFrame;
use curlew_protocol::watch_link::WatchResponse;
use curlew_types::{CallError, Epoch, SystemCode};
use rand::Rng;
use tungstenite::protocol::frame::coding::CloseCode;

use super::encoding::Recipient;
use super::registrations::Watcher;
use super::{WatchOutput, WatchedQuery};
use crate::core::batch::BATCH_BYTES;
use crate::core::connection::Phase;
use crate::core::schedule::Priority;
use crate::core::{ConnectionId, Core, DisconnectReason};
use crate::rate_limits::{Caller, RequestClass, add_retry_hint};
use crate::sse;
use crate::token::Identity;
use crate::validation::{create_malformed_error, validate_procedure_name};
use crate::wire::Format;

/// A request for the Server-Sent Events stream of one live query.
#[derive(Debug)]
pub struct WatchStreamRequest {
    /// The caller.
    pub identity: Identity,
    /// The query.
    pub query: WatchedQuery,
    /// The epoch of the last event that the client has received.
    pub previous_epoch: Option<Epoch>,
    /// As for an [`EventStreamRequest`](crate::core::EventStreamRequest).
    pub is_chunked: bool,
}

impl Core {
    /// Adds a Server-Sent Events connection that watches a query. The core writes its whole HTTP response.
    pub fn open_watch_stream(&mut self, now: Duration, request: WatchStreamRequest) -> ConnectionId {
        let id = self.open_http_stream(now, request.identity, request.is_chunked);
        self.connections[id].previous_epoch = request.previous_epoch;
        self.admit_connection(id);
        let watcher = Watcher { connection: id, frame_id: 0 };
        if self.connections[id].phase != Phase::Closing
            && let Err(error) = self.add_watch(watcher, request.query)
        {
            self.report_ended_watch(watcher, error);
        }
        id
    }

    /// Handles a `watch` frame. An error closes the connection.
    pub(in crate::core) fn handle_watch(
        &mut self,
        id: ConnectionId,
        frame_id: u64,
        query: WatchedQuery,
    ) -> Result<(), CallError> {
        let watcher = Watcher { connection: id, frame_id };
        if self.watches.find_key(watcher).is_some() {
            return Err(create_malformed_error(format!(
                "the connection already has a watch with the id {frame_id}"
            )));
        }
        let admission =
            validate_procedure_name(&query.name).and_then(|()| self.count_request(id, RequestClass::Join));
        if let Err(error) = admission.and_then(|()| self.add_watch(watcher, query)) {
            self.report_ended_watch(watcher, error);
        }
        Ok(())
    }

    fn add_watch(&mut self, watcher: Watcher, query: WatchedQuery) -> Result<(), CallError> {
        self.check_request_capacity()?;
        let connection = &self.connections[watcher.connection];
        if connection.is_draining(self.now) {
            return Err(DisconnectReason::ShuttingDown.to_error());
        }
        let auth = &connection.identity.auth;
        self.watches.add_watch(self.now, watcher, auth, query, |reservation, size_bytes| {
            self.room_pool.resize(reservation, size_bytes, || Caller::identify(auth, connection.address))
        })
    }

    pub(in crate::core) fn handle_unwatch(&mut self, id: ConnectionId, frame_id: u64) {
        if let Some(key) = self.watches.find_key(Watcher { connection: id, frame_id }) {
            self.watches.remove_watch(key);
        }
    }

    pub(in crate::core) fn handle_watch_response(&mut self, response: WatchResponse) {
        if let WatchResponse::Round(round) = &response
            && self.frontier.is_none_or(|frontier| frontier.epoch != round.cursor.epoch)
        {
            // Rounds are not in order with the restart of the event stream.
            for id in self.watches.list_connections() {
                self.disconnect(id, DisconnectReason::EpochChanged);
            }
        }
        self.watches.handle_response(self.now, response);
        self.dispatch_watch_outputs();
    }

    /// Queues the writes of the woken connections, and reports the ended watches.
    pub(in crate::core) fn dispatch_watch_outputs(&mut self) {
        self.watches.handle_timeout(self.now);
        while let Some(output) = self.watches.poll_output() {
            let (WatchOutput::Wake(id, _)
            | WatchOutput::Ended(Watcher { connection: id, .. }, _)
            | WatchOutput::RolledBack(id)) = output;
            let Some(connection) = self.connections.get_mut(id) else { continue };
            match output {
                WatchOutput::Wake(_, priority) => {
                    self.flush_queue.push(self.now, id, &mut connection.flush_state, priority)
                }
                WatchOutput::Ended(watcher, error) => self.report_ended_watch(watcher, *error),
                WatchOutput::RolledBack(_) => self.disconnect(id, DisconnectReason::EpochChanged),
            }
        }
    }

    fn report_ended_watch(&mut self, Watcher { connection: id, frame_id }: Watcher, error: CallError) {
        let connection = &self.connections[id];
        self.statistics.counts.overloaded_watch_count +=
            u64::from(error.system_code() == Some(SystemCode::Overloaded));
        if connection.format == Format::EventStream {
            match () {
                () if error.is_temporary() => self.close_after_refusal(id, error),
                () if connection.needs_response_head => self.refuse_http_stream(id, error),
                () => self.close_with_error(id, error, CloseCode::Policy),
            }
        } else if error.system_code() == Some(SystemCode::TokenRevoked) {
            self.close_revoked_connection(id, error);
        } else {
            let error = add_retry_hint(error, || self.rng.random_range(sse::RETRY_RANGE_MS));
            self.send_frame(
                id,
                &ServerFrame::Unwatched { id: frame_id, error: connection.describe_error(error) },
            );
        }
    }

    /// Appends the newest results to the outbox of connection `id`, which is about to be written to. It gets none
    /// while earlier output waits for its socket, or while its token is expired.
    pub(in crate::core) fn queue_watch_frames(&mut self, id: ConnectionId) {
        let connection = &self.connections[id];
        if !self.needs_watch_frames(id)
            || connection.stalled_since.is_some()
            || connection.outbox.len() > BATCH_BYTES
        {
            return;
        }
        let recipient = Recipient {
            encoding: connection.format.get_encoding(),
            is_admin: connection.identity.auth.is_admin(),
        };
        let frames =
            self.watches.take_frames(self.now, id, recipient, self.outbox_bytes < self.queue_limit_bytes / 2);
        // A watch that has just ended is not valid at the frames' `seq`, so its notice precedes them.
        self.dispatch_watch_outputs();
        if !frames.is_empty() {
            self.append_frames(id, Priority::Paced, false, |bytes| bytes.extend_from_slice(&frames));
        }
    }

    pub(in crate::core) fn needs_watch_frames(&self, id: ConnectionId) -> bool {
        self.watches.is_woken(id) && self.connections[id].suspension.is_none()
    }
}
