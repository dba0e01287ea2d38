//! Reads pages of the history, with a notice for whatever is missing.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use bytes::Bytes;
use curlew_btree::{Direction, KeyRange};
use curlew_types::{Event, Gap, GapReason, GapRooms, Payload, Position, RoomAddress};

use super::{EventContent, HistoryEntry, build_room_key, decode_position, encode_position, get_entry};
use crate::Version;
use crate::encoding::{Key, decode_value};
use crate::store::{EVICTION_MARKERS_TREE, HISTORY_BY_ROOM_TREE, HISTORY_TREE, ReadStore, StoreCursor};

/// A page that starts before more markers than this names no rooms for the older ones.
const MAX_EXAMINED_MARKERS: usize = 16_384;

/// Bounds the work and the size of one page. A page always examines at least one entry.
struct PageLimits {
    /// The page ends with the first event that takes its rooms, names and data past this size.
    max_bytes: usize,
    /// The page ends after this many entries, whether or not they are of the reader's rooms.
    max_examined_events: usize,
}

/// A part of the history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryPage {
    /// Notices that precede `events`. A page that starts before a notice's `through` repeats it.
    pub gaps: Vec<Gap>,
    /// The events, in order.
    pub events: Vec<Event>,
    /// The position through which the page holds every event of its rooms, or a notice for it.
    pub through: Position,
}

struct PageBuilder {
    page: HistoryPage,
    remaining: PageLimits,
    /// The reader's rooms that have a marker after the page's start, and the last such marker.
    evicted: Option<(Vec<RoomAddress>, Position)>,
}

impl PageBuilder {
    fn add_gap(&mut self, rooms: GapRooms, through: Position) {
        self.page.gaps.push(Gap { rooms, reason: GapReason::HistoryExpired, through: through.seq });
    }

    fn add_marker(&mut self, room: RoomAddress, position: Position) {
        let (rooms, last_position) = self.evicted.get_or_insert((Vec::new(), position));
        rooms.push(room);
        *last_position = position.max(*last_position);
    }

    /// Counts the entry at `position`, and adds its event if it is the reader's. Returns whether the
    /// page is full.
    fn add_entry(&mut self, position: Position, event: Option<(RoomAddress, EventContent<'_>)>) -> bool {
        let mut is_full = self.remaining.max_examined_events <= 1;
        self.remaining.max_examined_events = self.remaining.max_examined_events.saturating_sub(1);
        if let Some((room, EventContent { name, data })) = event {
            let event_bytes = room.len() + name.len() + data.len();
            is_full |= event_bytes > self.remaining.max_bytes;
            self.remaining.max_bytes = self.remaining.max_bytes.saturating_sub(event_bytes);
            let data = Payload(Bytes::copy_from_slice(data));
            self.page.events.push(Event { position, room, name: name.into(), data });
        }
        if is_full {
            self.page.through = position;
        }
        is_full
    }

    fn finish(mut self) -> HistoryPage {
        if let Some((mut rooms, position)) = self.evicted.take() {
            rooms.sort_unstable();
            self.add_gap(GapRooms::Listed(rooms), position);
        }
        self.page
    }
}

/// Returns the least key suffix that follows `position`.
fn encode_exclusive_start(position: Position) -> Key {
    let mut start = Key::from_slice(&encode_position(position));
    start.push(0);
    start
}

fn get_cursor_position(cursor: &StoreCursor<'_>) -> Option<Position> {
    cursor.get_entry().map(|(key, _)| decode_position(key))
}

impl Version {
    /// Reads the events after `after` and through `through` of the rooms that `is_subscribed`
    /// accepts. It examines every room's events, so it suits a reader with many rooms.
    ///
    /// The page ends with the event that takes it past `max_bytes`, or after `max_examined_events`.
    pub fn read_history(
        &self,
        after: Position,
        through: Position,
        mut is_subscribed: impl FnMut(&str) -> bool,
        max_bytes: usize,
        max_examined_events: usize,
    ) -> HistoryPage {
        self.build_page(after, through, PageLimits { max_bytes, max_examined_events }, |builder| {
            let start = encode_exclusive_start(after);
            let scan_tree =
                |tree, direction| self.store().range(tree, KeyRange::starting_at(&start), direction);
            let mut markers = scan_tree(EVICTION_MARKERS_TREE, Direction::Descending);
            let mut marker_count = 0;
            while let Some((key, room)) = markers.get_entry() {
                if marker_count == MAX_EXAMINED_MARKERS {
                    builder.add_gap(GapRooms::All, decode_position(key));
                    break;
                }
                let room = str::from_utf8(room).expect("a room address is text");
                if is_subscribed(room) {
                    builder.add_marker(room.into(), decode_position(key));
                }
                marker_count += 1;
                markers.advance();
            }
            let mut entries = scan_tree(HISTORY_TREE, Direction::Ascending);
            while let Some((key, value)) = entries.get_entry()
                && let position = decode_position(key)
                && position <= through
            {
                let HistoryEntry { room, event, .. } = decode_value(value);
                let event = event.filter(|_| is_subscribed(room)).map(|content| (room.into(), content));
                if builder.add_entry(position, event) {
                    break;
                }
                entries.advance();
            }
        })
    }

