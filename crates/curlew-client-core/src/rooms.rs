//! Maps the connection's rooms to the subscriptions that share them.

use std::collections::BTreeMap;

use curlew_types::{GapReason, RoomAddress, Seq};

use super::RequestId;

/// A subscription in one room.
struct Subscriber {
    id: RequestId,
    /// The last record that this connection's gap notices have covered, or 0.
    gap_seq: Seq,
    /// The same for earlier connections. A rollback may have reused these sequence numbers since.
    earlier_gap_seq: Seq,
}

#[derive(Default)]
struct Room {
    /// The subscriptions whose `joined` has arrived.
    subscribers: Vec<Subscriber>,
    /// The unanswered joins and resumes that name the room. A `leave` sent meanwhile could take
    /// effect before or after them, so none is sent until they are answered.
    pin_count: u32,
    /// Whether the node has the connection in the room.
    is_member: bool,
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

    pub(crate) fn get_subscribers(&self, address: &str) -> impl Iterator<Item = RequestId> {
        self.get_entries(address).iter().map(|subscriber| subscriber.id)
    }

    fn get_entries(&self, address: &str) -> &[Subscriber] {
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
            room.subscribers.push(Subscriber { id, gap_seq: Seq(0), earlier_gap_seq: Seq(0) });
        });
        self.subscriptions.insert(id, addresses);
    }

    pub(crate) fn record_gap(&mut self, addresses: &[RoomAddress], reason: GapReason, seq: Seq) {
        self.update_rooms(addresses, |room| {
            for subscriber in &mut room.subscribers {
                if reason != GapReason::HistoryExpired {
                    // The earlier notices were about another history.
                    (subscriber.gap_seq, subscriber.earlier_gap_seq) = (Seq(0), Seq(0));
                }
                subscriber.gap_seq = subscriber.gap_seq.max(seq);
            }
        });
    }

    /// Ends the gaps of earlier connections at `max_seq`, because later records may not be those that they covered.
    pub(crate) fn limit_earlier_gaps(&mut self, max_seq: Seq) {
        for subscriber in self.rooms.values_mut().flat_map(|room| &mut room.subscribers) {
            subscriber.earlier_gap_seq = subscriber.earlier_gap_seq.min(max_seq);
        }
    }

    /// Returns the subscriptions that get a room's events of record `seq`: those for which no gap notice has
    /// replaced these events, of which only a part may arrive.
    pub(crate) fn get_recipients(
        &self,
        address: &str,
        seq: Seq,
    ) -> impl Iterator<Item = RequestId> + Clone + use<'_> {
        self.get_entries(address)
            .iter()
            .filter(move |subscriber| seq > subscriber.gap_seq.max(subscriber.earlier_gap_seq))
            .map(|subscriber| subscriber.id)
    }

    /// Ends a subscription, and returns the rooms to leave.
    pub(crate) fn remove_subscription(&mut self, id: RequestId) -> Vec<RoomAddress> {
        let addresses = self.subscriptions.remove(&id).unwrap_or_default();
        self.update_rooms(&addresses, |room| room.subscribers.retain(|subscriber| subscriber.id != id))
    }

    /// Records that the node removed the connection from a room, and returns its subscribers.
    pub(crate) fn evict_room(&mut self, address: &RoomAddress) -> Vec<RequestId> {
        let mut subscribers = Vec::new();
        self.update_rooms(std::slice::from_ref(address), |room| {
            room.is_member = false;
            subscribers.extend(room.subscribers.drain(..).map(|subscriber| subscriber.id));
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
            room.is_member = false;
            for subscriber in &mut room.subscribers {
                subscriber.earlier_gap_seq = subscriber.earlier_gap_seq.max(subscriber.gap_seq);
                subscriber.gap_seq = Seq(0);
            }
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
