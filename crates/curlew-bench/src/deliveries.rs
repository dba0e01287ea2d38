//! A listener's deliveries, packed into about 9 bytes each. Ten minutes of `national` have 500 million.

use curlew_types::{Position, Seq};
use serde::{Deserialize, Serialize};

use crate::app::Room;

/// The index of a node or gateway in the run's list of URLs.
pub type NodeIndex = u16;

/// One `event` frame.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Delivery {
    /// The event's record and its index in the record.
    pub position: Position,
    /// The event's room.
    pub room: Room,
    /// A hash of the event's name and data.
    pub hash: u32,
    /// The node that sent it.
    pub node: NodeIndex,
    /// When it arrived.
    pub received_us: u64,
}

/// The fields that take few distinct values in one list.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Source {
    room: Room,
    event_index: u32,
    node: NodeIndex,
}

/// Its integers are encoded with a variable length. The deltas are from the previous delivery, and wrap.
#[derive(Serialize, Deserialize)]
struct PackedDelivery {
    source_index: usize,
    seq_delta: i64,
    time_delta_us: i64,
    hash: [u8; 4],
}

/// Deliveries in order of arrival. It returns exactly what was added, in whatever order the positions are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeliveryList {
    sources: Vec<Source>,
    bytes: Vec<u8>,
    last_seq: Seq,
    last_received_us: u64,
}

impl DeliveryList {
    /// Appends `delivery`.
    pub fn push(&mut self, Delivery { position, room, hash, node, received_us }: Delivery) {
        let source = Source { room, event_index: position.index, node };
        let source_index = self.sources.iter().rposition(|known| *known == source).unwrap_or_else(|| {
            self.sources.push(source);
            self.sources.len() - 1
        });
        let packed = PackedDelivery {
            source_index,
            seq_delta: position.seq.0.wrapping_sub(self.last_seq.0) as i64,
            time_delta_us: received_us.wrapping_sub(self.last_received_us) as i64,
            hash: hash.to_le_bytes(),
        };
        postcard::to_io(&packed, &mut self.bytes).expect("a vector accepts every byte");
        (self.last_seq, self.last_received_us) = (position.seq, received_us);
    }

    /// Returns the deliveries in order.
    pub fn iter(&self) -> impl Iterator<Item = Delivery> {
        let (mut bytes, mut seq, mut received_us) = (&self.bytes[..], Seq(0), 0_u64);
        std::iter::from_fn(move || {
            if bytes.is_empty() {
                return None;
            }
            let packed: PackedDelivery;
            (packed, bytes) = postcard::take_from_bytes(bytes).expect("only push writes the bytes");
            let Source { room, event_index, node } = self.sources[packed.source_index];
            seq.0 = seq.0.wrapping_add_signed(packed.seq_delta);
            received_us = received_us.wrapping_add_signed(packed.time_delta_us);
            let (position, hash) = (Position { seq, index: event_index }, u32::from_le_bytes(packed.hash));
            Some(Delivery { position, room, hash, node, received_us })
        })
    }

    /// Frees the spare capacity.
    pub fn shrink_to_fit(&mut self) {
        // An allocator may keep a block that would shrink by less than half.
        self.bytes = self.bytes.clone();
    }
}

impl FromIterator<Delivery> for DeliveryList {
    fn from_iter<I: IntoIterator<Item = Delivery>>(deliveries: I) -> Self {
        let mut list = Self::default();
        deliveries.into_iter().for_each(|delivery| list.push(delivery));
        list.shrink_to_fit();
        list
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::app::DriverId;

    #[test]
    fn any_deliveries_are_returned_unchanged() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut draw_number = || match random.random_range(0..4) {
                0 => u64::MAX,
                1 => random.random_range(0..3),
                _ => random.random::<u64>() >> random.random_range(0..64),
            };
            let deliveries = Vec::from_iter((0..seed).map(|index| {
                let id = draw_number() as u32;
                let rooms =
                    [Room::Zone(id), Room::Driver(DriverId(id)), Room::Tracking(DriverId(id)), Room::Archive];
                Delivery {
                    position: Position { seq: Seq(draw_number()), index: draw_number() as u32 },
                    room: rooms[index as usize % rooms.len()],
                    hash: draw_number() as u32,
                    node: draw_number() as NodeIndex,
                    received_us: draw_number(),
                }
            }));
            let list = DeliveryList::from_iter(deliveries.iter().copied());
            assert_eq!(Vec::from_iter(list.iter()), deliveries, "seed {seed}");
        }
    }

    #[test]
    fn a_dashboards_delivery_takes_nine_bytes() {
        let list = DeliveryList::from_iter((1..=1_000).map(|index| Delivery {
            position: Position { seq: Seq(index * 2_000), index: 0 },
            room: Room::Zone(index as u32 % 20),
            hash: u32::MAX,
            node: 60,
            received_us: index * 8_000,
        }));
        assert_eq!(list.bytes.len(), 9_000);
    }
}
