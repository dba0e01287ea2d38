//! Tells a connection its position in the stream, and whether it is behind.

use curlew_protocol::frame::ServerFrame;
use curlew_types::Cursor;

use super::connection::{Connection, Phase};
use super::output::ConnectionId;
use super::schedule::FlushState;
use super::shard::ShardState;
use super::{deadlines, outbox};
use crate::wire::Format;

/// A client may ping without reading. Past this many unread rooms, a blocked connection is therefore taken to be owed
/// an event right after its position, which needs no search.
const MAX_SEARCHED_ROOM_COUNT: usize = 16;

pub(super) fn send_heartbeat(shard: &mut ShardState, id: ConnectionId) {
    answer_ping(shard, id, None);
}

/// Sends a heartbeat. A client that gives a `ping_id` measures its stream's age, so the shard does too.
pub(super) fn answer_ping(shard: &mut ShardState, id: ConnectionId, ping_id: Option<u64>) {
    if ping_id.is_some() {
        shard.upstream.probe_stream(shard.now);
    }
    if let Some(heartbeat) = create_heartbeat(shard, id, ping_id) {
        outbox::send_frame(shard, id, &heartbeat);
    }
}

/// Returns the heartbeat that the caller must queue for connection `id`, if that is open.
fn create_heartbeat(shard: &mut ShardState, id: ConnectionId, ping_id: Option<u64>) -> Option<ServerFrame> {
    let connection = &shard.connections[id];
    // The limit costs time in proportion to the unread rooms, and matters only if there is none.
    let limit = if connection.listener.has_unread() {
        shard.stream.get_frontier()
    } else {
        shard.get_stream_limit(id)
    };
    let heartbeat_at = deadlines::get_next_heartbeat_time(shard);
    let connection = &mut shard.connections[id];
    connection.heartbeat_at = heartbeat_at;
    let limit = limit.filter(|_| connection.phase == Phase::Open && !connection.needs_response_head)?;
    let listener = &mut connection.listener;
    listener.skip_to(limit.position);
    // Clients compare cursors by `seq`, so a heartbeat has none inside a record.
    let has_cursor = listener.get_room_count() > 0 && listener.position.is_record_end();
    let cursor = has_cursor.then_some(Cursor { position: listener.position, ..limit });
    let is_event_stream = connection.format == Format::EventStream;
    let cursor =
        cursor.or_else(|| is_event_stream.then(|| shard.watches.confirm_stream_cursor(id, limit))?);
    connection.has_open_record &= !has_cursor;
    let time_ms = shard.upstream.get_cluster_time_ms(shard.now);
    let seq = cursor.map(|cursor| cursor.position.seq);
    connection.needs_branch = false;
    let branch = limit.branch.filter(|branch| branch.is_random());
    Some(ServerFrame::Heartbeat { seq, cursor, branch, time_ms, behind: is_behind(shard, id), ping_id })
}

/// Returns whether connection `id` may lack an event or a result that is over a second old, even after it has read
/// its outbox.
fn is_behind(shard: &ShardState, id: ConnectionId) -> bool {
    !shard.upstream.is_stream_current(shard.now)
        || shard.upstream.follows_pause(shard.now, shard.now.saturating_sub(shard.next_tick_at))
        // It has lost its rooms and watches, and hears of that only after its last reply.
        || shard.connections[id].is_revoked
        || shard.watches.has_overdue_frames(shard.now, id)
        || has_overdue_events(shard, &shard.connections[id])
}

/// A heartbeat overtakes the events that wait for the socket, the output pool, a hot room's turn, a join or an access
/// check.
fn has_overdue_events(shard: &ShardState, Connection { listener, flush_state, .. }: &Connection) -> bool {
    let overdue_position = shard.upstream.get_overdue_position(shard.now);
    if *flush_state == FlushState::Blocked && listener.get_unread().len() > MAX_SEARCHED_ROOM_COUNT {
        return overdue_position.is_some_and(|end| listener.position < end);
    }
    let is_paused_before = |end| shard.rooms.iterate_pauses(listener).any(|pause| pause.position < end);
    shard.rooms.needs_history(listener)
        || overdue_position
            .is_some_and(|end| shard.rooms.has_unread_through(listener, end) || is_paused_before(end))
}

/// Names a new branch ahead of the next events of connection `id`, in the same write. An election therefore
/// causes no write by itself.
pub(super) fn queue_new_branch(shard: &mut ShardState, id: ConnectionId) {
    let connection = &shard.connections[id];
    if connection.needs_branch
        && connection.listener.has_unread()
        && let Some(heartbeat) = create_heartbeat(shard, id, None)
    {
        let connection = &mut shard.connections[id];
        let format = connection.format;
        connection.outbox.append(&mut shard.output_pool, |bytes| format.encode_frame(&heartbeat, bytes));
    }
}

/// Names the branch of `version` in all later cursors if it is a newer one.
pub(super) fn observe_branch(shard: &mut ShardState, version: Cursor) {
    if !shard.stream.update_branch(version) {
        return;
    }
    for connection in shard.connections.values_mut() {
        connection.needs_branch = connection.format != Format::EventStream;
    }
}
