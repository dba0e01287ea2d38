//! Appends to the history, and keeps it within its limits. Every decision reads only the trees and
//! the summary, so a node that loaded a checkpoint removes the same entries as the others.

use curlew_btree::{Change, Direction, Forest, KeyRange};
use curlew_types::{Position, Seq};

use super::rooms::{Room, build_chunk_key, list_sealed_chunks};
use super::{
    EXPIRY_STEP_COUNT, HistoryEntry, HistorySummary, decode_position, encode_exclusive_start,
    encode_position, get_oldest_entry,
};
use crate::StateConfig;
use crate::batch::EventView;
use crate::encoding::{
    Key, Value, append_encoded, build_numbered_key, decode_value, encode_value, split_numbered_key,
};
use crate::store::{
    EVICTION_MARKERS_TREE, HISTORY_TREE, HOT_ROOMS_TREE, KeyList, ROOM_CHUNKS_TREE, ROOM_SWEEP_TREE,
    ROOMS_TREE, ReadStore, WriteStore, write_prefetched,
};

/// Rooms are ranked by size in this many steps of the size limit. A room is hot from the first step on.
const SIZE_CLASS_COUNT: u64 = 256;
/// A chunk is sealed when its positions take this much, or its events half a size class. So a hot room
/// has a sealed chunk.
const MAX_CHUNK_BYTES: usize = 48;
/// With this many markers, the oldest events leave instead of a hot room's. A page reads all markers.
const MAX_MARKER_COUNT: usize = 4096;

pub(crate) struct HistoryWriter<'a> {
    pub(crate) trees: &'a mut Forest,
    pub(crate) summary: &'a mut HistorySummary,
    /// The epoch's. The rooms' size classes depend on it, so it must not change while there is a history.
    pub(crate) config: &'a StateConfig,
    /// The size that the size limit leaves for the history.
    pub(crate) max_bytes: u64,
}

