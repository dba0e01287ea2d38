//! Advances one connection's stream of events.

use curlew_types::{CallError, Cursor, Position, Seq};
use tungstenite::protocol::frame::coding::CloseCode;

use super::connection::Connection;
use super::grants::Refusal;
use super::history_queue::HistoryState;
use super::output::ConnectionId;
use super::schedule::{FlushState, Priority};
use super::shard::ShardState;
use super::write_buffer::BATCH_BYTES;
use super::{closing, heartbeats, outbox};
use crate::wire::{Format, RunEnd};

/// Events that wait behind other frames get as many bytes as those have, up to this size.
const MAX_TURN_BYTES: usize = 1 << 20;

/// Ends each refused membership of connection `id` whose events through its hold have been written.
pub(super) fn end_refused_memberships(shard: &mut ShardState, id: ConnectionId) {
    let Some(frontier) = shard.stream.get_frontier() else { return };
    let (mut refusals, mut keys, mut gap_rooms, mut gap_seq) = (Vec::new(), Vec::new(), Vec::new(), Seq(0));
    for (membership, through, Refusal { error, seq }) in shard.grants.list_refusals(id) {
        // A client holds the events of an open record until its end, and discards those of a room that it has left.
        let Connection { listener, has_open_record, .. } = &shard.connections[id];
        let (_, key) = shard.rooms.get_membership(membership);
        // No check of this listener continues a paused room.
        let through = match shard.rooms.get_pause(key) {
            Some(pause) if pause.has_permit || !shard.rooms.needs_history(listener) => {
                through.min(pause.position)
            }
            Some(_) => through.min(listener.position),
            None => through,
        };
        if listener.position >= through
            || (frontier.position >= through && !shard.rooms.is_unread(membership) && !has_open_record)
        {
            refusals.push((shard.rooms.get_address(key), error.clone()));
            keys.push(key);
            if through < Position::end_of(*seq) {
                gap_rooms.push(shard.rooms.get_address(key));
                gap_seq = gap_seq.max(*seq);
            }
        } else if frontier.position < through {
            shard.stream.add_position_waiter(through, id);
        }
    }
    let Some((_, last_error)) = refusals.last().cloned() else { return };
    if shard.connections[id].has_open_record {
        heartbeats::send_heartbeat(shard, id);
    }
    closing::leave_rooms(shard, id, &keys);
    outbox::send_withdrawal_gap(shard, id, gap_rooms, gap_seq);
    outbox::send_left_frames(shard, id, refusals);
    let connection = &shard.connections[id];
    // An event stream cannot join another room.
    if connection.format == Format::EventStream && connection.listener.get_room_count() == 0 {
        closing::close_with_error(shard, id, last_error, CloseCode::Policy);
    }
    continue_stream(shard, id, Priority::Urgent);
}

/// Returns whether connection `id` may have unread events through `end`, in the room buffers or in a paused room, and no
/// earlier one is missing. A revoked token gets no new permit, so its listener does not wait for a room without one.
pub(super) fn has_pending_events(shard: &ShardState, id: ConnectionId, end: Position) -> bool {
    let listener = &shard.connections[id].listener;
    let iterate_pauses = || shard.rooms.iterate_pauses(listener).filter(|pause| pause.position < end);
    (shard.rooms.has_unread_through(listener, end) || iterate_pauses().next().is_some())
        && !shard.rooms.needs_history(listener)
        && iterate_pauses().all(|pause| pause.has_permit)
}

/// Closes connection `id` if it is revoked, and its last events have been written or their deadline has passed.
pub(super) fn end_revoked_stream(shard: &mut ShardState, id: ConnectionId) {
    if let Some(last_events) =
        shard.connections.get(id).and_then(|connection| connection.last_events.as_ref())
        && (shard.now >= last_events.deadline
            || last_events.through.is_some_and(|end| !has_pending_events(shard, id, end)))
    {
        queue_buffered_events(shard, id);
        closing::close_revoked_connection(shard, id, CallError::from_revocation());
    }
}

