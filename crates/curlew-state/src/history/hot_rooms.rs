//! Estimates each room's part of the history from the segments' samples, and chooses the rooms to evict from.

use hashbrown::HashMap;

/// A room is hot if it holds more than the size limit divided by this.
const HOT_ROOM_DIVISOR: usize = 256;
/// The largest hot rooms are evicted from once they hold the history's size divided by this. Evicting copies the other rooms'
/// events, which a smaller gain would not repay.
pub(super) const EVICTED_SHARE_DIVISOR: usize = 4;

/// Returns the hash and the estimated size of the largest room in the `samples` of a segment, if it has at least `segment_bytes`
/// divided by [`EVICTED_SHARE_DIVISOR`]. Of equal rooms it is the one with the last sample, since the order of hashes is random.
pub(super) fn find_dominant_room(samples: &[(u64, usize)], segment_bytes: usize) -> Option<(u64, usize)> {
    let sizes_bytes = sum_room_sizes(samples.iter().copied());
    let largest = samples.iter().map(|(hash, _)| (*hash, sizes_bytes[hash])).max_by_key(|room| room.1);
    largest.filter(|room| room.1 >= segment_bytes / EVICTED_SHARE_DIVISOR)
}

/// Returns the sorted hashes of the largest flooding rooms, given each segment's dominant room. A room floods if it is hot by
/// its size in the segments that it dominates. Rewriting those repays the copy however small a share of the history it has.
pub(super) fn select_flooding_rooms(
    dominant_rooms: impl Iterator<Item = (u64, usize)>,
    max_bytes: usize,
) -> Vec<u64> {
    let sizes_bytes = sum_room_sizes(dominant_rooms);
    let min_bytes = sizes_bytes.values().copied().fold(max_bytes / HOT_ROOM_DIVISOR + 1, usize::max);
    let mut hashes =
        Vec::from_iter(sizes_bytes.into_iter().filter(|room| room.1 >= min_bytes).map(|room| room.0));
    hashes.sort_unstable();
    hashes
}

fn sum_room_sizes(samples: impl Iterator<Item = (u64, usize)>) -> HashMap<u64, usize> {
    let mut sizes_bytes = HashMap::new();
    samples.for_each(|(room_hash, size_bytes)| *sizes_bytes.entry(room_hash).or_default() += size_bytes);
    sizes_bytes
}

/// The estimated sizes of the sampled rooms, by their hashes.
#[derive(Default)]
pub(super) struct RoomSizes {
    sizes_bytes: HashMap<u64, usize>,
    /// It has each room above `listed_above_bytes` once, and may have smaller ones.
    large_rooms: hashbrown::HashSet<u64>,
    listed_above_bytes: Option<usize>,
}

impl RoomSizes {
    pub(super) fn add_samples(&mut self, samples: &[(u64, usize)]) {
        for &(room_hash, sample_bytes) in samples {
            let size_bytes = self.sizes_bytes.entry(room_hash).or_default();
            *size_bytes += sample_bytes;
            if self.listed_above_bytes.is_some_and(|min_bytes| *size_bytes > min_bytes) {
                self.large_rooms.insert(room_hash);
            }
        }
    }

    pub(super) fn remove_samples(&mut self, samples: &[(u64, usize)]) {
        for (room_hash, sample_bytes) in samples {
            let size_bytes = self.sizes_bytes.get_mut(room_hash).expect("a removed sample was added");
            *size_bytes -= sample_bytes;
            if Some(*size_bytes) <= self.listed_above_bytes {
                self.large_rooms.remove(room_hash);
            }
            if *size_bytes == 0 {
                self.sizes_bytes.remove(room_hash);
            }
        }
    }

    /// Returns the sorted hashes of the fewest largest hot rooms that hold their share of `total_bytes`, or none if all hold less.
    pub(super) fn select_victims(&mut self, total_bytes: usize, max_bytes: usize) -> Vec<u64> {
        let hot_bytes = max_bytes / HOT_ROOM_DIVISOR;
        // The limit changes a little with each batch, and listing the large rooms reads all.
        if self.listed_above_bytes.is_none_or(|min_bytes| !(hot_bytes / 4..=hot_bytes).contains(&min_bytes)) {
            let rooms = self.sizes_bytes.iter().filter(|(_, size_bytes)| **size_bytes > hot_bytes / 2);
            (self.large_rooms, self.listed_above_bytes) =
                (rooms.map(|(hash, _)| *hash).collect(), Some(hot_bytes / 2));
        }
        let mut rooms = Vec::from_iter(self.large_rooms.iter().map(|hash| (self.sizes_bytes[hash], *hash)));
        rooms.retain(|(size_bytes, _)| *size_bytes > hot_bytes);
        rooms.sort_unstable();
        let mut held_bytes = 0;
        let smallest = rooms.iter().rev().find(|(size_bytes, _)| {
            held_bytes += size_bytes;
            held_bytes >= total_bytes / EVICTED_SHARE_DIVISOR
        });
        let Some(&(min_bytes, _)) = smallest else { return Vec::new() };
        // Rooms of equal size are all taken, since the order of their hashes is random.
        let mut hashes = Vec::from_iter(rooms.iter().filter(|room| room.0 >= min_bytes).map(|room| room.1));
        hashes.sort_unstable();
        hashes
    }
}
