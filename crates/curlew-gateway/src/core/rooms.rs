//! The rooms that a shard subscribes to, and which listeners have events to read in them.
//!
//! A listener's only offset is its stream position. Each of its memberships is either *parked* in the
//! room, if the room has nothing after that position, or in the listener's `unread` list. An event
//! moves the parked memberships only, so a hot room costs one step per write rather than per delivery.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use curlew_protocol::wire::{BorrowedEvent, NameCache};
use curlew_types::{Cursor, Event, Gap, GapReason, GapRooms, Payload, Position, RoomAddress, Seq};
use slotmap::{KeyData, SlotMap, new_key_type};

use super::output::ConnectionId;
use super::room_buffer::RoomBuffer;
use super::schedule::Priority;
use crate::wire::Format;

/// How long an event of a quiet room, and of a hot one, stays buffered at most. A listener that is further
/// behind reads the history, which is encoded for it alone. Many of a hot room's listeners are behind at any
/// time, so its events outlast a stall and the reconnection after it.
const BUFFER_RETENTIONS: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(60)];
/// The period over which [`GatewayConfig::hot_delivery_count`](crate::GatewayConfig::hot_delivery_count) counts.
const HEAT_WINDOW: Duration = Duration::from_millis(100);
/// What a membership and a room of its own hold in the gateway and in the node, apart from the address.
const MEMBERSHIP_OVERHEAD_BYTES: usize = 384;
const MAX_SPARE_BUFFER_COUNT: usize = 512;

/// Emptied buffers. A quiet room needs one only from an event's arrival to its delivery.
type SpareBuffers = Vec<Box<RoomBuffer>>;

/// Returns what a membership counts against the room pool. Any member may become the room's only one, so each
/// counts the whole room. The gateway and the node each keep the address.
pub(super) fn measure_membership(address: &RoomAddress) -> usize {
    MEMBERSHIP_OVERHEAD_BYTES + 2 * address.len()
}

new_key_type! {
    pub(super) struct RoomKey;
    pub(super) struct MembershipKey;
}

/// The state of a room that the stream of a restricted link omits.
#[derive(Clone, Copy)]
pub(super) struct Pause {
    /// It replaces the frontier for this room.
    pub position: Position,
    /// Whether the link may read the room's history through `position`.
    pub has_permit: bool,
}

struct Room {
    address: RoomAddress,
    /// Its memberships, and the operations that may become ones. At 0 the shard unsubscribes.
    reference_count: u32,
    /// The buffer holds all of the room's events from here to the frontier, except for those in
    /// `last_gap`. `None` until the node confirms the subscription.
    complete_after: Option<Position>,
    /// The newest gap of the live stream, for listeners that join before its end.
    last_gap: Option<(Seq, GapReason)>,
    parked: Vec<MembershipKey>,
    /// `None` while no event is buffered, so that an idle room is small.
    buffer: Option<Box<RoomBuffer>>,
    /// How many more entries it has in [`RoomTable::arrivals`] than events in its buffer.
    stale_arrival_count: u32,
    window_start: Duration,
    window_delivery_count: u32,
    is_hot: bool,
}

impl Room {
    /// Returns the size of the evicted event, if there was one.
    fn evict_first_event(&mut self) -> Option<usize> {
        let buffer = self.buffer.as_mut()?;
        let (position, size_bytes) = buffer.evict_first().expect("an empty buffer is dropped");
        self.complete_after = Some(position);
        self.buffer.take_if(|buffer| buffer.is_empty());
        Some(size_bytes)
    }

    /// Evicts every event ahead of its time, and returns their size.
    fn clear_buffer(&mut self, spare_buffers: &mut SpareBuffers) -> usize {
        let Some(mut buffer) = self.buffer.take() else { return 0 };
        let (last_position, event_count, size_bytes) = buffer.evict_all();
        self.complete_after = last_position;
        self.stale_arrival_count += event_count as u32;
        spare_buffers
            .extend((buffer.is_reusable() && spare_buffers.len() < MAX_SPARE_BUFFER_COUNT).then_some(buffer));
        size_bytes
    }

    fn has_evicted_after(&self, position: Position) -> bool {
        self.complete_after > Some(position)
    }

    fn has_unread_after(&self, position: Position) -> bool {
        self.has_evicted_after(position)
            || self.buffer.as_ref().is_some_and(|buffer| buffer.has_event_after(position))
    }
}

struct Membership {
    connection: ConnectionId,
    room: RoomKey,
    /// Its index in the room's `parked`, or `None` while it is in its listener's `unread`.
    parked_index: Option<u32>,
}