    /// Reads the events of `rooms` after `after` and through `through`, in time proportional to the
    /// number of rooms and of returned events. The page ends with the event that takes it past `max_bytes`.
    pub fn read_room_history(
        &self,
        rooms: &[RoomAddress],
        after: Position,
        through: Position,
        max_bytes: usize,
    ) -> HistoryPage {
        self.build_page(
            after,
            through,
            PageLimits { max_bytes, max_examined_events: usize::MAX },
            |builder| {
                let store = self.store();
                let start_suffix = encode_exclusive_start(after);
                let mut cursors = Vec::new();
                let mut next_positions = BinaryHeap::new();
                for room in rooms.iter().collect::<BTreeSet<_>>() {
                    let (start, end) =
                        (build_room_key(room, &start_suffix), build_room_key(room, &[0xff; 13]));
                    let cursor = store.range(
                        HISTORY_BY_ROOM_TREE,
                        KeyRange::between(&start, &end),
                        Direction::Ascending,
                    );
                    let Some(position) = get_cursor_position(&cursor) else { continue };
                    if store.get(EVICTION_MARKERS_TREE, &encode_position(position)).is_some() {
                        builder.add_marker(room.clone(), position);
                    }
                    next_positions.push(Reverse((position, cursors.len())));
                    cursors.push((room, cursor));
                }
                while let Some(Reverse((position, index))) = next_positions.pop()
                    && position <= through
                {
                    let (room, cursor) = &mut cursors[index];
                    let event =
                        get_entry(store, position).event.map(|content| (RoomAddress::clone(room), content));
                    if builder.add_entry(position, event) {
                        break;
                    }
                    cursor.advance();
                    next_positions
                        .extend(get_cursor_position(cursor).map(|position| Reverse((position, index))));
                }
            },
        )
    }

    /// Clamps `through` to this version, reports the floor, and lets `fill` add the entries.
    fn build_page(
        &self,
        after: Position,
        through: Position,
        limits: PageLimits,
        fill: impl FnOnce(&mut PageBuilder),
    ) -> HistoryPage {
        let through = through.min(Position::end_of(self.seq())).max(after);
        let page = HistoryPage { gaps: Vec::new(), events: Vec::new(), through };
        let mut builder = PageBuilder { page, remaining: limits, evicted: None };
        if after < through {
            if let Some(floor) = self.metadata().history.floor.filter(|floor| *floor > after) {
                builder.add_gap(GapRooms::All, floor);
            }
            fill(&mut builder);
        }
        builder.finish()
    }
}
