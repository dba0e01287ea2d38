//! One room's recent events, and their encodings in each format, shared by all of the room's listeners.

use std::collections::VecDeque;
use std::ops::Range;

use curlew_types::{Cursor, Event, Position};

use super::byte_queue::ByteQueue;
use crate::wire::{EncodedRun, Format, MAX_RUN_BYTES, RunEnd};

const MAX_REUSED_EVENT_COUNT: usize = 8;
const MAX_REUSED_BYTES: usize = 2048;

/// The output of [`Format::encode_item`] for the buffer's first `ends.len()` events.
struct EncodedItems {
    format: Format,
    bytes: ByteQueue,
    /// The number of bytes that were evicted ahead of `bytes`. Offsets in `ends` include them.
    evicted_bytes: usize,
    ends: VecDeque<usize>,
    /// Whether an item is empty, because its event is invalid. Each run then has one event.
    has_invalid_event: bool,
}

impl EncodedItems {
    fn get_start(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |previous| self.ends[previous] - self.evicted_bytes)
    }

    /// Returns the end of the run that starts `indexes`.
    fn find_run_end(&self, indexes: Range<usize>) -> usize {
        let max_end = self.evicted_bytes + self.get_start(indexes.start) + MAX_RUN_BYTES;
        if self.has_invalid_event {
            indexes.start + 1
        } else if self.ends[indexes.end - 1] <= max_end {
            indexes.end
        } else {
            self.ends.partition_point(|&end| end < max_end) + 1
        }
    }
}

/// A room's events in commit order.
#[derive(Default)]
pub(super) struct RoomBuffer {
    events: VecDeque<Event>,
    /// One for each format, added when a listener of that format first needs it.
    encodings: Vec<EncodedItems>,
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
        for items in &mut self.encodings {
            if let Some(end) = items.ends.pop_front() {
                size_bytes += end - items.evicted_bytes;
                items.bytes.consume(end - items.evicted_bytes);
                items.evicted_bytes = end;
            }
        }
        Some((event.position, size_bytes))
    }

    /// Removes every event and keeps the memory. Returns the last position, the event count and the size of all forms.
    pub fn evict_all(&mut self) -> (Option<Position>, usize, usize) {
        let (last_position, event_count) =
            (self.events.back().map(|event| event.position), self.events.len());
        let mut size_bytes = self.events.drain(..).map(|event| measure_event(&event)).sum();
        for items in &mut self.encodings {
            size_bytes += items.bytes.len();
            items.bytes.clear();
            items.ends.clear();
            items.has_invalid_event = false;
        }
        (last_position, event_count, size_bytes)
    }

    /// Returns whether it holds so little memory that another room may reuse it.
    pub fn is_reusable(&self) -> bool {
        self.events.capacity() <= MAX_REUSED_EVENT_COUNT
            && self.encodings.iter().all(|items| items.bytes.capacity() <= MAX_REUSED_BYTES)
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

    fn find_encoding(&self, format: Format) -> Option<usize> {
        self.encodings.iter().position(|items| items.format == format)
    }

    /// Encodes the events that have no item in `format` yet, and returns the added size.
    pub fn encode_events(&mut self, format: Format, frontier: Cursor) -> usize {
        let index = self.find_encoding(format).unwrap_or_else(|| {
            let (bytes, evicted_bytes, ends, has_invalid_event) = Default::default();
            self.encodings.reserve_exact(1);
            self.encodings.push(EncodedItems { format, bytes, evicted_bytes, ends, has_invalid_event });
            self.encodings.len() - 1
        });
        let items = &mut self.encodings[index];
        let previous_length = items.bytes.len();
        for event in self.events.range(items.ends.len()..) {
            items
                .bytes
                .append(|bytes| items.has_invalid_event |= !format.encode_item(event, frontier, bytes));
            items.ends.push_back(items.evicted_bytes + items.bytes.len());
        }
        items.bytes.len() - previous_length
    }

    /// Appends the frames of one run of the encoded events in `indexes`, and returns the end of that run.
    /// `classify_end` gets that end. It appends nothing unless the size of the run `is_admitted`.
    pub fn append_run(
        &self,
        format: Format,
        indexes: Range<usize>,
        is_admitted: impl FnOnce(usize) -> bool,
        classify_end: impl FnOnce(usize) -> RunEnd,
        output: &mut Vec<u8>,
    ) -> Option<usize> {
        let items = &self.encodings[self.find_encoding(format).expect("the events are encoded")];
        let (start, end) = (indexes.start, items.find_run_end(indexes));
        let run = EncodedRun {
            last_event: &self.events[end - 1],
            item_count: end - start,
            items: &items.bytes.as_slice()[items.get_start(start)..items.get_start(end)],
            end: classify_end(end),
        };
        is_admitted(run.items.len()).then(|| format.append_run(run, output))?;
        Some(end)
    }
}
