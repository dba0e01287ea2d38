//! The event history: its stored form.
//!
//! Events are appended to one tree in commit order, and `rooms` indexes them. They leave in two ways. The
//! oldest of all *expire*, which raises the floor: every room may have lost events up to there. Or a hot
//! room has its oldest events *evicted*, which leaves a marker at the last of them. A room has at most
//! one marker, so only that room's readers get a gap notice. A marker is removed when the floor passes it.

mod read;
mod rooms;
mod write;

use curlew_btree::{Direction, KeyRange};
use curlew_types::{Position, Seq};
use serde::{Deserialize, Serialize};

pub use read::HistoryPage;
pub(crate) use write::HistoryWriter;

use crate::StateConfig;
use crate::encoding::{Key, decode_value};
use crate::store::{HISTORY_TREE, ReadStore};

/// Expiry waits until the oldest event is overdue by the retention divided by this, and exceeding the size
/// limit frees as much of that limit. Many adjacent events then leave together.
const EXPIRY_STEP_COUNT: u64 = 1 << 14;

/// What an event counts for beyond its room, name and data: its time, positions and share of tree nodes.
const ENTRY_OVERHEAD_BYTES: usize = 48;

/// The part of the history that is kept in the state's metadata.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct HistorySummary {
    pub(crate) total_bytes: u64,
    /// The last position that has expired. No entry is at or before it.
    pub(crate) floor: Option<Position>,
}

/// A value of `HISTORY_TREE`. Its text is UTF-8, which only a reader that returns the event checks.
#[derive(Serialize, Deserialize)]
struct HistoryEntry<'a> {
    time_ms: u64,
    /// Whether it is the last event of a sealed chunk of its room's index, which expires with it.
    is_chunk_end: bool,
    #[serde(with = "serde_bytes")]
    room: &'a [u8],
    #[serde(with = "serde_bytes")]
    name: &'a [u8],
    #[serde(with = "serde_bytes")]
    data: &'a [u8],
}

impl HistoryEntry<'_> {
    fn compute_size_bytes(&self) -> u64 {
        (self.room.len() + self.name.len() + self.data.len() + ENTRY_OVERHEAD_BYTES) as u64
    }
}

const POSITION_BYTES: usize = 12;

fn encode_position(position: Position) -> [u8; POSITION_BYTES] {
    let mut bytes = [0; POSITION_BYTES];
    bytes[..8].copy_from_slice(&position.seq.0.to_be_bytes());
    bytes[8..].copy_from_slice(&position.index.to_be_bytes());
    bytes
}

/// Returns the least key, or key suffix, that follows `position`.
fn encode_exclusive_start(position: Position) -> Key {
    let mut start = Key::from_slice(&encode_position(position));
    start.push(0);
    start
}

/// Decodes the position that `key` ends with.
fn decode_position(key: &[u8]) -> Position {
    let (rest, index) = key.split_last_chunk().expect("a history key ends with a position");
    let seq = rest.last_chunk().expect("a history key ends with a position");
    Position { seq: Seq(u64::from_be_bytes(*seq)), index: u32::from_be_bytes(*index) }
}

/// Returns the position of the oldest entry, and the time from which applying a record removes it.
pub(crate) fn get_oldest_entry(store: &impl ReadStore, config: &StateConfig) -> Option<(Position, u64)> {
    let cursor = store.range(HISTORY_TREE, KeyRange::ALL, Direction::Ascending);
    let (key, value) = cursor.get_entry()?;
    let retention_ms = config.history_retention_ms;
    let expires_ms = decode_value::<u64>(value).saturating_add(retention_ms);
    Some((decode_position(key), expires_ms.saturating_add(retention_ms / EXPIRY_STEP_COUNT)))
}
