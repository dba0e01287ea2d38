//! The index of the history by room.
//!
//! A room's positions are packed into chunks. The newest chunk is *open*, and is part of the room's entry
//! in `ROOMS_TREE`, so that indexing an event is one update. A full chunk is *sealed*: it moves to
//! `ROOM_CHUNKS_TREE`, and is removed when its last event expires or is evicted. So a room's first chunk
//! may start with expired positions, which still count for its size.

use curlew_btree::{Direction, KeyRange};
use curlew_types::{Position, Seq};
use serde::{Deserialize, Serialize};

use super::encode_exclusive_start;
use crate::encoding::{Key, Value, append_encoded, decode_value};
use crate::store::{ROOM_CHUNKS_TREE, ROOMS_TREE, ReadStore, StoreCursor};

/// A value of `ROOMS_TREE`.
#[derive(Serialize, Deserialize)]
pub(super) struct Room<'a> {
    /// The room's last event. It is the first field, so that it can be read without the others.
    pub(super) last_position: Position,
    /// The size of the events of all its chunks.
    pub(super) size_bytes: u64,
    /// The last evicted event.
    pub(super) marker: Option<Position>,
    #[serde(borrow)]
    pub(super) open_chunk: Chunk<'a>,
}

/// Consecutive events of one room.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Chunk<'a> {
    /// The size of the events.
    pub(super) size_bytes: u64,
    /// For each event, its sequence number less the previous one of the chunk, and its index.
    #[serde(with = "serde_bytes")]
    pub(super) positions: &'a [u8],
}

impl<'a> Room<'a> {
    pub(super) const EMPTY: Self = Self {
        last_position: Position::end_of(Seq(0)),
        size_bytes: 0,
        marker: None,
        open_chunk: Chunk { size_bytes: 0, positions: &[] },
    };

    /// Adds an event to the open chunk, whose positions are then in the empty `buffer`.
    pub(super) fn add_event(&mut self, position: Position, size_bytes: u64, buffer: &'a mut Value) {
        let Self { last_position, open_chunk, .. } = self;
        let previous_seq = if open_chunk.positions.is_empty() { 0 } else { last_position.seq.0 };
        buffer.extend_from_slice(open_chunk.positions);
        append_encoded(buffer, &(position.seq.0 - previous_seq, position.index));
        *open_chunk = Chunk { size_bytes: open_chunk.size_bytes + size_bytes, positions: buffer };
        *last_position = position;
        self.size_bytes += size_bytes;
    }
}

impl<'a> Chunk<'a> {
    pub(super) fn list_positions(self) -> impl Iterator<Item = Position> + 'a {
        let (mut remaining, mut seq) = (self.positions, 0);
        std::iter::from_fn(move || {
            let (seq_delta, index): (u64, u32);
            ((seq_delta, index), remaining) = postcard::take_from_bytes(remaining).ok()?;
            seq += seq_delta;
            Some(Position { seq: Seq(seq), index })
        })
    }
}

/// Returns a key of `ROOM_CHUNKS_TREE`. The room's length comes first, so rooms never interleave.
pub(super) fn build_chunk_key(room: &[u8], suffix: &[u8]) -> Key {
    let mut key = Key::new();
    append_encoded(&mut key, &serde_bytes::Bytes::new(room));
    key.extend_from_slice(suffix);
    key
}

pub(super) fn get_room<'a>(store: &'a impl ReadStore, room: &[u8]) -> Option<Room<'a>> {
    store.get(ROOMS_TREE, room).map(decode_value)
}

/// Returns the room's sealed chunks that end after `after`.
pub(super) fn list_sealed_chunks<'a, S: ReadStore>(
    store: &'a S,
    room: &[u8],
    after: Position,
) -> impl Iterator<Item = Chunk<'a>> + use<'a, S> {
    let start = build_chunk_key(room, &encode_exclusive_start(after));
    let end = build_chunk_key(room, &[u8::MAX; 13]);
    let mut cursor: StoreCursor<'a> =
        store.range(ROOM_CHUNKS_TREE, KeyRange::between(&start, &end), Direction::Ascending);
    std::iter::from_fn(move || {
        let chunk = decode_value(cursor.get_entry()?.1);
        cursor.advance();
        Some(chunk)
    })
}
