//! Consumes the active link's event stream, and carries it over to the next link.

use std::time::Duration;

use curlew_protocol::link::{LinkRequest, RequestId};
use curlew_protocol::wire::EventList;
use curlew_types::limits::MAX_ROOMS_PER_CONNECTION;
use curlew_types::{Cursor, Gap, Position};

use super::output::DisconnectReason;
use super::rooms::Pause;
use super::schedule::{FlushState, Priority};
use super::shard::ShardState;
use super::{admission, closing, frames, listeners, operations, outbox, permits, request_failures};

/// How long a stream may take to start before the gateway is not ready.
const START_GRACE: Duration = Duration::from_millis(1500);
/// The same before its listeners are told to go elsewhere. Subscribing to a million rooms again takes seconds.
const START_TIMEOUT: Duration = Duration::from_secs(20);

/// Continues the stream on a newly activated link, from the frontier of the previous one.
pub(super) fn start_stream(shard: &mut ShardState) {
    let Some(node_epoch) = shard.upstream.get_active_status().map(|status| status.node.epoch) else {
        return;
    };
    if shard.stream.get_frontier().is_some_and(|frontier| frontier.epoch != node_epoch) {
        end_epoch(shard);
    }
    // The new link has no subscriptions to cancel.
    shard.rooms.take_released();
    for keys in shard.rooms.list_rooms().chunks(MAX_ROOMS_PER_CONNECTION) {
        shard.subscribe(keys.to_vec());
    }
    let after = shard.stream.request_start();
    shard.upstream.send(LinkRequest::StartStream { after, is_movable: !shard.upstream.is_embedded() });
}

/// Ends the connections if nodes serve, but none has started the stream within [`START_TIMEOUT`].
pub(super) fn check_stream_start(shard: &mut ShardState) {
    if shard.stream.is_started() || shard.service.get_call_refusal().is_some() {
        shard.stream.end_wait();
    } else if shard.service.is_forwarding() && shard.now >= shard.stream.begin_wait(shard.now) + START_TIMEOUT
    {
        closing::disconnect_all(shard, DisconnectReason::Unreachable);
    }
}

pub(super) fn is_stream_overdue(shard: &ShardState, now: Duration) -> bool {
    shard.stream.get_wait_time(now) >= START_GRACE
}

/// Drops everything that refers to the previous epoch. Its calls are never resent.
fn end_epoch(shard: &mut ShardState) {
    closing::disconnect_all(shard, DisconnectReason::EpochChanged);
    request_failures::fail_all_requests(shard, DisconnectReason::EpochChanged);
    shard.grants.end_epoch();
    shard.stream.end_epoch();
}

pub(super) fn handle_stream_started(shard: &mut ShardState, frontier: Cursor) {
    if shard.stream.replaces_history(frontier) {
        end_epoch(shard);
    }
    shard.stream.record_start(frontier);
    for id in shard.stream.take_start_waiters() {
        admission::welcome_connection(shard, id);
        frames::handle_deferred_messages(shard, id);
    }
}

pub(super) fn handle_subscribed(shard: &mut ShardState, id: RequestId, needs_permits: bool) {
    // `StartStream` waits behind the subscriptions, and a move to another node would repeat them all.
    if let Some(link) = shard.stream.get_link().filter(|_| !shard.stream.is_started()) {
        shard.upstream.record_partial_response(shard.now, link);
    }
    let (Some(keys), Some(frontier)) = (shard.stream.take_subscription(id), shard.stream.get_frontier())
    else {
        return;
    };
    for key in keys {
        shard.rooms.confirm_subscription(key, frontier.position);
        if needs_permits {
            permits::pause_room(shard, key, Pause { position: frontier.position, has_permit: false });
        } else {
            permits::end_pause(shard, key, frontier.position);
        }
    }
    wake_waiting_joins(shard);
}

pub(super) fn handle_events(shard: &mut ShardState, gaps: &[Gap], events: EventList, new_frontier: Position) {
    let Some(frontier) = shard.stream.get_frontier().filter(|_| shard.stream.is_started()) else { return };
    for gap in gaps {
        announce_gap(shard, gap);
    }
    let mut last_woken = None;
    for event in events.iter().filter(|event| event.position > frontier.position) {
        shard.statistics.counts.event_count += 1;
        shard.rooms.append_event(shard.now, event, |id, membership, mut priority| {
            let connection = &mut shard.connections[id];
            if priority == Priority::Urgent {
                let previous_at = std::mem::replace(&mut connection.listener.woken_at, shard.now);
                priority = shard.flush_queue.classify_delivery(shard.now, previous_at);
            }
            connection.listener.mark_unread(membership);
            shard.grants.prioritize_check(membership);
            shard.flush_queue.push(shard.now, id, &mut connection.flush_state, priority);
            last_woken = Some(id);
        });
    }
    // The last listener in the queue waits longest. One that is not queued may never be written to.
    if let Some(id) = last_woken.filter(|&id| shard.connections[id].flush_state != FlushState::Blocked) {
        shard.statistics.timed_delivery.get_or_insert((id, shard.now));
    }
    shard.stream.advance_frontier(new_frontier);
    shard.rooms.evict_events(shard.now, shard.room_buffer_limit_bytes);
    wake_waiting_joins(shard);
}

/// Tells the members of the gap's rooms at once. None of them is past the previous frontier in those
/// rooms, so the notice precedes the position of the first missing event.
fn announce_gap(shard: &mut ShardState, gap: &Gap) {
    let gap_rooms = shard.rooms.find_gap_rooms(gap);
    if gap_rooms.is_empty() {
        return;
    }
    for &key in &gap_rooms {
        shard.rooms.record_gap(key, gap);
    }
    for id in shard.connections.keys().collect::<Vec<_>>() {
        let listener_rooms = shard.connections[id].listener.iterate_rooms();
        let keys: Vec<_> = listener_rooms.filter(|key| gap_rooms.binary_search(key).is_ok()).collect();
        outbox::send_gap(shard, id, &keys, gap.through, gap.reason);
    }
}

fn wake_waiting_joins(shard: &mut ShardState) {
    for id in shard.stream.take_due_waiters() {
        operations::advance_operations(shard, id);
        listeners::continue_stream(shard, id, Priority::Urgent);
    }
}