/// Returns `limit` if the room buffers have events of connection `id` before it, and encodes those.
fn prepare_buffered_events(
    shard: &mut ShardState,
    id: ConnectionId,
    limit: Option<Cursor>,
) -> Option<Position> {
    let Connection { listener, format, .. } = &shard.connections[id];
    let limit = limit.filter(|limit| {
        listener.has_unread() && listener.position < limit.position && !shard.rooms.needs_history(listener)
    })?;
    shard.rooms.encode_unread_rooms(listener, *format, limit);
    Some(limit.position)
}

/// Appends one batch of the events of connection `id` through `limit` to the write buffer.
fn assemble_events(shard: &mut ShardState, id: ConnectionId, limit: Position) {
    let connection = &shard.connections[id];
    shard.write_buffer.append_events(connection, &shard.rooms, limit, |size_bytes| {
        shard.output_pool.request_capacity(shard.now, id, connection.outbox.len(), size_bytes)
    });
}

/// Moves the listener of connection `id` past the runs that start in the first `taken_bytes` of the write buffer, and
/// queues the rest of the last one.
fn advance_listener(shard: &mut ShardState, id: ConnectionId, limit: Position, taken_bytes: usize) {
    let Connection { listener, outbox, has_open_record, .. } = &mut shard.connections[id];
    if let Some((position, end, rest)) = shard.write_buffer.find_last_started(taken_bytes) {
        (listener.position, *has_open_record) = (position, end == RunEnd::InsideRecord);
        if !rest.is_empty() {
            outbox.append(&mut shard.output_pool, |bytes| bytes.extend_from_slice(rest));
            outbox.mark_events();
        }
    }
    if taken_bytes == shard.write_buffer.as_slice().len() && shard.write_buffer.is_complete() {
        listener.position = limit;
    }
}

/// Appends one batch of the events that connection `id` is owed to its outbox, and returns its size.
pub(super) fn queue_buffered_events(shard: &mut ShardState, id: ConnectionId) -> usize {
    heartbeats::queue_new_branch(shard, id);
    let Some(limit) = prepare_buffered_events(shard, id, shard.get_stream_limit(id)) else { return 0 };
    shard.write_buffer.clear();
    assemble_events(shard, id, limit);
    let size_bytes = shard.write_buffer.as_slice().len();
    if size_bytes == 0 || !shard.request_output_capacity(id, size_bytes) {
        return 0;
    }
    let connection = &mut shard.connections[id];
    // The batch's messages are split already.
    connection
        .outbox
        .append(&mut shard.output_pool, |bytes| bytes.extend_from_slice(shard.write_buffer.as_slice()));
    connection.outbox.mark_events();
    shard.flush_queue.push(shard.now, id, &mut connection.flush_state, Priority::Backlog);
    advance_listener(shard, id, limit, size_bytes);
    shard.rooms.park_memberships(&mut shard.connections[id].listener);
    size_bytes
}

/// Gives the events of connection `id` their turn behind the other frames in its outbox, once its previous events are
/// written. Replies that keep the outbox from emptying would otherwise overtake them without end.
pub(super) fn queue_events_behind_frames(shard: &mut ShardState, id: ConnectionId) {
    let Connection { outbox, listener, .. } = &shard.connections[id];
    if outbox.is_empty() || outbox.has_events() {
        return;
    }
    if shard.rooms.needs_history(listener) {
        return schedule_unread_events(shard, id, Priority::Backlog);
    }
    let mut remaining_bytes = outbox.len().min(MAX_TURN_BYTES);
    while remaining_bytes > 0
        && let queued_bytes @ 1.. = queue_buffered_events(shard, id)
    {
        remaining_bytes = remaining_bytes.saturating_sub(queued_bytes);
    }
}

