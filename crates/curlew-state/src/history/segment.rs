//! Consecutive events in one buffer, with a hash index by room.
//!
//! A bucket links to its last event, and each event to the previous one of its bucket. A link also has two bits for each room
//! of its chain, so the search for a room without events in the segment usually reads only the bucket.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use curlew_btree::{BufferWriter, SharedBuffer};
use curlew_types::{Position, Seq};

use super::hot_rooms::find_dominant_room;
use crate::store::{HISTORY_TREE, hash_key};

/// No event starts after this offset. Only a segment with one event is larger.
pub(super) const MAX_SEGMENT_BYTES: usize = BufferWriter::HUGE_PAGE_BYTES;
const OFFSET_BITS: u32 = MAX_SEGMENT_BYTES.ilog2();
const OFFSET_MASK: u32 = (1 << OFFSET_BITS) - 1;
const BYTES_PER_BUCKET: usize = 128;
/// The mean number of events that a segment samples to estimate its rooms' sizes.
const SAMPLE_COUNT: usize = 64;
/// The link, the sequence number and the time less the segment's first, the index, and two words of lengths.
const HEADER_BYTES: usize = 6 * size_of::<u32>();

/// An event of the history. Its text is UTF-8, which only a reader that returns the event checks.
#[derive(Clone, Copy)]
pub(super) struct StoredEvent<'a> {
    pub(super) position: Position,
    pub(super) time_ms: u64,
    pub(super) room: &'a [u8],
    pub(super) name: &'a [u8],
    pub(super) data: &'a [u8],
}

impl StoredEvent<'_> {
    #[inline]
    pub(super) fn compute_size_bytes(&self) -> usize {
        HEADER_BYTES + self.room.len() + self.name.len() + self.data.len()
    }

    /// Returns the last two words of its header, or `None` if a part is too long for them.
    #[inline]
    pub(super) fn encode_lengths(&self) -> Option<[u32; 2]> {
        let [room, name] = [self.room, self.name].map(|text| u16::try_from(text.len()).ok().map(u32::from));
        Some([room? << u16::BITS | name?, self.data.len().try_into().ok()?])
    }
}

/// Returns a hash whose seed is random. Nothing but speed may depend on more than its equality.
#[inline]
pub(super) fn hash_room(room: &[u8]) -> u64 {
    hash_key(HISTORY_TREE, room)
}

#[inline]
fn compute_filter_bits(room_hash: u64) -> u32 {
    let select_bit =
        |random: u16| 1 << (OFFSET_BITS + ((u32::from(random) * (u32::BITS - OFFSET_BITS)) >> u16::BITS));
    select_bit((room_hash >> 32) as u16) | select_bit((room_hash >> 48) as u16)
}

/// The part of a segment that readers share. It has at least one event.
pub(super) struct Segment {
    buffer: Arc<SharedBuffer>,
    /// Their number is a power of two. An event is in `buffer` before a bucket links to it.
    buckets: Box<[AtomicU32]>,
    first_position: Position,
    first_time_ms: u64,
}

impl Segment {
    pub(super) fn first_position(&self) -> Position {
        self.first_position
    }

    #[inline]
    fn get_bucket(&self, room_hash: u64) -> &AtomicU32 {
        &self.buckets[room_hash as usize & (self.buckets.len() - 1)]
    }

    /// Returns the event at `offset` and its link, or `None` at the end.
    #[inline]
    fn read_event(&self, offset: usize) -> Option<(StoredEvent<'_>, u32)> {
        let (header, rest) = self.buffer.get_bytes()[offset..].split_first_chunk::<HEADER_BYTES>()?;
        let [link, seq_delta, time_delta_ms, index, text_lengths, data_length] =
            std::array::from_fn(|word_index| u32::from_ne_bytes(header.as_chunks().0[word_index]));
        let (room, rest) = rest.split_at((text_lengths >> u16::BITS) as usize);
        let (name, rest) = rest.split_at(usize::from(text_lengths as u16));
        let position = Position { seq: Seq(self.first_position.seq.0 + u64::from(seq_delta)), index };
        let time_ms = self.first_time_ms + u64::from(time_delta_ms);
        Some((StoredEvent { position, time_ms, room, name, data: &rest[..data_length as usize] }, link))
    }

