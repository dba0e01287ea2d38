//! Ends connections, and releases their rooms and watches.

use std::time::Duration;

use curlew_protocol::frame::{ErrorBody, ServerFrame};
use curlew_types::{CallError, Position, SystemCode};
use tungstenite::protocol::frame::coding::CloseCode;

use super::connection::{LastEvents, Phase};
use super::history_queue::HistoryState;
use super::output::{ConnectionId, DisconnectReason, Output};
use super::rooms::RoomKey;
use super::schedule::Priority;
use super::shard::ShardState;
use super::{deadlines, outbox};
use crate::wire::Format;
use crate::{sse, websocket};

/// How long a revoked connection waits for its last events.
const LAST_EVENTS_TIMEOUT: Duration = Duration::from_secs(1);

/// Answers the Server-Sent Events connection `id`, which has no response yet, with the status of `error`.
pub(super) fn refuse_http_stream(shard: &mut ShardState, id: ConnectionId, error: CallError) {
    let is_admin = shard.connections[id].identity.auth.is_admin();
    outbox::append_output(shard, id, Priority::Urgent, |bytes| sse::write_refusal(error, is_admin, bytes));
    begin_closing(shard, id);
}

/// Makes connection `id` take no more requests from `drain_at` on, and close once it has their answers.
pub(super) fn drain_connection(shard: &mut ShardState, id: ConnectionId, drain_at: Duration) {
    let connection = &mut shard.connections[id];
    connection.drain_at = Some(connection.drain_at.map_or(drain_at, |earlier| earlier.min(drain_at)));
    deadlines::update_timer(shard, id);
    close_if_drained(shard, id);
}

pub(super) fn close_if_drained(shard: &mut ShardState, id: ConnectionId) {
    let connection = &shard.connections[id];
    if connection.call_count > 0 || connection.operations.is_some() || connection.last_events.is_some() {
        return;
    }
    if connection.is_revoked {
        close_with_error(shard, id, CallError::from_revocation(), CloseCode::Policy);
    } else if connection.is_draining(shard.now) && !connection.has_messages_behind_refresh() {
        disconnect(shard, id, DisconnectReason::ShuttingDown);
    }
}

/// Ends every connection that has passed `hello`. The others are refused when it arrives.
pub(super) fn disconnect_all(shard: &mut ShardState, reason: DisconnectReason) {
    for id in shard.connections.keys().collect::<Vec<_>>() {
        if shard.connections[id].phase != Phase::AwaitingHello {
            disconnect(shard, id, reason);
        }
    }
}

/// Tells connection `id` to resume elsewhere, and closes it.
pub(super) fn disconnect(shard: &mut ShardState, id: ConnectionId, reason: DisconnectReason) {
    if shard.connections[id].phase != Phase::Closing {
        shard.statistics.count_disconnection(reason.as_str());
    }
    if !matches!(reason, DisconnectReason::HeartbeatTimeout | DisconnectReason::SlowConsumer) {
        shard.presence.remove_connection(shard.now, id, true);
    }
    outbox::send_frame(shard, id, &reason.to_frame());
    close_with_code(shard, id, CloseCode::Away);
}

/// Tells connection `id` what is wrong with its token or its frames, and closes it.
pub(super) fn close_with_error(shard: &mut ShardState, id: ConnectionId, error: CallError, code: CloseCode) {
    outbox::send_frame(shard, id, &ServerFrame::Closed { error: ErrorBody::new(error, false) });
    close_with_code(shard, id, code);
}

pub(super) fn close_with_code(shard: &mut ShardState, id: ConnectionId, code: CloseCode) {
    if shard.connections[id].format != Format::EventStream {
        outbox::append_output(shard, id, Priority::Urgent, |bytes| websocket::write_close(code, bytes));
    } else if std::mem::take(&mut shard.connections[id].is_chunked) {
        outbox::append_output(shard, id, Priority::Urgent, |bytes| bytes.extend_from_slice(sse::LAST_CHUNK));
    }
    begin_closing(shard, id);
}

fn begin_closing(shard: &mut ShardState, id: ConnectionId) {
    release_rooms(shard, id);
    shard.watches.remove_connection(id);
    shard.stream.remove_start_waiter(id);
    // A client that follows an advice closes this connection itself, maybe before its new gateway has reported it.
    shard.presence.remove_connection(shard.now, id, shard.moves.may_be_moving(id));
    shard.moves.remove_connection(id);
    let connection = &mut shard.connections[id];
    connection.phase = Phase::Closing;
    (connection.reader, connection.input_reservation) = Default::default();
    (connection.pending_token, connection.deferred_messages) = (None, None);
}

pub(super) fn finish_connection(shard: &mut ShardState, id: ConnectionId, is_graceful: bool) {
    remove_connection(shard, id);
    shard.outputs.push(Output::Close { connection: id, is_graceful });
}

