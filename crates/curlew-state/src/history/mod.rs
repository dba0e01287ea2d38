//! The event history: a ring of append-only segments, outside the trees.
//!
//! Events are appended in commit order, and leave in two ways. The oldest of all *expire*, which raises the floor: every room
//! may have lost events up to there. Or a hot room has its oldest events *evicted*, which leaves a marker at the last of them.
//! A room has at most one marker, so only that room's readers get a gap notice. A marker is removed when the floor passes it.
//!
//! Each node decides by itself which events leave, so the history is in no state hash, and has hashes of its own. A version reads the
//! ring as it is now, up to the version's own last record. So it keeps no event in memory, and a read
//! may report a gap that an earlier one did not.

mod hashes;
mod hot_rooms;
mod read;
mod segment;
mod stored;
mod write;

use std::collections::BTreeMap;
use std::sync::Arc;

use curlew_types::{Position, RoomAddress};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::hashes::EventHashes;
pub use self::read::HistoryPage;
use self::segment::{Segment, StoredEvent};
pub(crate) use self::stored::{HistoryLoader, LegacySummary};
pub(crate) use self::write::History;

/// The events that have left the history. A segment may still hold some, which no reader returns.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Gaps {
    /// The last position that has expired.
    floor: Option<Position>,
    /// The last evicted position of each room, if that is after the floor.
    markers: Arc<BTreeMap<RoomAddress, Position>>,
}

impl Gaps {
    fn covers_event(&self, event: &StoredEvent<'_>) -> bool {
        Some(event.position) <= self.floor
            || (!self.markers.is_empty()
                && Some(&event.position) <= self.markers.get(decode_text(event.room)))
    }
}

/// The history at one moment. Its last segment may still grow.
#[derive(Clone, Default)]
struct Contents {
    segments: Arc<[Arc<Segment>]>,
    gaps: Gaps,
}

impl Contents {
    /// Returns the segments that may hold events from `start` through `end`.
    fn select_segments(&self, start: Position, end: Position) -> &[Arc<Segment>] {
        let count_segments =
            |position| self.segments.partition_point(|segment| segment.first_position() <= position);
        self.segments.get(count_segments(start).saturating_sub(1)..count_segments(end)).unwrap_or_default()
    }

    /// Returns the stored events from `start` through `end`, even those that have left.
    fn list_events(&self, start: Position, end: Position) -> impl Iterator<Item = StoredEvent<'_>> {
        (self.select_segments(start, end).iter().flat_map(|segment| segment.list_events(0)))
            .skip_while(move |event| event.position < start)
            .take_while(move |event| event.position <= end)
    }
}

/// What a version has of the history.
pub(crate) struct HistoryView {
    /// The writer replaces it, and holds the lock only for that.
    contents: Arc<Mutex<Contents>>,
    pub(crate) size_bytes: u64,
    /// The time from which applying a record removes the oldest event.
    pub(crate) expiry_ms: Option<u64>,
}

impl HistoryView {
    fn get_contents(&self) -> Contents {
        self.contents.lock().clone()
    }
}

fn decode_text(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).expect("room addresses and event names are text")
}
