//! Serves listeners that are behind the room buffers from a node's history, at a bounded rate.

use std::time::Duration;

use curlew_protocol::link::{LinkRequest, RequestId};
use curlew_types::{Event, Gap, Position};

use super::history_queue::{HistoryState, PAGE_BYTES};
use super::output::ConnectionId;
use super::requests::{Requester, measure_rooms};
use super::schedule::Priority;
use super::shard::ShardState;
use super::{access, heartbeats, listeners, outbox};
use crate::wire::RunEnd;

/// The frames of one page that are kept. Small events' frames are much larger than their data.
const MAX_PAGE_FRAME_BYTES: usize = 4 * PAGE_BYTES as usize;
/// What a page costs of the budget apart from its rooms and events, so that empty pages are limited too.
const PAGE_OVERHEAD_BYTES: usize = 2048;

/// Returns when the next page can be requested, unless that depends on a node's response.
pub(super) fn get_next_history_time(shard: &ShardState) -> Option<Duration> {
    shard.history.get_next_time().filter(|_| shard.service.is_forwarding() && shard.stream.is_started())
}

pub(super) fn request_history_pages(shard: &mut ShardState) {
    while get_next_history_time(shard).is_some()
        && let Some(connection_id) = shard.history.pop_reader(shard.now)
    {
        let Some(connection) = shard.connections.get_mut(connection_id) else { continue };
        if connection.history_state != HistoryState::Queued {
            continue;
        }
        let listener = &connection.listener;
        // A parked room has no event after the listener's position, but may get one before the page ends.
        let rooms: Vec<_> = listener.iterate_rooms().map(|room| shard.rooms.get_address(room)).collect();
        shard.history.start_request(shard.now, PAGE_OVERHEAD_BYTES + measure_rooms(&rooms));
        let id = shard.requests.allocate_id();
        let request = LinkRequest::ReadHistory { id, rooms, after: listener.position, max_bytes: PAGE_BYTES };
        connection.history_state = HistoryState::Reading(id);
        if shard.submit_request(id, request, Requester::HistoryReader(connection_id)).is_err() {
            retry_history_page(shard, connection_id, id);
        }
    }
}

pub(super) fn retry_history_page(shard: &mut ShardState, connection_id: ConnectionId, id: RequestId) {
    if finish_history_request(shard, connection_id, id) {
        listeners::continue_stream(shard, connection_id, Priority::Backlog);
    }
}

/// Returns whether the connection still expects page `id`.
fn finish_history_request(shard: &mut ShardState, connection_id: ConnectionId, id: RequestId) -> bool {
    shard.history.finish_request();
    let connection = shard.connections.get_mut(connection_id);
    let reader = connection.filter(|connection| connection.history_state == HistoryState::Reading(id));
    reader.map(|connection| connection.history_state = HistoryState::Idle).is_some()
}

pub(super) fn handle_history_page(
    shard: &mut ShardState,
    id: RequestId,
    gaps: &[Gap],
    mut events: Vec<Event>,
    through: Position,
) {
    let Some(Requester::HistoryReader(connection_id)) = shard.complete_request(id) else { return };
    let data_bytes: usize = events.iter().map(|event| size_of::<Event>() + event.data.0.len()).sum();
    shard.history.record_page(shard.now, data_bytes);
    if !finish_history_request(shard, connection_id, id) {
        return;
    }
    let Some(limit) = shard.get_stream_limit(connection_id) else { return };
    access::drop_withheld_events(shard, connection_id, &mut events);
    let listener = &shard.connections[connection_id].listener;
    if listener.has_hidden_events() {
        let is_hidden = |event: &Event| {
            shard.rooms.find(&event.room).is_some_and(|room| listener.is_event_hidden(room, event.position))
        };
        events.retain(|event| !is_hidden(event));
    }
    // The retry reads the page again.
    if !shard.request_output_capacity(connection_id, data_bytes) {
        return;
    }
    heartbeats::queue_new_branch(shard, connection_id);
    for gap in gaps {
        let gap_rooms = shard.rooms.find_listener_gap_rooms(&shard.connections[connection_id].listener, gap);
        outbox::send_gap(shard, connection_id, &gap_rooms, gap.through, gap.reason);
    }
    let connection = &shard.connections[connection_id];
    let (format, start) = (connection.format, connection.listener.position);
    let end = through.min(limit.position).max(start);
    let count_through = |position| events.partition_point(|event| event.position <= position);
    let events = &events[count_through(start)..count_through(end)];
    let marks_record_ends = connection.features.record_ends;
    let classify_end = |index: usize| {
        let next = events.get(index + 1).map_or(end, |event| event.position);
        RunEnd::classify(marks_record_ends, events[index].position, next)
    };
    let mut event_count = 0;
    outbox::append_output(shard, connection_id, Priority::Backlog, |bytes| {
        event_count = format.encode_events(events, limit, MAX_PAGE_FRAME_BYTES, classify_end, bytes);
    });
    let connection = &mut shard.connections[connection_id];
    connection.outbox.mark_events();
    connection.listener.position = end;
    if let Some(last_index) = event_count.checked_sub(1) {
        connection.has_open_record = classify_end(last_index) == RunEnd::InsideRecord;
        if event_count < events.len() {
            connection.listener.position = events[last_index].position;
        }
    }
    shard.rooms.park_memberships(&mut connection.listener);
}