/// The events that a listener may not read.
struct HiddenEvents {
    /// The position through which each room's events are hidden.
    ends: BTreeMap<RoomKey, Position>,
    last_end: Position,
}

/// One connection's rooms and its position in their merged stream.
pub(super) struct Listener {
    /// Every event of its rooms through here is in the connection's socket or outbox.
    pub position: Position,
    /// When a quiet room's event last woke it.
    pub woken_at: Duration,
    /// What [`RoomTable::needs_history`] returned when its events were last scheduled.
    pub is_history_reader: bool,
    memberships: BTreeMap<RoomKey, MembershipKey>,
    unread: Vec<MembershipKey>,
    /// `None` unless it has resumed from before it had access to a room.
    hidden: Option<Box<HiddenEvents>>,
    /// The sum of [`measure_membership`] over its rooms.
    size_bytes: usize,
}

impl Listener {
    pub fn new() -> Self {
        Self {
            position: Position::end_of(Seq(0)),
            woken_at: Duration::ZERO,
            is_history_reader: false,
            memberships: BTreeMap::new(),
            unread: Vec::new(),
            hidden: None,
            size_bytes: 0,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn get_room_count(&self) -> usize {
        self.memberships.len()
    }

    pub fn is_in(&self, room: RoomKey) -> bool {
        self.memberships.contains_key(&room)
    }

    pub fn iterate_rooms(&self) -> impl Iterator<Item = RoomKey> {
        self.memberships.keys().copied()
    }

    pub fn find_membership(&self, room: RoomKey) -> Option<MembershipKey> {
        self.memberships.get(&room).copied()
    }

    pub fn get_unread(&self) -> &[MembershipKey] {
        &self.unread
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Returns whether any unread membership `is_held`. The next search starts with that one, so the verdicts on
    /// all of a listener's rooms do not each cost the shard a pass over them.
    pub fn has_held_membership(&mut self, is_held: impl Fn(MembershipKey) -> bool) -> bool {
        let Some(index) = self.unread.iter().copied().rposition(is_held) else { return false };
        self.unread[index..].rotate_left(1);
        true
    }

    /// Keeps the events of `rooms` through `end` from it.
    pub fn hide_events(&mut self, rooms: &[RoomKey], end: Position) {
        let hidden = self
            .hidden
            .get_or_insert_with(|| Box::new(HiddenEvents { ends: BTreeMap::new(), last_end: end }));
        hidden.ends.extend(rooms.iter().map(|&room| (room, end)));
        hidden.last_end = hidden.last_end.max(end);
    }

    /// Returns whether any of its next events may be hidden. The shared buffers cannot omit those.
    pub fn has_hidden_events(&self) -> bool {
        self.hidden.as_ref().is_some_and(|hidden| self.position < hidden.last_end)
    }

    pub fn is_event_hidden(&self, room: RoomKey, position: Position) -> bool {
        self.hidden.as_ref().and_then(|hidden| hidden.ends.get(&room)).is_some_and(|end| position <= *end)
    }

    pub fn mark_unread(&mut self, membership: MembershipKey) {
        self.unread.push(membership);
    }

    /// Advances the position to `limit` if no event lies between.
    pub fn skip_to(&mut self, limit: Position) {
        if !self.has_unread() {
            self.position = self.position.max(limit);
        }
    }
}

/// A shard's rooms.
#[derive(Default)]
pub(super) struct RoomTable {
    hot_delivery_count: u32,
    rooms: SlotMap<RoomKey, Room>,
    /// Never iterated, so its order cannot affect behaviour.
    keys: HashMap<RoomAddress, RoomKey>,
    memberships: SlotMap<MembershipKey, Membership>,
    members: BTreeSet<(RoomKey, MembershipKey)>,
    /// No membership of a paused room is parked. Never iterated, so its order cannot affect behaviour.
    pauses: HashMap<RoomKey, Pause>,
    /// The room and arrival time of each buffered event, oldest first, for each of `BUFFER_RETENTIONS`. An
    /// entry that expires evicts its room's oldest event.
    arrivals: [VecDeque<(RoomKey, Duration)>; 2],
    buffered_bytes: usize,
    spare_buffers: SpareBuffers,
    event_names: NameCache,
    /// Rooms that lost their last reference, and that the node has not been told about.
    released: Vec<RoomAddress>,
}

impl RoomTable {
    pub fn new(hot_delivery_count: u32) -> Self {
        Self { hot_delivery_count, ..Self::default() }
    }

    /// Returns the number of rooms, and the bytes in their buffers.
    pub fn get_size(&self) -> (usize, usize) {
        (self.rooms.len(), self.buffered_bytes)
    }

    pub fn find(&self, address: &str) -> Option<RoomKey> {
        self.keys.get(address).copied()
    }

    pub fn get_address(&self, room: RoomKey) -> RoomAddress {
        self.rooms[room].address.clone()
    }

    pub fn list_rooms(&self) -> Vec<RoomKey> {
        self.rooms.keys().collect()
    }

    pub fn get_membership(&self, key: MembershipKey) -> (ConnectionId, RoomKey) {
        (self.memberships[key].connection, self.memberships[key].room)
    }

    /// Returns whether the room of membership `key` may have events that its listener has not read.
    pub fn is_unread(&self, key: MembershipKey) -> bool {
        self.memberships[key].parked_index.is_none()
    }

    pub fn iterate_memberships(&self) -> impl Iterator<Item = (MembershipKey, ConnectionId, &str)> {
        self.memberships
            .iter()
            .map(|(key, member)| (key, member.connection, &*self.rooms[member.room].address))
    }

    /// Adds a reference to a room. Returns its key, and whether the shard must subscribe to it.
    pub fn retain(&mut self, address: &RoomAddress) -> (RoomKey, bool) {
        let key = *self.keys.entry(address.clone()).or_insert_with(|| {
            self.rooms.insert(Room {
                address: address.clone(),
                reference_count: 0,
                complete_after: None,
                last_gap: None,
                parked: Vec::new(),
                buffer: None,
                stale_arrival_count: 0,
                window_start: Duration::ZERO,
                window_delivery_count: 0,
                is_hot: false,
            })
        });
        self.rooms[key].reference_count += 1;
        (key, self.rooms[key].reference_count == 1)
    }

    pub fn release(&mut self, key: RoomKey) {
        self.rooms[key].reference_count -= 1;
        if self.rooms[key].reference_count == 0 {
            let mut room = self.rooms.remove(key).expect("the room was just accessed");
            self.buffered_bytes -= room.clear_buffer(&mut self.spare_buffers);
            self.keys.remove(&room.address);
            self.pauses.remove(&key);
            self.released.push(room.address);
        }
    }

    /// Unsubscribes from `address`, which is no room of the shard.
    pub fn release_address(&mut self, address: RoomAddress) {
        self.released.push(address);
    }

    pub fn list_members(&self, key: RoomKey) -> Vec<(MembershipKey, ConnectionId)> {
        let members = self.members.range((key, MembershipKey::from(KeyData::from_ffi(0)))..);
        let memberships = members.take_while(|(room, _)| *room == key).map(|&(_, membership)| membership);
        memberships.map(|membership| (membership, self.memberships[membership].connection)).collect()
    }

    pub fn is_hot(&self, key: RoomKey) -> bool {
        self.rooms[key].is_hot
    }

    pub fn get_pause(&self, key: RoomKey) -> Option<Pause> {
        self.pauses.get(&key).copied()
    }

    /// Returns the pauses of the listener's rooms.
    pub fn iterate_pauses(&self, listener: &Listener) -> impl Iterator<Item = Pause> {
        let unread_count = if self.pauses.is_empty() { 0 } else { listener.unread.len() };
        self.iterate_unread_rooms(listener).take(unread_count).filter_map(|key| self.get_pause(key))
    }

    /// Pauses room `key`, or keeps its earlier position, and passes each membership that it unparks to `mark_unread`.
    /// Returns false if there is no such confirmed room.
    pub fn pause_room(
        &mut self,
        key: RoomKey,
        pause: Pause,
        mut mark_unread: impl FnMut(ConnectionId, MembershipKey),
    ) -> bool {
        let Some(room) = self.rooms.get_mut(key).filter(|room| room.complete_after.is_some()) else {
            return false;
        };
        let position =
            self.pauses.get(&key).map_or(pause.position, |earlier| earlier.position.min(pause.position));
        self.pauses.insert(key, Pause { position, ..pause });
        for membership in room.parked.drain(..) {
            self.memberships[membership].parked_index = None;
            mark_unread(self.memberships[membership].connection, membership);
        }
        true
    }

    /// Replaces or ends the pause of the paused room `key`.
    pub fn set_pause(&mut self, key: RoomKey, pause: Option<Pause>) {
        self.pauses.remove(&key);
        self.pauses.extend(pause.map(|pause| (key, pause)));
    }

    /// Ends the pause of room `key` without its events through `frontier`, which its listeners then read from the
    /// history. Returns whether it was paused.
    pub fn skip_pause(&mut self, key: RoomKey, frontier: Position) -> bool {
        let Some(pause) = self.pauses.remove(&key) else { return false };
        if pause.position < frontier {
            self.buffered_bytes -= self.rooms[key].clear_buffer(&mut self.spare_buffers);
            self.rooms[key].complete_after = Some(frontier);
        }
        true
    }

    /// Returns the rooms to unsubscribe from. The node must hear of them before any new subscription.
    pub fn take_released(&mut self) -> Vec<RoomAddress> {
        std::mem::take(&mut self.released)
    }

    /// Records that the stream includes room `key` after `frontier`, unless it already did.
    pub fn confirm_subscription(&mut self, key: RoomKey, frontier: Position) {
        if let Some(room) = self.rooms.get_mut(key) {
            room.complete_after.get_or_insert(frontier);
        }
    }

    pub fn is_confirmed(&self, key: RoomKey) -> bool {
        self.rooms[key].complete_after.is_some()
    }

    /// Adds a listener that is not in the confirmed room `key` to it.
    pub fn add_member(&mut self, connection: ConnectionId, listener: &mut Listener, key: RoomKey) {
        self.rooms[key].reference_count += 1;
        let membership = self.memberships.insert(Membership { connection, room: key, parked_index: None });
        listener.memberships.insert(key, membership);
        self.members.insert((key, membership));
        listener.size_bytes += measure_membership(&self.rooms[key].address);
        listener.unread.push(membership);
    }

    /// Removes a listener from those of `keys` that it is in.
    pub fn remove_member(&mut self, listener: &mut Listener, keys: &[RoomKey]) {
        for &key in keys {
            let Some(membership_key) = listener.memberships.remove(&key) else { continue };
            self.members.remove(&(key, membership_key));
            listener.size_bytes -= measure_membership(&self.rooms[key].address);
            if let Some(Membership { parked_index: Some(index), .. }) =
                self.memberships.remove(membership_key)
            {
                let parked = &mut self.rooms[key].parked;
                parked.swap_remove(index as usize);
                if let Some(&moved) = parked.get(index as usize) {
                    self.memberships[moved].parked_index = Some(index);
                }
            }
            self.release(key);
        }
        listener.unread.retain(|&membership| self.memberships.contains_key(membership));
        listener.hidden.take_if(|_| listener.memberships.is_empty());
    }

    /// Parks the listener's memberships in rooms that have nothing after its position.
    pub fn park_memberships(&mut self, listener: &mut Listener) {
        listener.unread.retain(|&key| {
            let membership = &mut self.memberships[key];
            let room = &mut self.rooms[membership.room];
            let has_unread =
                room.has_unread_after(listener.position) || self.pauses.contains_key(&membership.room);
            if !has_unread {
                membership.parked_index = Some(room.parked.len() as u32);
                room.parked.push(key);
                // Everyone has read a quiet room's events. Only a resume could use them, and it has the history.
                if room.parked.len() == room.reference_count as usize && !room.is_hot {
                    self.buffered_bytes -= room.clear_buffer(&mut self.spare_buffers);
                }
            }
            has_unread
        });
    }

    /// Returns whether the listener's next events are no longer, or were never, in the buffers.
    pub fn needs_history(&self, listener: &Listener) -> bool {
        (listener.has_unread() && listener.has_hidden_events())
            || self
                .iterate_unread_rooms(listener)
                .any(|key| self.rooms[key].has_evicted_after(listener.position))
    }

    /// Returns whether the buffers hold an event through `end` that the listener has not been sent.
    pub fn has_unread_through(&self, listener: &Listener, end: Position) -> bool {
        let mut buffers = self.iterate_buffered_rooms(listener).map(|key| self.get_buffer(key));
        buffers.any(|buffer| buffer.count_through(end) > buffer.count_through(listener.position))
    }

    /// Returns the listener's unread rooms that have buffered events. One may have none, if the listener is
    /// ahead of the frontier and was woken by an event that has since been evicted.
    pub fn iterate_buffered_rooms(&self, listener: &Listener) -> impl Iterator<Item = RoomKey> {
        self.iterate_unread_rooms(listener).filter(|&key| self.rooms[key].buffer.is_some())
    }

    /// Returns whether each of the listener's unread rooms is hot.
    pub fn iterate_unread_heat(&self, listener: &Listener) -> impl Iterator<Item = bool> {
        self.iterate_unread_rooms(listener).map(|key| self.rooms[key].is_hot)
    }

    fn iterate_unread_rooms(&self, listener: &Listener) -> impl Iterator<Item = RoomKey> {
        listener.unread.iter().map(|&membership| self.memberships[membership].room)
    }

    /// Encodes the buffered events of the listener's unread rooms in `format`, where still needed.
    pub fn encode_unread_rooms(&mut self, listener: &Listener, format: Format, frontier: Cursor) {
        for &membership in &listener.unread {
            if let Some(buffer) = &mut self.rooms[self.memberships[membership].room].buffer {
                self.buffered_bytes += buffer.encode_events(format, frontier);
            }
        }
    }

    /// Returns the buffer of a room that has a buffered event.
    pub fn get_buffer(&self, key: RoomKey) -> &RoomBuffer {
        self.rooms[key].buffer.as_ref().expect("the room has a buffered event")
    }

    /// Buffers `event`, and passes each membership that it unparks to `wake`.
    pub fn append_event(
        &mut self,
        now: Duration,
        event: BorrowedEvent<'_>,
        mut wake: impl FnMut(ConnectionId, MembershipKey, Priority),
    ) {
        // An unconfirmed room can still get events of an earlier subscription, with holes between them.
        let Some(key) = self.find(event.room).filter(|&key| self.is_confirmed(key)) else { return };
        if self.get_pause(key).is_some_and(|pause| event.position > pause.position) {
            return;
        }
        let room = &mut self.rooms[key];
        let (name, data) = (self.event_names.intern_name(event.name), Payload::copy_from_slice(event.data));
        let event = Event { position: event.position, room: room.address.clone(), name, data };
        self.buffered_bytes +=
            room.buffer.get_or_insert_with(|| self.spare_buffers.pop().unwrap_or_default()).push(event);
        if now >= room.window_start + HEAT_WINDOW {
            (room.window_start, room.window_delivery_count) = (now, 0);
        }
        room.window_delivery_count = room.window_delivery_count.saturating_add(room.reference_count);
        let is_hot = room.window_delivery_count > self.hot_delivery_count;
        room.is_hot = is_hot;
        self.arrivals[usize::from(is_hot)].push_back((key, now));
        for membership_key in room.parked.drain(..) {
            let membership = &mut self.memberships[membership_key];
            membership.parked_index = None;
            wake(
                membership.connection,
                membership_key,
                if is_hot { Priority::Paced } else { Priority::Urgent },
            );
        }
    }

    /// Evicts the oldest events until the rest are recent and fit in `limit_bytes`.
    pub fn evict_events(&mut self, now: Duration, limit_bytes: usize) {
        while let Some(key) = self.take_expired_arrival(now, self.buffered_bytes > limit_bytes) {
            match self.rooms.get_mut(key) {
                Some(room) if room.stale_arrival_count > 0 => room.stale_arrival_count -= 1,
                Some(room) => {
                    self.buffered_bytes -= room.evict_first_event().expect("each arrival has an event")
                }
                None => {}
            }
        }
    }

    /// Removes the oldest arrival that is past its retention, or if `is_full` the oldest, and returns its room.
    fn take_expired_arrival(&mut self, now: Duration, is_full: bool) -> Option<RoomKey> {
        let expired = self.arrivals.iter_mut().zip(BUFFER_RETENTIONS).filter_map(|(arrivals, retention)| {
            let &(_, arrived_at) = arrivals.front()?;
            (is_full || now >= arrived_at + retention).then_some((arrived_at, arrivals))
        });
        let (_, arrivals) = expired.min_by_key(|(arrived_at, _)| *arrived_at)?;
        arrivals.pop_front().map(|(key, _)| key)
    }

    /// Returns the sorted keys of the known rooms that `gap` affects.
    pub fn find_gap_rooms(&self, gap: &Gap) -> Vec<RoomKey> {
        let mut keys = match &gap.rooms {
            GapRooms::All => self.list_rooms(),
            GapRooms::Listed(addresses) => {
                addresses.iter().filter_map(|address| self.find(address)).collect()
            }
        };
        keys.sort_unstable();
        keys
    }

    /// Returns the listener's rooms that `gap` affects.
    pub fn find_listener_gap_rooms(&self, listener: &Listener, gap: &Gap) -> Vec<RoomKey> {
        match gap.rooms {
            GapRooms::All => listener.iterate_rooms().collect(),
            GapRooms::Listed(_) => {
                self.find_gap_rooms(gap).into_iter().filter(|&key| listener.is_in(key)).collect()
            }
        }
    }

    pub fn record_gap(&mut self, key: RoomKey, gap: &Gap) {
        let last_gap = &mut self.rooms[key].last_gap;
        if last_gap.is_none_or(|(through, _)| through < gap.through) {
            *last_gap = Some((gap.through, gap.reason));
        }
    }

    pub fn get_gap_after(&self, key: RoomKey, position: Position) -> Option<(Seq, GapReason)> {
        self.rooms[key].last_gap.filter(|&(through, _)| Position::end_of(through) > position)
    }
}
