//! Assembles one socket write: a connection's outbox, then its rooms' events merged in commit order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use curlew_types::Position;

use super::rooms::{Listener, RoomKey, RoomTable};
use crate::wire::Format;

/// A batch ends at the first frame that takes it past this size.
pub(super) const BATCH_BYTES: usize = 64 << 10;

/// Consecutive frames of one room.
struct Run {
    room: RoomKey,
    indexes: Range<usize>,
    /// The offset of its first frame in the batch.
    start: usize,
}

/// The scratch space that all of a shard's connections share.
#[derive(Default)]
pub(super) struct Batch {
    bytes: Vec<u8>,
    runs: Vec<Run>,
    /// Each room's next event: its position, the room, and its index.
    heads: BinaryHeap<Reverse<(Position, RoomKey, usize)>>,
}

impl Batch {
    pub fn as_slice(&self) -> &[u8] {
        &self.bytes
    }

    /// Fills the batch with `outbox` and the listener's encoded events up to `limit`. It changes
    /// nothing else, so that the part which the socket refuses costs no memory.
    pub fn fill(
        &mut self,
        outbox: &[u8],
        rooms: &RoomTable,
        listener: &Listener,
        format: Format,
        limit: Position,
    ) {
        self.bytes.clear();
        self.runs.clear();
        self.heads.clear();
        self.bytes.extend_from_slice(outbox);
        for room in rooms.iterate_buffered_rooms(listener) {
            let buffer = rooms.get_buffer(room);
            let index = buffer.count_through(listener.position);
            if index < buffer.count_through(limit) {
                self.heads.push(Reverse((buffer.get_position(index), room, index)));
            }
        }
        while self.bytes.len() < BATCH_BYTES
            && let Some(Reverse((_, room, index))) = self.heads.pop()
        {
            let buffer = rooms.get_buffer(room);
            let run_limit = self.heads.peek().map_or(limit, |Reverse((position, ..))| *position);
            let indexes = index..buffer.count_through(run_limit);
            let indexes = buffer.take_covering(format, indexes, BATCH_BYTES - self.bytes.len());
            if indexes.end < buffer.count_through(limit) {
                self.heads.push(Reverse((buffer.get_position(indexes.end), room, indexes.end)));
            }
            self.runs.push(Run { room, indexes: indexes.clone(), start: self.bytes.len() });
            self.bytes.extend_from_slice(buffer.get_frames(format, indexes));
        }
    }

    /// Returns whether the batch holds every event up to its limit.
    pub fn is_complete(&self) -> bool {
        self.heads.is_empty()
    }

    /// Finds the last event that starts within the first `written_bytes`. Returns its position and the
    /// rest of its frame, which must be written before anything else.
    pub fn find_last_started(
        &self,
        rooms: &RoomTable,
        format: Format,
        written_bytes: usize,
    ) -> Option<(Position, &[u8])> {
        let run = self.runs.iter().rfind(|run| run.start < written_bytes)?;
        let buffer = rooms.get_buffer(run.room);
        let indexes = buffer.take_covering(format, run.indexes.clone(), written_bytes - run.start);
        let position = buffer.get_position(indexes.end - 1);
        Some((position, &self.bytes[written_bytes..run.start + buffer.get_frames(format, indexes).len()]))
    }
}