impl HistoryWriter<'_> {
    /// Adds `events`, which follow all earlier ones.
    pub(crate) fn append_events(&mut self, events: &[EventView<'_>]) {
        if events.is_empty() {
            return;
        }
        let (mut values, mut entries) = (Vec::new(), Vec::with_capacity(events.len()));
        let Self { config, max_bytes, .. } = *self;
        let rooms = events.iter().map(|event| (ROOMS_TREE, event.room.as_bytes(), event));
        write_prefetched(self.trees, rooms, |trees, _, _, event| {
            let entry = HistoryWriter { trees, summary: self.summary, config, max_bytes }.index_event(event);
            let start = values.len();
            append_encoded(&mut values, &entry);
            entries.push((encode_position(event.position), start..values.len()));
        });
        let entries = entries.iter().map(|(key, value)| (key.as_slice(), &values[value.clone()]));
        self.trees.append_entries(HISTORY_TREE, entries);
    }

    /// Adds `event` to its room, and returns its entry.
    fn index_event<'e>(&mut self, event: &EventView<'e>) -> HistoryEntry<'e> {
        let EventView { position, time_ms, room, name, data } = *event;
        let (key, room) = (encode_position(position), room.as_bytes());
        let mut entry = HistoryEntry { time_ms, is_chunk_end: false, room, name: name.as_bytes(), data };
        let (size_bytes, class_bytes) = (entry.compute_size_bytes(), self.get_class_bytes());
        let (mut old_room_bytes, mut sealed_chunk) = (0, None);
        let (mut positions, mut value) = (Value::new(), Value::new());
        self.trees.update(ROOMS_TREE, room, |old_value| {
            let mut room = old_value.map_or(Room::EMPTY, decode_value);
            old_room_bytes = room.size_bytes;
            room.add_event(position, size_bytes, &mut positions);
            if room.open_chunk.positions.len() >= MAX_CHUNK_BYTES
                || room.open_chunk.size_bytes >= class_bytes / 2
            {
                sealed_chunk = Some(encode_value(&std::mem::take(&mut room.open_chunk)));
            }
            append_encoded(&mut value, &room);
            Change::Put(&value)
        });
        if let Some(chunk) = &sealed_chunk {
            self.trees.put(ROOM_CHUNKS_TREE, &build_chunk_key(room, &key), chunk);
            entry.is_chunk_end = true;
        }
        self.rank_room(room, old_room_bytes, old_room_bytes + size_bytes);
        self.summary.total_bytes += size_bytes;
        entry
    }

    /// Removes at most `budget` events that have expired by `time_ms`, and then enough to meet the size limit.
    /// That last part is bounded by what was appended.
    pub(crate) fn enforce_limits(&mut self, time_ms: u64, mut budget: usize) {
        let (history_retention_ms, max_history_bytes) = (self.config.history_retention_ms, self.max_bytes);
        if get_oldest_entry(self.trees, self.config).is_some_and(|(_, due_ms)| due_ms <= time_ms) {
            self.expire_events(|entry, _| {
                let is_due = budget > 0 && entry.time_ms.saturating_add(history_retention_ms) <= time_ms;
                budget -= usize::from(is_due);
                is_due
            });
        }
        while self.summary.total_bytes > max_history_bytes {
            if !self.evict_from_largest_room() {
                let target_bytes = max_history_bytes - max_history_bytes / EXPIRY_STEP_COUNT;
                self.expire_events(|_, total_bytes| total_bytes > target_bytes);
            }
        }
        // No later expiry would remove the rooms and markers that are left.
        if self.summary.total_bytes == 0 && !self.trees.get_tree(ROOMS_TREE).is_empty() {
            let markers = self.trees.range(EVICTION_MARKERS_TREE, KeyRange::ALL, Direction::Descending);
            let last_marker = markers.get_entry().map(|(key, _)| decode_position(key));
            drop(markers);
            self.remove_trees(self.summary.floor.max(last_marker));
        }
    }

    /// Removes the history through the end of record `seq`, which is the last applied one.
    pub(crate) fn clear(&mut self, seq: Seq) {
        self.remove_trees((seq > Seq(0)).then(|| Position::end_of(seq)));
    }

    fn remove_trees(&mut self, floor: Option<Position>) {
        for tree in [
            HISTORY_TREE,
            ROOM_CHUNKS_TREE,
            EVICTION_MARKERS_TREE,
            ROOMS_TREE,
            HOT_ROOMS_TREE,
            ROOM_SWEEP_TREE,
        ] {
            self.trees.remove_tree(tree);
        }
        *self.summary = HistorySummary { total_bytes: 0, floor };
    }

    /// Removes the oldest events while `should_expire(entry, total_bytes)`, which holds for the first.
    fn expire_events(&mut self, mut should_expire: impl FnMut(&HistoryEntry<'_>, u64) -> bool) {
        let mut chunk_keys = KeyList::default();
        let mut expired_count = 0;
        let mut cursor = self.trees.get_tree(HISTORY_TREE).range(KeyRange::ALL, Direction::Ascending);
        while let Some((key, value)) = cursor.get_entry()
            && let entry = decode_value(value)
            && should_expire(&entry, self.summary.total_bytes)
        {
            self.summary.total_bytes -= entry.compute_size_bytes();
            self.summary.floor = Some(decode_position(key));
            if entry.is_chunk_end {
                chunk_keys.push_key(ROOM_CHUNKS_TREE, &build_chunk_key(entry.room, key), ());
            }
            expired_count += 1;
            cursor.advance();
        }
        drop(cursor);
        let floor = self.summary.floor.filter(|_| expired_count > 0).expect("the oldest event has expired");
        let end = encode_exclusive_start(floor);
        for tree in [HISTORY_TREE, EVICTION_MARKERS_TREE] {
            self.trees.remove_range(tree, KeyRange::between(&[], &end));
        }
        let (summary, config) = (&mut *self.summary, self.config);
        chunk_keys.drain_prefetched(self.trees, |trees, _, key, ()| {
            HistoryWriter { max_bytes: self.max_bytes, trees, summary, config }.remove_chunk(key, None);
        });
        self.sweep_rooms(floor, 2 * expired_count);
    }

    /// Examines the next `room_count` rooms, and removes those whose last event is not after `floor`. An
    /// expired event can make one room stale, so a sweep must examine more than one for each.
    fn sweep_rooms(&mut self, floor: Position, room_count: usize) {
        let start = self.trees.get(ROOM_SWEEP_TREE, &[]).unwrap_or_default();
        let mut cursor =
            self.trees.get_tree(ROOMS_TREE).range(KeyRange::starting_at(start), Direction::Ascending);
        let mut stale_rooms = KeyList::default();
        for _ in 0..room_count {
            let Some((room, value)) = cursor.get_entry() else { break };
            if decode_value::<Position>(value) <= floor {
                stale_rooms.push_key(ROOMS_TREE, room, ());
            }
            cursor.advance();
        }
        let next_start = Key::from_slice(cursor.get_entry().map_or(&[], |(room, _)| room));
        drop(cursor);
        self.trees.put(ROOM_SWEEP_TREE, &[], &next_start);
        stale_rooms.drain_prefetched(self.trees, |trees, tree, room, ()| trees.delete(tree, room));
    }

    /// Removes the first chunk of the largest room with its events, and moves the room's marker to the
    /// last of them. Returns false if no room is hot, or if there are too many markers.
    fn evict_from_largest_room(&mut self) -> bool {
        let ranking = self.trees.range(HOT_ROOMS_TREE, KeyRange::ALL, Direction::Descending);
        let room = ranking.get_entry().map(|(key, _)| Key::from_slice(split_numbered_key(key).1));
        drop(ranking);
        let Some(room) = room.filter(|_| self.trees.get_tree(EVICTION_MARKERS_TREE).len() < MAX_MARKER_COUNT)
        else {
            return false;
        };
        let chunk = list_sealed_chunks(self.trees, &room, Room::EMPTY.last_position).next();
        let positions = chunk.expect("a hot room has a sealed chunk").list_positions();
        let (mut keys, mut marker) = (KeyList::default(), None);
        for position in positions.filter(|position| Some(*position) > self.summary.floor) {
            keys.push_key(HISTORY_TREE, &encode_position(position), ());
            marker = Some(position);
        }
        keys.drain_prefetched(self.trees, |trees, tree, key, ()| {
            trees.update(tree, key, |value| {
                let entry: HistoryEntry<'_> = decode_value(value.expect("an indexed position has an entry"));
                self.summary.total_bytes -= entry.compute_size_bytes();
                Change::<&[u8]>::Remove
            });
        });
        let marker_key = encode_position(marker.expect("a chunk expires with its last event"));
        self.remove_chunk(&build_chunk_key(&room, &marker_key), marker);
        true
    }

    /// Removes a sealed chunk, and replaces its room's marker if there is a `new_marker`.
    fn remove_chunk(&mut self, key: &[u8], new_marker: Option<Position>) {
        let room: &[u8] = decode_value(key);
        let (mut chunk_bytes, mut new_room_bytes, mut old_marker) = (0, 0, None);
        self.trees.update(ROOM_CHUNKS_TREE, key, |chunk| {
            chunk_bytes = decode_value(chunk.expect("a chunk is removed once"));
            Change::<&[u8]>::Remove
        });
        self.trees.update(ROOMS_TREE, room, |value| {
            let room: Room<'_> = decode_value(value.expect("a room outlasts its sealed chunks"));
            (new_room_bytes, old_marker) = (room.size_bytes - chunk_bytes, room.marker);
            Change::Put(encode_value(&Room {
                size_bytes: new_room_bytes,
                marker: new_marker.or(old_marker),
                ..room
            }))
        });
        self.rank_room(room, new_room_bytes + chunk_bytes, new_room_bytes);
        if let Some(new_marker) = new_marker {
            if let Some(old_marker) = old_marker {
                self.trees.delete(EVICTION_MARKERS_TREE, &encode_position(old_marker));
            }
            self.trees.put(EVICTION_MARKERS_TREE, &encode_position(new_marker), room);
        }
    }

    fn get_class_bytes(&self) -> u64 {
        (self.config.max_history_bytes / SIZE_CLASS_COUNT).max(1)
    }

    fn rank_room(&mut self, room: &[u8], old_bytes: u64, new_bytes: u64) {
        let [old_class, new_class] = [old_bytes, new_bytes].map(|bytes| bytes / self.get_class_bytes());
        if old_class != new_class {
            self.trees.delete(HOT_ROOMS_TREE, &build_numbered_key(old_class, room));
            if new_class > 0 {
                self.trees.put(HOT_ROOMS_TREE, &build_numbered_key(new_class, room), &[]);
            }
        }
    }
}
