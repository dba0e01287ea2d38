//! Reads pages of the history, with a notice for whatever is missing.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use bytes::Bytes;
use curlew_btree::{Direction, KeyRange};
use curlew_types::{Event, Gap, GapReason, GapRooms, Payload, Position, RoomAddress};

use super::rooms::{Chunk, get_room, list_sealed_chunks};
use super::{HistoryEntry, decode_position, encode_exclusive_start, encode_position};
use crate::Version;
use crate::encoding::decode_value;
use crate::store::{EVICTION_MARKERS_TREE, HISTORY_TREE, ReadStore};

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
    fn add_entry(&mut self, position: Position, event: Option<(RoomAddress, HistoryEntry<'_>)>) -> bool {
        let mut is_full = self.remaining.max_examined_events <= 1;
        self.remaining.max_examined_events = self.remaining.max_examined_events.saturating_sub(1);
        if let Some((room, HistoryEntry { name, data, .. })) = event {
            let event_bytes = room.len() + name.len() + data.len();
            is_full |= event_bytes > self.remaining.max_bytes;
            self.remaining.max_bytes = self.remaining.max_bytes.saturating_sub(event_bytes);
            let data = Payload(Bytes::copy_from_slice(data));
            self.page.events.push(Event { position, room, name: decode_text(name).into(), data });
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

fn decode_text(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).expect("room addresses and event names are text")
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
                |tree| self.store().get_tree(tree).range(KeyRange::starting_at(&start), Direction::Ascending);
            scan_tree(EVICTION_MARKERS_TREE).for_each(|key, room| {
                if is_subscribed(decode_text(room)) {
                    builder.add_marker(decode_text(room).into(), decode_position(key));
                }
            });
            let mut entries = scan_tree(HISTORY_TREE);
            while let Some((key, value)) = entries.get_entry()
                && let position = decode_position(key)
                && position <= through
            {
                let entry: HistoryEntry<'_> = decode_value(value);
                let room = decode_text(entry.room);
                let event = is_subscribed(room).then(|| (room.into(), entry));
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
                let after = self.metadata().history.floor.map_or(after, |floor| floor.max(after));
                let mut cursors = Vec::new();
                let mut next_positions = BinaryHeap::new();
                for address in rooms.iter().collect::<BTreeSet<_>>() {
                    let room = get_room(store, address.as_bytes());
                    let Some(room) = room.filter(|room| room.last_position > after) else { continue };
                    if let Some(marker) = room.marker.filter(|marker| *marker > after) {
                        builder.add_marker(address.clone(), marker);
                    }
                    let chunks =
                        list_sealed_chunks(store, address.as_bytes(), after).chain([room.open_chunk]);
                    let mut positions =
                        chunks.flat_map(Chunk::list_positions).skip_while(move |position| *position <= after);
                    next_positions
                        .extend(positions.next().map(|position| Reverse((position, cursors.len()))));
                    cursors.push((address, positions));
                }
                while let Some(Reverse((position, index))) = next_positions.pop()
                    && position <= through
                {
                    let (address, positions) = &mut cursors[index];
                    let value = store.get(HISTORY_TREE, &encode_position(position));
                    let entry = decode_value(value.expect("an indexed position has an entry"));
                    if builder.add_entry(position, Some((RoomAddress::clone(address), entry))) {
                        break;
                    }
                    next_positions.extend(positions.next().map(|position| Reverse((position, index))));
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