pub(super) fn remove_connection(shard: &mut ShardState, id: ConnectionId) {
    if shard.connections.contains_key(id) {
        begin_closing(shard, id);
    }
    if let Some(mut connection) = shard.connections.remove(id) {
        shard.flush_queue.end_loan(&mut connection.flush_state);
        shard.timers.remove(&(connection.timer_at, id));
        shard.config.connections.decrement();
        connection.outbox.release_memory(&mut shard.output_pool);
        shard.statistics.stalled_count -= usize::from(connection.stalled_since.is_some());
        shard.statistics.finish_delivery(id, false);
    }
}

/// Ends connection `id`, whose token is invalid or could not be checked. A suspended one may replace a token
/// that has expired behind its large message.
pub(super) fn refuse_token(shard: &mut ShardState, id: ConnectionId, error: CallError) {
    if let Some(suspension) = &mut shard.connections[id].suspension
        && error.system_code() == Some(SystemCode::TokenExpired)
    {
        suspension.token_due_ms = shard.upstream.get_cluster_time_ms(shard.now);
        suspension.backlog_end_ms = None;
        return outbox::send_frame(shard, id, &ServerFrame::Progress { needs_token: true });
    }
    match DisconnectReason::from_token_error(&error) {
        Some(reason) => disconnect(shard, id, reason),
        None => close_with_error(shard, id, error, CloseCode::Policy),
    }
}

pub(super) fn leave_rooms(shard: &mut ShardState, id: ConnectionId, keys: &[RoomKey]) {
    let connection = &mut shard.connections[id];
    for membership in keys.iter().filter_map(|&key| connection.listener.find_membership(key)) {
        shard.grants.remove_membership(id, membership);
    }
    if !keys.is_empty() {
        connection.history_state = HistoryState::Idle;
        shard.rooms.remove_member(&mut connection.listener, keys);
    }
    connection.shrink_room_reservation();
}

/// Ends connection `id`. No frame refuses a leave or a check, and the stream must not go on as if it had been done.
pub(super) fn close_after_refusal(shard: &mut ShardState, id: ConnectionId, error: CallError) {
    let reason = match error.system_code() {
        _ if error.http_status() == 401 => return close_with_error(shard, id, error, CloseCode::Policy),
        Some(SystemCode::Overloaded) => DisconnectReason::Overloaded,
        Some(SystemCode::UnknownEpoch) => DisconnectReason::UnknownEpoch,
        _ if shard.connections[id].is_draining(shard.now) => DisconnectReason::ShuttingDown,
        _ => shard.service.get_call_refusal().unwrap_or(DisconnectReason::Unreachable),
    };
    disconnect(shard, id, reason);
}

/// Cancels the operations of connection `id` and removes it from its rooms.
fn release_rooms(shard: &mut ShardState, id: ConnectionId) {
    let connection = &mut shard.connections[id];
    connection.last_events = None;
    if let Some(running) = connection.operations.take().and_then(|queue| queue.running) {
        running.rooms.into_iter().for_each(|key| shard.rooms.release(key));
    }
    let keys: Vec<_> = connection.listener.iterate_rooms().collect();
    leave_rooms(shard, id, &keys);
}

/// Closes connection `id` once its calls are answered. One of them may have caused the revocation.
pub(super) fn close_revoked_connection(shard: &mut ShardState, id: ConnectionId, error: CallError) {
    let connection = &shard.connections[id];
    if connection.phase == Phase::Open && connection.call_count > 0 {
        mark_revoked(shard, id);
        release_rooms(shard, id);
    } else {
        close_with_error(shard, id, error, CloseCode::Policy);
    }
}

/// Ends connection `id`, one of whose watches has ended with the revocation `error`. That notice can overtake the events
/// through the revoking record, so a listener waits until the stream reports the revocation too.
pub(super) fn close_after_revoked_watch(shard: &mut ShardState, id: ConnectionId, error: CallError) {
    let connection = &shard.connections[id];
    if connection.last_events.is_some() || connection.can_await_last_events() {
        await_last_events(shard, id, None);
    } else {
        close_revoked_connection(shard, id, error);
    }
}

/// Keeps only the rooms of the revoked connection `id`, with their holds, until it has the events through `through`.
/// A later call moves neither a known `through` nor the deadline.
pub(super) fn await_last_events(shard: &mut ShardState, id: ConnectionId, through: Option<Position>) {
    let create_default = || Box::new(LastEvents { through, deadline: shard.now + LAST_EVENTS_TIMEOUT });
    let last_events = shard.connections[id].last_events.get_or_insert_with(create_default);
    last_events.through = last_events.through.or(through);
    mark_revoked(shard, id);
    deadlines::update_timer(shard, id);
}

/// Makes connection `id` ignore its input, and ends its watches.
fn mark_revoked(shard: &mut ShardState, id: ConnectionId) {
    let connection = &mut shard.connections[id];
    connection.is_revoked = true;
    (connection.pending_token, connection.deferred_messages) = (None, None);
    shard.watches.remove_connection(id);
}
