//! The event history: its stored form.
//!
//! Entries leave in two ways. The oldest entry of all *expires*, which raises the floor: every room
//! may have lost events up to there. Or a room with a large history has its oldest event *evicted*,
//! which leaves a marker at that position. A room has at most one marker, and it is the room's
//! first entry, so only that room's readers get a gap notice. A marker expires like an event.

mod read;
mod write;

use curlew_btree::{Direction, KeyRange};
use curlew_types::{Position, Seq};
use serde::{Deserialize, Serialize};

pub use read::HistoryPage;
pub(crate) use write::{HistoryWriter, list_event_keys};

use crate::StateConfig;
use crate::encoding::{Key, append_encoded, decode_value};
use crate::store::{HISTORY_TREE, ReadStore};

/// The part of the history that is kept in the state's metadata.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct HistorySummary {
    pub(crate) total_bytes: u64,
    /// The last position that has expired. No entry is at or before it.
    pub(crate) floor: Option<Position>,
}

/// A value of `HISTORY_TREE`.
#[derive(Serialize, Deserialize)]
struct HistoryEntry<'a> {
    time_ms: u64,
    room: &'a str,
    /// `None` in an eviction marker.
    #[serde(borrow)]
    event: Option<EventContent<'a>>,
}

#[derive(Serialize, Deserialize)]
struct EventContent<'a> {
    name: &'a str,
    #[serde(with = "serde_bytes")]
    data: &'a [u8],
}

const POSITION_BYTES: usize = 12;

fn encode_position(position: Position) -> [u8; POSITION_BYTES] {
    let mut bytes = [0; POSITION_BYTES];
    bytes[..8].copy_from_slice(&position.seq.0.to_be_bytes());
    bytes[8..].copy_from_slice(&position.index.to_be_bytes());
    bytes
}

/// Decodes the position that `key` ends with.
fn decode_position(key: &[u8]) -> Position {
    let (rest, index) = key.split_last_chunk().expect("a history key ends with a position");
    let seq = rest.last_chunk().expect("a history key ends with a position");
    Position { seq: Seq(u64::from_be_bytes(*seq)), index: u32::from_be_bytes(*index) }
}

/// Returns a key of `HISTORY_BY_ROOM_TREE`. The room's length comes first, so rooms never interleave.
fn build_room_key(room: &str, suffix: &[u8]) -> Key {
    let mut key = Key::new();
    append_encoded(&mut key, &room);
    key.extend_from_slice(suffix);
    key
}

fn get_entry(store: &impl ReadStore, position: Position) -> HistoryEntry<'_> {
    decode_value(
        store.get(HISTORY_TREE, &encode_position(position)).expect("each indexed position has an entry"),
    )
}

/// Returns the position of the oldest entry, and the time at which it expires.
pub(crate) fn get_oldest_entry(store: &impl ReadStore, config: &StateConfig) -> Option<(Position, u64)> {
    let cursor = store.range(HISTORY_TREE, KeyRange::ALL, Direction::Ascending);
    let (key, value) = cursor.get_entry()?;
    let time_ms = decode_value::<HistoryEntry<'_>>(value).time_ms;
    Some((decode_position(key), time_ms.saturating_add(config.history_retention_ms)))
}
