//! Assembles one socket write: a connection's outbox, then its rooms' events merged in commit order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use curlew_types::Position;

use super::connection::Connection;
use super::outbox_buffer::OutboxBuffer;
use super::output_pool::{MAX_SMALL_MESSAGE_BYTES, OutputPool};
use super::rooms::{RoomKey, RoomTable};
use crate::splitting::split_large_messages;
use crate::sse;
use crate::wire::RunEnd;

/// A batch ends at the first run that takes it past this size.
pub(super) const BATCH_BYTES: usize = 64 << 10;
/// How much of a larger outbox one write takes.
const OUTBOX_WRITE_BYTES: usize = 2 * BATCH_BYTES;

/// The frames of consecutive events of one room.
struct Run {
    /// The position of its last event.
    position: Position,
    /// Its part of the batch.
    offsets: Range<usize>,
    end: RunEnd,
}

/// The scratch space that all of a shard's connections share.
#[derive(Default)]
pub(super) struct WriteBuffer {
    bytes: Vec<u8>,
    runs: Vec<Run>,
    /// Each room's next event: its position, the room, and its index.
    heads: BinaryHeap<Reverse<(Position, RoomKey, usize)>>,
}

impl WriteBuffer {
    pub fn as_slice(&self) -> &[u8] {
        &self.bytes
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.runs.clear();
        self.heads.clear();
    }

    /// Appends `outbox`, or its start if it is larger than a write.
    pub fn append_outbox(&mut self, outbox: &OutboxBuffer, pool: &OutputPool) {
        outbox.copy_prefix(pool, OUTBOX_WRITE_BYTES, &mut self.bytes);
    }

    /// Appends the encoded events of `connection` up to `limit`. It changes nothing else, so that the part which the
    /// socket refuses costs no memory. It stops before a large run unless the outbox `has_capacity` for its size.
    pub fn append_events(
        &mut self,
        connection: &Connection,
        rooms: &RoomTable,
        limit: Position,
        mut has_capacity: impl FnMut(usize) -> bool,
    ) {
        let &Connection { ref listener, format, features, is_chunked, .. } = connection;
        for room in rooms.iterate_buffered_rooms(listener) {
            let buffer = rooms.get_buffer(room);
            let index = buffer.count_through(listener.position);
            if index < buffer.count_through(limit) {
                self.heads.push(Reverse((buffer.get_position(index), room, index)));
            }
        }
        while self.bytes.len() < BATCH_BYTES
            && let Some(head @ Reverse((_, room, index))) = self.heads.pop()
        {
            let buffer = rooms.get_buffer(room);
            let run_limit = self.heads.peek().map_or(limit, |Reverse((position, ..))| *position);
            let (start, indexes, mut end) =
                (self.bytes.len(), index..buffer.count_through(run_limit), RunEnd::Unmarked);
            let max_end_index = indexes.end;
            let classify_end = |end_index| {
                let next = if end_index < max_end_index { buffer.get_position(end_index) } else { run_limit };
                end = RunEnd::classify(features.record_ends, buffer.get_position(end_index - 1), next);
                end
            };
            let is_admitted = |size_bytes| size_bytes <= MAX_SMALL_MESSAGE_BYTES || has_capacity(size_bytes);
            let Some(end_index) =
                buffer.append_run(format, indexes, is_admitted, classify_end, &mut self.bytes)
            else {
                return self.heads.push(head);
            };
            if features.progress {
                split_large_messages(&mut self.bytes, start);
            } else if is_chunked {
                sse::frame_chunk(&mut self.bytes, start);
            }
            if end_index < buffer.count_through(limit) {
                self.heads.push(Reverse((buffer.get_position(end_index), room, end_index)));
            }
            self.runs.push(Run {
                position: buffer.get_position(end_index - 1),
                offsets: start..self.bytes.len(),
                end,
            });
        }
    }

    /// Returns whether the batch holds every event up to its limit.
    pub fn is_complete(&self) -> bool {
        self.heads.is_empty()
    }

    /// Finds the last run that starts within the first `written_bytes`. Returns the position of its last
    /// event, its end, and the rest of its bytes, which must be written before anything else.
    pub fn find_last_started(&self, written_bytes: usize) -> Option<(Position, RunEnd, &[u8])> {
        let run = self.runs.iter().rfind(|run| run.offsets.start < written_bytes)?;
        Some((run.position, run.end, &self.bytes[written_bytes..run.offsets.end]))
    }
}