/// Makes one write with the start of the outbox of connection `id`, and with its events up to `limit` if they fit.
/// Returns whether the socket took all of that write.
pub(super) fn write_through(
    shard: &mut ShardState,
    id: ConnectionId,
    limit: Option<Cursor>,
    write: &mut impl FnMut(ConnectionId, &[u8]) -> usize,
) -> bool {
    heartbeats::queue_new_branch(shard, id);
    let limit = limit.filter(|_| shard.connections[id].outbox.len() < BATCH_BYTES);
    let event_limit = prepare_buffered_events(shard, id, limit);
    let outbox = &shard.connections[id].outbox;
    let bytes = if let Some(bytes) = outbox.as_slice().filter(|_| event_limit.is_none()) {
        bytes
    } else {
        shard.write_buffer.clear();
        shard.write_buffer.append_outbox(outbox, &shard.output_pool);
        if let Some(limit) = event_limit {
            assemble_events(shard, id, limit);
        }
        shard.write_buffer.as_slice()
    };
    let written_bytes = if bytes.is_empty() { 0 } else { write(id, bytes) };
    let is_written = written_bytes == bytes.len();
    let connection = &mut shard.connections[id];
    if written_bytes > 0 || is_written {
        shard.statistics.stalled_count -= usize::from(connection.stalled_since.take().is_some());
    }
    shard.statistics.counts.written_bytes += written_bytes as u64;
    shard.statistics.finish_delivery(id, written_bytes > 0);
    connection.outbox.consume(&mut shard.output_pool, written_bytes.min(connection.outbox.len()));
    if let Some(limit) = event_limit {
        advance_listener(shard, id, limit, written_bytes);
    }
    shard.rooms.park_memberships(&mut shard.connections[id].listener);
    is_written
}

/// Arranges for connection `id` to get its next events, from the buffers or from the history.
pub(super) fn continue_stream(shard: &mut ShardState, id: ConnectionId, priority: Priority) {
    let Some(connection) = shard.connections.get_mut(id) else { return };
    if !connection.listener.has_unread() {
        if connection.has_open_record {
            end_open_record(shard, id);
        }
        return;
    }
    // The flush that ends the block continues the stream.
    if connection.flush_state != FlushState::Blocked {
        schedule_unread_events(shard, id, priority);
    }
}

fn schedule_unread_events(shard: &mut ShardState, id: ConnectionId, priority: Priority) {
    // The flush that retries a waiter continues the stream.
    if shard.output_pool.is_waiting(id) {
        return;
    }
    let connection = &mut shard.connections[id];
    let position = connection.listener.position;
    let is_held = |membership| shard.grants.get_hold(&[membership]).is_some_and(|hold| hold <= position);
    if shard.grants.has_holds() && connection.listener.has_held_membership(is_held) {
        return;
    }
    let limit = shard.get_stream_limit(id);
    let connection = &mut shard.connections[id];
    if limit.is_none_or(|limit| connection.listener.position >= limit.position) {
        return;
    }
    connection.listener.is_history_reader = shard.rooms.needs_history(&connection.listener);
    if !connection.listener.is_history_reader {
        shard.flush_queue.push(shard.now, id, &mut connection.flush_state, priority);
    } else if connection.history_state == HistoryState::Idle
        && !connection.outbox.has_events()
        && shard.rooms.iterate_pauses(&connection.listener).all(|pause| pause.has_permit)
    {
        // Otherwise the flush that writes the previous events gets here, so a stalled listener reads no pages.
        connection.history_state = HistoryState::Queued;
        shard.history.push(id);
    }
}

/// Tells connection `id`, which has no event to read, that its open record has ended, or waits for an end.
/// This is rare: the record's last event usually says so, but a page or a resume may stop just short of
/// the end, and a room with more of its events may be left.
fn end_open_record(shard: &mut ShardState, id: ConnectionId) {
    let Some(limit) = shard.get_stream_limit(id) else { return };
    let connection = &mut shard.connections[id];
    let position = connection.listener.position.max(limit.position);
    if connection.listener.get_room_count() == 0 {
        connection.has_open_record = false;
    } else if position.is_record_end() {
        heartbeats::send_heartbeat(shard, id);
    } else {
        shard.stream.add_position_waiter(Position::end_of(position.seq), id);
    }
}
