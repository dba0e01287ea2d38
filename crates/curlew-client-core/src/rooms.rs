//! Maps the connection's rooms to the subscriptions that share them.

use std::collections::BTreeMap;

use curlew_types::{RoomAddress, Seq};

use super::RequestId;

#[derive(Default)]
struct Room {
    /// The subscriptions whose `joined` has arrived.
    subscribers: Vec<RequestId>,
    /// The unanswered joins and resumes that name the room. A `leave` sent meanwhile could take
    /// effect before or after them, so none is sent until they are answered.
    pin_count: u32,
    /// Whether the node has the connection in the room.
    is_member: bool,
    /// The last record that this connection's gap notices have covered.
    gap_seq: Option<Seq>,
}

#[derive(Default)]
pub(crate) struct Rooms {
    rooms: BTreeMap<RoomAddress, Room>,
    /// Each subscription's rooms: sorted, distinct and not empty.
    subscriptions: BTreeMap<RequestId, Vec<RoomAddress>>,
}

impl Rooms {
    /// Returns the number of rooms after a join of the distinct `addresses`.
    pub(crate) fn count_with(&self, addresses: &[RoomAddress]) -> usize {
        self.rooms.len() + addresses.iter().filter(|address| !self.rooms.contains_key(*address)).count()
    }

    pub(crate) fn get_subscribers(&self, address: &str) -> &[RequestId] {
        self.rooms.get(address).map_or(&[], |room| &room.subscribers)
    }

    pub(crate) fn list_addresses(&self) -> Vec<RoomAddress> {
        self.rooms.keys().cloned().collect()
    }

    pub(crate) fn pin_rooms(&mut self, addresses: &[RoomAddress]) {
        for address in addresses {
            self.rooms.entry(address.clone()).or_default().pin_count += 1;
        }
    }

    /// Ends a join or resume that `is_accepted` or not, and returns the rooms to leave.
    pub(crate) fn unpin_rooms(&mut self, addresses: &[RoomAddress], is_accepted: bool) -> Vec<RoomAddress> {
        self.update_rooms(addresses, |room| {
            room.pin_count -= 1;
            room.is_member |= is_accepted;
        })
    }

    /// Starts a subscription to `addresses`, which are pinned.
    pub(crate) fn add_subscription(&mut self, id: RequestId, addresses: Vec<RoomAddress>) {
        self.update_rooms(&addresses, |room| {
            room.subscribers.push(id);
            // This subscription has had no notice.
            room.gap_seq = None;
        });
        self.subscriptions.insert(id, addresses);
    }

    pub(crate) fn record_gap(&mut self, addresses: &[RoomAddress], seq: Seq) {
        self.update_rooms(addresses, |room| room.gap_seq = Some(seq));
    }

    /// Returns the subscriptions that get a room's events of record `seq`, or `None` if a gap notice has replaced
    /// those events, of which only a part may arrive.
    pub(crate) fn get_recipients(&self, address: &str, seq: Seq) -> Option<&[RequestId]> {
        let Some(room) = self.rooms.get(address) else { return Some(&[]) };
        (room.gap_seq < Some(seq)).then_some(&room.subscribers)
    }

    /// Ends a subscription, and returns the rooms to leave.
    pub(crate) fn remove_subscription(&mut self, id: RequestId) -> Vec<RoomAddress> {
        let addresses = self.subscriptions.remove(&id).unwrap_or_default();
        self.update_rooms(&addresses, |room| room.subscribers.retain(|subscriber| *subscriber != id))
    }

    /// Records that the node removed the connection from a room, and returns its subscribers.
    pub(crate) fn evict_room(&mut self, address: &RoomAddress) -> Vec<RequestId> {
        let mut subscribers = Vec::new();
        self.update_rooms(std::slice::from_ref(address), |room| {
            room.is_member = false;
            subscribers = std::mem::take(&mut room.subscribers);
        });
        for id in &subscribers {
            let addresses = self.subscriptions.get_mut(id).expect("a subscriber has a subscription");
            addresses.retain(|other| other != address);
            if addresses.is_empty() {
                self.subscriptions.remove(id);
            }
        }
        subscribers
    }

    /// Forgets the lost connection's requests, which leaves exactly the rooms to resume.
    pub(crate) fn reset_connection(&mut self) {
        self.rooms.retain(|_, room| {
            room.pin_count = 0;
            room.gap_seq = None;
            room.is_member = false;
            !room.subscribers.is_empty()
        });
    }

    /// Applies `update`, drops the rooms that nothing uses, and returns those of them to leave.
    fn update_rooms(
        &mut self,
        addresses: &[RoomAddress],
        mut update: impl FnMut(&mut Room),
    ) -> Vec<RoomAddress> {
        let mut rooms_to_leave = Vec::new();
        for address in addresses {
            let Some(room) = self.rooms.get_mut(address) else { continue };
            update(room);
            if room.subscribers.is_empty() && room.pin_count == 0 {
                rooms_to_leave.extend(room.is_member.then(|| address.clone()));
                self.rooms.remove(address);
            }
        }
        rooms_to_leave
    }
}
