//! One room's recent events, and their frames in each format, shared by all of the room's listeners.

use std::collections::VecDeque;
use std::ops::Range;

use curlew_types::{Epoch, Event, Position};

use super::byte_queue::ByteQueue;
use crate::wire::Format;

/// The frames of the buffer's first `ends.len()` events in one format.
#[derive(Default)]
struct EncodedFrames {
    bytes: ByteQueue,
    /// The number of bytes that were evicted ahead of `bytes`. Offsets in `ends` include them.
    evicted_bytes: usize,
    ends: VecDeque<usize>,
}

impl EncodedFrames {
    fn get_start(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |previous| self.ends[previous] - self.evicted_bytes)
    }
}

/// A room's events in commit order.
#[derive(Default)]
pub(super) struct RoomBuffer {
    events: VecDeque<Event>,
    /// Indexed by [`Format::get_index`], and filled when a listener of that format first needs them.
    frames: [EncodedFrames; Format::COUNT],
}

fn measure_event(event: &Event) -> usize {
    size_of::<Event>() + event.room.len() + event.name.len() + event.data.0.len()
}

impl RoomBuffer {
    /// Appends `event` and returns its size.
    pub fn push(&mut self, event: Event) -> usize {
        let size_bytes = measure_event(&event);
        self.events.push_back(event);
        size_bytes
    }

    /// Removes the first event, and returns its position and the size of all its forms.
    pub fn evict_first(&mut self) -> Option<(Position, usize)> {
        let event = self.events.pop_front()?;
        let mut size_bytes = measure_event(&event);
        for frames in &mut self.frames {
            if let Some(end) = frames.ends.pop_front() {
                size_bytes += end - frames.evicted_bytes;
                frames.bytes.consume(end - frames.evicted_bytes);
                frames.evicted_bytes = end;
            }
        }
        Some((event.position, size_bytes))
    }

    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    pub fn get_position(&self, index: usize) -> Position {
        self.events[index].position
    }

    pub fn has_event_after(&self, position: Position) -> bool {
        self.events.back().is_some_and(|event| event.position > position)
    }

    /// Returns the number of events at or before `position`.
    pub fn count_through(&self, position: Position) -> usize {
        if self.has_event_after(position) {
            self.events.partition_point(|event| event.position <= position)
        } else {
            self.events.len()
        }
    }

    /// Encodes the events that have no frame in `format` yet, and returns the added size.
    pub fn encode_events(&mut self, format: Format, epoch: Epoch) -> usize {
        let frames = &mut self.frames[format.get_index()];
        let previous_length = frames.bytes.len();
        for event in self.events.range(frames.ends.len()..) {
            frames.bytes.append(|bytes| format.encode_event(event, epoch, bytes));
            frames.ends.push_back(frames.evicted_bytes + frames.bytes.len());
        }
        frames.bytes.len() - previous_length
    }

    /// Returns the frames of the encoded events in `indexes`.
    pub fn get_frames(&self, format: Format, indexes: Range<usize>) -> &[u8] {
        let frames = &self.frames[format.get_index()];
        &frames.bytes.as_slice()[frames.get_start(indexes.start)..frames.get_start(indexes.end)]
    }

    /// Returns the shortest prefix of `indexes` whose frames hold `byte_count` bytes, or all of it.
    /// The prefix is never empty.
    pub fn take_covering(&self, format: Format, indexes: Range<usize>, byte_count: usize) -> Range<usize> {
        let frames = &self.frames[format.get_index()];
        let target_end = frames.evicted_bytes + frames.get_start(indexes.start) + byte_count;
        if frames.ends[indexes.end - 1] <= target_end {
            return indexes;
        }
        let last_index = frames.ends.partition_point(|&end| end < target_end).max(indexes.start);
        indexes.start..last_index + 1
    }
}
