//! Queues frames for a connection.

use curlew_protocol::Encoding;
use curlew_protocol::field_types::read_field_types;
use curlew_protocol::frame::ServerFrame;
use curlew_types::{CallError, CallResult, Cursor, GapReason, Payload, Position, RoomAddress, Seq};
use rand::Rng;

use super::connection::Phase;
use super::deadlines;
use super::output::ConnectionId;
use super::rooms::RoomKey;
use super::schedule::Priority;
use super::shard::ShardState;
use super::write_buffer::BATCH_BYTES;
use crate::rate_limits::add_retry_hint;
use crate::splitting::split_large_messages;
use crate::sse;
use crate::sse::RETRY_RANGE_MS;
use crate::wire::Format;

/// Tells connection `id` that it may lack permitted events through record `seq` of the `rooms` that now refuse it.
/// Whether there are such events must not matter, since they may also follow the withdrawal.
pub(super) fn send_withdrawal_gap(
    shard: &mut ShardState,
    id: ConnectionId,
    rooms: Vec<RoomAddress>,
    seq: Seq,
) {
    if !rooms.is_empty() {
        send_frame(shard, id, &ServerFrame::Gap { rooms, reason: GapReason::HistoryExpired, seq });
    }
}

/// Queues the `joined` frame from whose `cursor` the stream of connection `id` continues.
pub(super) fn send_joined(
    shard: &mut ShardState,
    id: ConnectionId,
    frame_id: u64,
    cursor: Cursor,
    result: Option<Payload>,
) {
    let connection = &mut shard.connections[id];
    connection.has_open_record = connection.features.record_ends && !cursor.position.is_record_end();
    let needs_types =
        connection.features.field_types && connection.format == Format::WebSocket(Encoding::Json);
    // An invalid result fails when the frame is encoded.
    let field_types = result.as_ref().filter(|_| needs_types).and_then(|rows| read_field_types(rows).ok());
    let seq = cursor.position.seq;
    send_frame(shard, id, &ServerFrame::Joined { id: frame_id, result, field_types, seq, cursor });
}

/// Queues `frame` behind the events that connection `id` has been given so far.
pub(super) fn send_frame(shard: &mut ShardState, id: ConnectionId, frame: &ServerFrame) {
    let (format, needs_retry) =
        (shard.connections[id].format, matches!(frame, ServerFrame::Unavailable { .. }));
    shard.statistics.counts.gap_count += u64::from(matches!(frame, ServerFrame::Gap { .. }));
    append_frames(shard, id, Priority::Urgent, needs_retry, |bytes| format.encode_frame(frame, bytes));
}

/// Lets `write` append frames for connection `id`. An event stream's first ones follow its response's head and a
/// `retry` field, which `needs_retry` repeats.
pub(super) fn append_frames(
    shard: &mut ShardState,
    id: ConnectionId,
    priority: Priority,
    needs_retry: bool,
    write: impl FnOnce(&mut Vec<u8>),
) {
    let connection = &shard.connections[id];
    let (needs_head, is_chunked) = (connection.needs_response_head, connection.is_chunked);
    let needs_retry = connection.format == Format::EventStream && (needs_head || needs_retry);
    if needs_head {
        append_output(shard, id, priority, |bytes| sse::write_head(is_chunked, bytes));
        let connection = &mut shard.connections[id];
        connection.needs_response_head = false;
        if connection.is_accepted() {
            shard.presence.set_identity(id, &connection.identity.auth);
        }
    }
    let retry_ms = needs_retry.then(|| shard.rng.random_range(sse::RETRY_RANGE_MS));
    append_output(shard, id, priority, |bytes| {
        if let Some(retry_ms) = retry_ms {
            sse::write_retry(retry_ms, bytes);
        }
        write(bytes);
    });
}

/// Lets `write` append to the outbox of connection `id`, unless it already holds its last frame.
pub(super) fn append_output(
    shard: &mut ShardState,
    id: ConnectionId,
    priority: Priority,
    write: impl FnOnce(&mut Vec<u8>),
) {
    let connection = &mut shard.connections[id];
    if connection.phase == Phase::Closing {
        return;
    }
    let splits_messages = connection.features.progress;
    let is_chunk = connection.is_chunked && !connection.needs_response_head;
    connection.outbox.append(&mut shard.output_pool, |bytes| {
        let start = bytes.len();
        write(bytes);
        if splits_messages {
            split_large_messages(bytes, start);
        } else if is_chunk {
            sse::frame_chunk(bytes, start);
        }
    });
    shard.flush_queue.push(shard.now, id, &mut connection.flush_state, priority);
    if connection.outbox.len() > BATCH_BYTES {
        deadlines::update_timer(shard, id);
    }
}

pub(super) fn send_left_frames(
    shard: &mut ShardState,
    id: ConnectionId,
    refusals: Vec<(RoomAddress, CallError)>,
) {
    for (room, error) in refusals {
        let error = shard.connections[id].describe_error(error);
        send_frame(shard, id, &ServerFrame::Left { room, error });
    }
}

pub(super) fn send_reply(
    shard: &mut ShardState,
    connection_id: ConnectionId,
    id: u64,
    result: CallResult,
    cursor: Option<Cursor>,
) {
    let (result, error) = match result {
        Ok(payload) => (Some(payload), None),
        Err(error) => {
            let error = add_retry_hint(error, || shard.rng.random_range(RETRY_RANGE_MS));
            (None, Some(shard.connections[connection_id].describe_error(error)))
        }
    };
    let seq = cursor.map(|cursor| cursor.position.seq);
    send_frame(shard, connection_id, &ServerFrame::Reply { id, result, error, seq, cursor });
}

/// Sends a gap notice for rooms of connection `id`, unless its stream starts after the gap.
pub(super) fn send_gap(
    shard: &mut ShardState,
    id: ConnectionId,
    keys: &[RoomKey],
    through: Seq,
    reason: GapReason,
) {
    if !keys.is_empty() && Position::end_of(through) > shard.connections[id].listener.position {
        let rooms = keys.iter().map(|&key| shard.rooms.get_address(key)).collect();
        send_frame(shard, id, &ServerFrame::Gap { rooms, reason, seq: through });
    }
}
