//! Pauses the rooms for which a restricted link has no permit, and continues them.
//!
//! No listener passes the position at which one of its rooms is paused. Each member of such a room has an urgent
//! check, so that no caller can delay the others, and the first allowing verdict continues the room for all.

use curlew_protocol::permits::{PermitResponse, RoomPage};
use curlew_types::{Position, RoomAddress};

use super::outbox;
use super::rooms::{Pause, RoomKey};
use super::schedule::Priority;
use super::shard::ShardState;

/// Handles any `response` but `Required`, which is a subscription's answer.
pub(super) fn handle_permit_response(shard: &mut ShardState, response: PermitResponse) {
    let Some(frontier) = shard.stream.get_frontier() else { return };
    let unpermitted = Pause { position: frontier.position, has_permit: false };
    match response {
        PermitResponse::Required { .. } => {}
        PermitResponse::RequiredForAll => {
            shard.rooms.list_rooms().into_iter().for_each(|key| pause_room(shard, key, unpermitted));
        }
        PermitResponse::Evicted(rooms) => {
            rooms.iter().for_each(|room| pause_address(shard, room, unpermitted))
        }
        PermitResponse::Ended(rooms) => {
            for (room, position) in rooms {
                pause_address(shard, &room, Pause { position, has_permit: true });
            }
        }
        PermitResponse::Pages(pages) => {
            pages.into_iter().for_each(|page| handle_page(shard, page));
            shard.rooms.evict_events(shard.now, shard.room_buffer_limit_bytes);
        }
    }
}

fn pause_address(shard: &mut ShardState, address: &RoomAddress, pause: Pause) {
    if let Some(key) = shard.rooms.find(address) {
        pause_room(shard, key, pause);
    }
}

/// Pauses room `key`, unless the answer to its subscription has yet to arrive.
pub(super) fn pause_room(shard: &mut ShardState, key: RoomKey, pause: Pause) {
    let mark_unread = |id, membership| shard.connections[id].listener.mark_unread(membership);
    if shard.rooms.pause_room(key, pause, mark_unread) {
        for (membership, id) in shard.rooms.list_members(key) {
            shard.request_permit(membership);
            // A refused listener may have waited for events that the link no longer gets.
            if !shard.grants.list_refusals(id).is_empty() {
                shard.schedule_flush(id, Priority::Urgent);
            }
        }
    }
}

fn handle_page(shard: &mut ShardState, RoomPage { room, gaps, events, through, is_last }: RoomPage) {
    let Some(key) = shard.rooms.find(&room) else { return shard.rooms.release_address(room) };
    let Some(previous) = shard.rooms.get_pause(key).filter(|pause| pause.position <= through) else { return };
    if previous.has_permit && previous.position == through && !is_last {
        return;
    }
    for gap in gaps.iter().filter(|gap| Position::end_of(gap.through) > previous.position) {
        shard.rooms.record_gap(key, gap);
        for (_, id) in shard.rooms.list_members(key) {
            outbox::send_gap(shard, id, &[key], gap.through, gap.reason);
        }
    }
    shard.rooms.set_pause(key, (!is_last).then_some(Pause { position: through, has_permit: true }));
    for event in events.iter().filter(|event| event.position > previous.position) {
        shard.statistics.counts.event_count += 1;
        shard.rooms.append_event(shard.now, event, |_, _, _| unreachable!("a paused room parks no member"));
    }
    wake_members(shard, key);
}

/// Continues room `key` after `frontier` if it is paused, because its new link needs no permits.
pub(super) fn end_pause(shard: &mut ShardState, key: RoomKey, frontier: Position) {
    if shard.rooms.skip_pause(key, frontier) {
        wake_members(shard, key);
    }
}

fn wake_members(shard: &mut ShardState, key: RoomKey) {
    let (members, is_paused) = (shard.rooms.list_members(key), shard.rooms.get_pause(key).is_some());
    let priority = if shard.rooms.is_hot(key) { Priority::Paced } else { Priority::Urgent };
    for (membership, id) in members {
        if !is_paused {
            shard.grants.cancel_permit_check(membership);
        }
        // The flush parks the membership, and advances the connection's operations.
        shard.schedule_flush(id, priority);
    }
}