    /// Returns the events from `offset` on.
    pub(super) fn list_events(&self, mut offset: usize) -> impl Iterator<Item = StoredEvent<'_>> {
        std::iter::from_fn(move || {
            let (event, _) = self.read_event(offset)?;
            offset += event.compute_size_bytes();
            Some(event)
        })
    }

    /// Returns the events that may be of the room with `room_hash`, newest first.
    #[inline]
    pub(super) fn list_candidates(&self, room_hash: u64) -> impl Iterator<Item = StoredEvent<'_>> {
        let (mut link, filter_bits) =
            (self.get_bucket(room_hash).load(Ordering::Acquire), compute_filter_bits(room_hash));
        std::iter::from_fn(move || {
            let offset = (link & filter_bits == filter_bits).then_some(link & OFFSET_MASK)?;
            let event;
            (event, link) = self.read_event(offset as usize).expect("a link has its event");
            Some(event)
        })
    }
}

/// A segment, and what only the writer knows of it.
pub(super) struct SegmentWriter {
    segment: Arc<Segment>,
    writer: BufferWriter,
    size_bytes: usize,
    last_position: Position,
    last_time_ms: u64,
    /// The hashes of some events' rooms, each with the size of the events since the previous sample.
    samples: Vec<(u64, usize)>,
    sampled_bytes: usize,
    /// The event that passes this offset is sampled.
    next_sample_offset: usize,
    /// See [`Self::find_dominant_room`].
    dominant_room: OnceLock<Option<(u64, usize)>>,
}

impl SegmentWriter {
    /// Creates a segment with `event`, and `capacity` bytes unless the event needs more.
    pub(super) fn new(event: &StoredEvent<'_>, capacity: usize) -> Self {
        let (capacity, event_bytes) = (capacity.min(MAX_SEGMENT_BYTES), event.compute_size_bytes());
        let writer = BufferWriter::with_capacity(capacity.max(event_bytes));
        let bucket_count = (capacity.saturating_sub(event_bytes) / BYTES_PER_BUCKET).next_power_of_two();
        let segment = Segment {
            buffer: Arc::clone(writer.buffer()),
            buckets: (0..bucket_count).map(|_| AtomicU32::new(0)).collect(),
            first_position: event.position,
            first_time_ms: event.time_ms,
        };
        let mut writer = Self {
            segment: Arc::new(segment),
            writer,
            size_bytes: 0,
            last_position: event.position,
            last_time_ms: event.time_ms,
            samples: Vec::new(),
            sampled_bytes: 0,
            next_sample_offset: 0,
            dominant_room: OnceLock::new(),
        };
        assert!(writer.append_event(event), "a segment has capacity for its first event");
        writer
    }

