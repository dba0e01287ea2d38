//! Appends to the history, and keeps it within its limits. Every decision reads only the trees and
//! the summary, so a node that loaded a checkpoint removes the same entries as the others.

use curlew_btree::{Direction, Forest, KeyRange};
use curlew_types::{Event, Position, Seq};

use super::{
    EventContent, HistoryEntry, HistorySummary, build_room_key, decode_position, encode_position, get_entry,
    get_oldest_entry,
};
use crate::StateConfig;
use crate::encoding::{Key, build_numbered_key, decode_value, encode_value, split_numbered_key};
use crate::store::{
    EVICTION_MARKERS_TREE, HISTORY_BY_ROOM_TREE, HISTORY_TREE, KeyList, ROOM_BYTES_TREE, ROOMS_BY_SIZE_TREE,
    ReadStore, WriteStore,
};

/// What an entry counts for beyond its value and its room index key: positions and tree nodes.
const ENTRY_OVERHEAD_BYTES: usize = 48;

/// Rooms are ranked by size in this many steps of the size limit, so that the ranking changes once
/// in many events. Rooms below the first step are not ranked.
const SIZE_CLASS_COUNT: u64 = 1 << 16;

pub(crate) struct HistoryWriter<'a> {
    pub(crate) trees: &'a mut Forest,
    pub(crate) summary: &'a mut HistorySummary,
    pub(crate) config: &'a StateConfig,
}

fn compute_entry_bytes(room: &str, value: &[u8]) -> i64 {
    (room.len() + value.len() + ENTRY_OVERHEAD_BYTES) as i64
}

/// Adds the keys that appending an event to `room` searches for, apart from the end of the history.
pub(crate) fn list_event_keys(room: &str, keys: &mut KeyList) {
    keys.push_key(HISTORY_BY_ROOM_TREE, &build_room_key(room, &[u8::MAX]), ());
    keys.push_key(ROOM_BYTES_TREE, room.as_bytes(), ());
}

impl HistoryWriter<'_> {
    pub(crate) fn append_event(&mut self, event: &Event, time_ms: u64) {
        let content = EventContent { name: &event.name, data: &event.data.0 };
        self.insert_entry(event.position, &HistoryEntry { time_ms, room: &event.room, event: Some(content) });
    }

    /// Removes at most `budget` entries that have expired by `time_ms`, and then enough to meet the
    /// size limit. That second part is bounded by the size of what was appended.
    pub(crate) fn enforce_limits(&mut self, time_ms: u64, budget: usize) {
        for _ in 0..budget {
            match get_oldest_entry(self.trees, self.config) {
                Some((position, expires_ms)) if expires_ms <= time_ms => self.expire_entry(position),
                _ => break,
            }
        }
        while self.summary.total_bytes > self.config.max_history_bytes {
            if !self.evict_from_largest_room() {
                let (position, _) =
                    get_oldest_entry(self.trees, self.config).expect("counted bytes have entries");
                self.expire_entry(position);
            }
        }
    }

    /// Removes the history through the end of record `seq`, which is the last applied one.
    pub(crate) fn clear(&mut self, seq: Seq) {
        for tree in
            [HISTORY_TREE, HISTORY_BY_ROOM_TREE, EVICTION_MARKERS_TREE, ROOM_BYTES_TREE, ROOMS_BY_SIZE_TREE]
        {
            self.trees.remove_tree(tree);
        }
        *self.summary =
            HistorySummary { total_bytes: 0, floor: (seq > Seq(0)).then(|| Position::end_of(seq)) };
    }

    fn expire_entry(&mut self, position: Position) {
        self.remove_entry(position);
        self.summary.floor = Some(position);
    }

    /// Replaces the largest room's oldest event by its marker. Returns false if no room is ranked, or
    /// if the largest holds nothing but a marker.
    fn evict_from_largest_room(&mut self) -> bool {
        let ranking = self.trees.range(ROOMS_BY_SIZE_TREE, KeyRange::ALL, Direction::Descending);
        let Some(room) = ranking.get_entry().map(|(key, _)| Key::from_slice(split_numbered_key(key).1))
        else {
            return false;
        };
        drop(ranking);
        let room = str::from_utf8(&room).expect("a room address is text");
        let prefix = build_room_key(room, &[]);
        let mut entries =
            self.trees.range(HISTORY_BY_ROOM_TREE, KeyRange::starting_at(&prefix), Direction::Ascending);
        let mut old_marker = None;
        let (position, time_ms) = loop {
            let Some((key, _)) = entries.get_entry().filter(|(key, _)| key.starts_with(&prefix)) else {
                return false;
            };
            let position = decode_position(key);
            let entry = get_entry(self.trees, position);
            if entry.event.is_some() {
                break (position, entry.time_ms);
            }
            old_marker = Some(position);
            entries.advance();
        };
        drop(entries);
        for removed_position in old_marker.into_iter().chain([position]) {
            self.remove_entry(removed_position);
        }
        self.insert_entry(position, &HistoryEntry { time_ms, room, event: None });
        true
    }

    fn insert_entry(&mut self, position: Position, entry: &HistoryEntry<'_>) {
        let key = encode_position(position);
        let value = encode_value(entry);
        self.trees.put(HISTORY_TREE, &key, &value);
        self.trees.put(HISTORY_BY_ROOM_TREE, &build_room_key(entry.room, &key), &[]);
        if entry.event.is_none() {
            self.trees.put(EVICTION_MARKERS_TREE, &key, entry.room.as_bytes());
        }
        self.add_room_bytes(entry.room, compute_entry_bytes(entry.room, &value));
    }

    fn remove_entry(&mut self, position: Position) {
        let key = encode_position(position);
        let value = self.trees.get(HISTORY_TREE, &key).expect("the removed position has an entry");
        let entry: HistoryEntry<'_> = decode_value(value);
        let (room, is_marker) = (entry.room.to_owned(), entry.event.is_none());
        let removed_bytes = compute_entry_bytes(&room, value);
        self.trees.delete(HISTORY_TREE, &key);
        self.trees.delete(HISTORY_BY_ROOM_TREE, &build_room_key(&room, &key));
        if is_marker {
            self.trees.delete(EVICTION_MARKERS_TREE, &key);
        }
        self.add_room_bytes(&room, -removed_bytes);
    }

    fn add_room_bytes(&mut self, room: &str, added_bytes: i64) {
        let room = room.as_bytes();
        let (mut old_bytes, mut new_bytes) = (0u64, 0);
        self.trees.update(ROOM_BYTES_TREE, room, |value| {
            old_bytes = value.map_or(0, decode_value);
            new_bytes = old_bytes.checked_add_signed(added_bytes).expect("a room loses only counted bytes");
            (new_bytes > 0).then(|| encode_value(&new_bytes)).into()
        });
        self.summary.total_bytes = self.summary.total_bytes - old_bytes + new_bytes;
        let class_bytes = (self.config.max_history_bytes / SIZE_CLASS_COUNT).max(1);
        let (old_class, new_class) = (old_bytes / class_bytes, new_bytes / class_bytes);
        if old_class != new_class {
            self.trees.delete(ROOMS_BY_SIZE_TREE, &build_numbered_key(old_class, room));
            if new_class > 0 {
                self.trees.put(ROOMS_BY_SIZE_TREE, &build_numbered_key(new_class, room), &[]);
            }
        }
    }
}
