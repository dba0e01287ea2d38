//! Passes requests from the core's connections to [`Watches`](super::Watches), and its outputs back to them.

use std::time::Duration;

use curlew_protocol::frame::ServerFrame;
use curlew_protocol::watch_link::WatchResponse;
use curlew_types::{CallError, Epoch, SystemCode};
use rand::Rng;
use tungstenite::protocol::frame::coding::CloseCode;

use super::connection::Phase;
use super::output::{ConnectionId, DisconnectReason};
use super::schedule::Priority;
use super::shard::ShardState;
use super::watches::{Recipient, WatchOutput, WatchedQuery, Watcher};
use super::{admission, closing, outbox};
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

pub(super) fn open_watch_stream(
    shard: &mut ShardState,
    now: Duration,
    request: WatchStreamRequest,
) -> ConnectionId {
    let id = admission::open_http_stream(shard, now, request.identity, request.is_chunked);
    shard.connections[id].previous_epoch = request.previous_epoch;
    admission::admit_connection(shard, id);
    let watcher = Watcher { connection: id, frame_id: 0 };
    if shard.connections[id].phase != Phase::Closing
        && let Err(error) = add_watch(shard, watcher, request.query)
    {
        report_ended_watch(shard, watcher, error);
    }
    id
}

/// Handles a `watch` frame. An error closes the connection.
pub(super) fn handle_watch(
    shard: &mut ShardState,
    id: ConnectionId,
    frame_id: u64,
    query: WatchedQuery,
) -> Result<(), CallError> {
    let watcher = Watcher { connection: id, frame_id };
    if shard.watches.find_key(watcher).is_some() {
        return Err(create_malformed_error(format!(
            "the connection already has a watch with the id {frame_id}"
        )));
    }
    let admission =
        validate_procedure_name(&query.name).and_then(|()| shard.count_request(id, RequestClass::Join));
    if let Err(error) = admission.and_then(|()| add_watch(shard, watcher, query)) {
        report_ended_watch(shard, watcher, error);
    }
    Ok(())
}

fn add_watch(shard: &mut ShardState, watcher: Watcher, query: WatchedQuery) -> Result<(), CallError> {
    shard.check_request_capacity()?;
    let connection = &shard.connections[watcher.connection];
    if connection.is_draining(shard.now) {
        return Err(DisconnectReason::ShuttingDown.to_error());
    }
    let auth = &connection.identity.auth;
    shard.watches.add_watch(shard.now, watcher, auth, query, |reservation, size_bytes| {
        shard.room_pool.resize(reservation, size_bytes, || Caller::identify(auth, connection.address))
    })
}

pub(super) fn handle_unwatch(shard: &mut ShardState, id: ConnectionId, frame_id: u64) {
    if let Some(key) = shard.watches.find_key(Watcher { connection: id, frame_id }) {
        shard.watches.remove_watch(key);
    }
}

pub(super) fn handle_watch_response(shard: &mut ShardState, response: WatchResponse) {
    if let WatchResponse::Round(round) = &response
        && shard.stream.get_frontier().is_none_or(|frontier| frontier.epoch != round.cursor.epoch)
    {
        // Rounds are not in order with the restart of the event stream.
        for id in shard.watches.list_connections() {
            closing::disconnect(shard, id, DisconnectReason::EpochChanged);
        }
    }
    shard.watches.handle_response(shard.now, response);
    dispatch_watch_outputs(shard);
}

/// Queues the writes of the woken connections, and reports the ended watches.
pub(super) fn dispatch_watch_outputs(shard: &mut ShardState) {
    shard.watches.handle_timeout(shard.now);
    while let Some(output) = shard.watches.poll_output() {
        let (WatchOutput::Wake(id, _)
        | WatchOutput::Ended(Watcher { connection: id, .. }, _)
        | WatchOutput::RolledBack(id)) = output;
        let Some(connection) = shard.connections.get_mut(id) else { continue };
        match output {
            WatchOutput::Wake(_, priority) => {
                shard.flush_queue.push(shard.now, id, &mut connection.flush_state, priority)
            }
            WatchOutput::Ended(watcher, error) => report_ended_watch(shard, watcher, *error),
            WatchOutput::RolledBack(_) => closing::disconnect(shard, id, DisconnectReason::EpochChanged),
        }
    }
}

fn report_ended_watch(
    shard: &mut ShardState,
    Watcher { connection: id, frame_id }: Watcher,
    error: CallError,
) {
    let connection = &shard.connections[id];
    shard.statistics.counts.overloaded_watch_count +=
        u64::from(error.system_code() == Some(SystemCode::Overloaded));
    if connection.format == Format::EventStream {
        match () {
            () if error.is_temporary() => closing::close_after_refusal(shard, id, error),
            () if connection.needs_response_head => closing::refuse_http_stream(shard, id, error),
            () => closing::close_with_error(shard, id, error, CloseCode::Policy),
        }
    } else if error.system_code() == Some(SystemCode::TokenRevoked) {
        closing::close_after_revoked_watch(shard, id, error);
    } else {
        let error = add_retry_hint(error, || shard.rng.random_range(sse::RETRY_RANGE_MS));
        outbox::send_frame(
            shard,
            id,
            &ServerFrame::Unwatched { id: frame_id, error: connection.describe_error(error) },
        );
    }
}

/// Appends the newest results to the outbox of connection `id`, which is about to be written to. It gets none
/// while its previous ones wait for its socket, or while its token is expired. Later replies cannot overtake them.
pub(super) fn queue_watch_frames(shard: &mut ShardState, id: ConnectionId) {
    let connection = &shard.connections[id];
    if !needs_watch_frames(shard, id) || connection.outbox.has_watch_frames() {
        return;
    }
    let recipient = Recipient {
        encoding: connection.format.get_encoding(),
        is_admin: connection.identity.auth.is_admin(),
    };
    let has_capacity = |size_bytes| shard.output_pool.has_capacity(connection.outbox.len(), size_bytes);
    let (frames, required_bytes) = shard.watches.take_frames(shard.now, id, recipient, has_capacity);
    // A watch that has just ended is not valid at the frames' `seq`, so its notice precedes them.
    dispatch_watch_outputs(shard);
    if !frames.is_empty() {
        outbox::append_frames(shard, id, Priority::Paced, false, |bytes| bytes.extend_from_slice(&frames));
        shard.connections[id].outbox.mark_watch_frames();
    }
    // As a waiter, it makes the pool evict its holders. The postponed watches have their own retry.
    shard.request_output_capacity(id, required_bytes);
}

pub(super) fn needs_watch_frames(shard: &ShardState, id: ConnectionId) -> bool {
    shard.watches.is_woken(id) && shard.connections[id].suspension.is_none()
}