    /// Copies `events` into segments of at most [`MAX_SEGMENT_BYTES`], none of which has much unused capacity.
    pub(super) fn pack_events(mut events: &[StoredEvent<'_>]) -> Vec<Self> {
        let mut writers = Vec::new();
        while let Some((first, following)) = events.split_first() {
            let ends = events.iter().scan(0, |end, event| {
                *end += event.compute_size_bytes();
                (*end <= MAX_SEGMENT_BYTES).then_some(*end)
            });
            let size_bytes = ends.last().unwrap_or(0);
            let mut writer = Self::new(
                first,
                if is_sparse(size_bytes, MAX_SEGMENT_BYTES) { size_bytes } else { MAX_SEGMENT_BYTES },
            );
            events = &following[following.iter().take_while(|event| writer.append_event(event)).count()..];
            writers.push(writer);
        }
        writers
    }

    /// Adds `event`, which follows the others. Returns false, and changes nothing, if it needs a new segment.
    #[inline]
    pub(super) fn append_event(&mut self, event: &StoredEvent<'_>) -> bool {
        let (segment, end) = (&*self.segment, self.size_bytes + event.compute_size_bytes());
        let compute_delta = |value: u64, first| u32::try_from(value.checked_sub(first)?).ok();
        let (Some(seq_delta), Some(time_delta_ms), true) = (
            compute_delta(event.position.seq.0, segment.first_position.seq.0),
            compute_delta(event.time_ms, segment.first_time_ms),
            end <= segment.buffer.capacity(),
        ) else {
            return false;
        };
        let [text_lengths, data_length] =
            event.encode_lengths().expect("an event's parts are within their limits");
        let room_hash = hash_room(event.room);
        let bucket = segment.get_bucket(room_hash);
        let link = bucket.load(Ordering::Relaxed);
        let header = [link, seq_delta, time_delta_ms, event.position.index, text_lengths, data_length];
        self.writer.append_parts([
            header.map(u32::to_ne_bytes).as_flattened(),
            event.room,
            event.name,
            event.data,
        ]);
        bucket.store(
            link & !OFFSET_MASK | compute_filter_bits(room_hash) | self.size_bytes as u32,
            Ordering::Release,
        );
        if end > self.next_sample_offset {
            self.samples.push((room_hash, end - std::mem::replace(&mut self.sampled_bytes, end)));
            // Equal intervals could always miss a room that emits in turn with others.
            let fraction = (end as u64 ^ event.position.seq.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56;
            self.next_sample_offset =
                end + 2 * segment.buffer.capacity() / SAMPLE_COUNT * fraction as usize / 256;
        }
        (self.size_bytes, self.last_position, self.last_time_ms) = (end, event.position, event.time_ms);
        true
    }

    pub(super) fn segment(&self) -> &Arc<Segment> {
        &self.segment
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub(super) fn last_position(&self) -> Position {
        self.last_position
    }

    pub(super) fn last_time_ms(&self) -> u64 {
        self.last_time_ms
    }

    pub(super) fn samples(&self) -> &[(u64, usize)] {
        &self.samples
    }

    /// Returns the cached result of [`find_dominant_room`]. The segment must be closed.
    pub(super) fn find_dominant_room(&self) -> Option<(u64, usize)> {
        *self.dominant_room.get_or_init(|| find_dominant_room(&self.samples, self.size_bytes))
    }

    /// Removes and returns the samples of the rooms for whose hash `is_selected` holds.
    pub(super) fn take_samples(&mut self, is_selected: impl Fn(u64) -> bool) -> Vec<(u64, usize)> {
        let samples = Vec::from_iter(self.samples.extract_if(.., |(room_hash, _)| is_selected(*room_hash)));
        if !samples.is_empty() {
            self.dominant_room.take();
        }
        samples
    }

    /// Returns whether so much of its capacity is unused that a copy is worthwhile.
    pub(super) fn is_sparse(&self) -> bool {
        is_sparse(self.size_bytes, self.segment.buffer.capacity())
    }

    pub(super) fn compute_memory_bytes(&self) -> usize {
        self.segment.buffer.capacity() + size_of_val(&*self.segment.buckets)
    }
}

fn is_sparse(size_bytes: usize, capacity: usize) -> bool {
    size_bytes < capacity - capacity / 16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reader_finds_each_published_event_while_the_writer_appends() {
        const ROOM_COUNT: u64 = 7;
        let rooms = Vec::from_iter((0..ROOM_COUNT).map(u64::to_le_bytes));
        let create_event = |seq: u64| {
            let room = &rooms[(seq % ROOM_COUNT) as usize];
            StoredEvent {
                position: Position { seq: Seq(seq), index: 0 },
                time_ms: seq,
                room,
                name: b"name",
                data: room,
            }
        };
        let mut writer = SegmentWriter::new(&create_event(0), MAX_SEGMENT_BYTES);
        let (segment, (sender, receiver)) = (Arc::clone(writer.segment()), std::sync::mpsc::sync_channel(0));
        std::thread::scope(|scope| {
            scope.spawn(move || {
                for last_seq in receiver {
                    let room = create_event(last_seq).room;
                    let events = segment.list_candidates(hash_room(room)).filter(|event| event.data == room);
                    let seqs = events.map(|event| event.position.seq.0).skip_while(|seq| *seq > last_seq);
                    assert!(seqs.eq((0..=last_seq).rev().step_by(ROOM_COUNT as usize)));
                }
            });
            let seqs = (1..).take_while(|seq| writer.append_event(&create_event(*seq)));
            seqs.step_by(500).for_each(move |seq| sender.send(seq).unwrap());
        });
    }
}
