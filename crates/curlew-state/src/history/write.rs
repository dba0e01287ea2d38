//! Appends to the history, and keeps it within its limits.

use std::collections::VecDeque;
use std::sync::Arc;

use curlew_types::Position;
use parking_lot::Mutex;

use super::hot_rooms::{EVICTED_SHARE_DIVISOR, RoomSizes, select_flooding_rooms};
use super::segment::{MAX_SEGMENT_BYTES, SegmentWriter, StoredEvent, hash_room};
use super::{Contents, Gaps, HistoryView, decode_text};
use crate::batch::EventView;

/// A segment takes at most the size limit divided by this. A full history frees one segment at a time.
const MIN_SEGMENT_COUNT: usize = 512;
/// A new segment takes at most the history's size divided by this, or [`INITIAL_SEGMENT_BYTES`].
const GROWTH_DIVISOR: usize = 16;
const INITIAL_SEGMENT_BYTES: usize = 16 << 10;
/// An event may be overdue by the retention divided by this, so that the whole segment of a busy node expires without being read.
const EXPIRY_DELAY_DIVISOR: u64 = 256;
/// With this many markers, the oldest events leave instead of a hot room's. A page reads all markers.
const MAX_MARKER_COUNT: usize = 4096;
/// How long [`History::keeps_recent_events`] exempts an event from the size limit. It covers a repeated access check.
const RECENT_EVENT_AGE_MS: u64 = 5_000;
/// The exempt events take at most the size limit divided by this, and [`MAX_RECENT_BYTES`].
const RECENT_SHARE_DIVISOR: usize = 4;
/// What a live stream can hold: its window, and the events of one call.
const MAX_RECENT_BYTES: usize = 24 << 20;

/// The history and its one writer.
#[derive(Default)]
pub(crate) struct History {
    /// Oldest first. `room_sizes` and `memory_bytes` count them.
    closed_segments: VecDeque<SegmentWriter>,
    open_segment: Option<SegmentWriter>,
    /// The size of the expired events at the start of the oldest segment.
    expired_bytes: usize,
    /// The size of all other events in the segments.
    size_bytes: usize,
    memory_bytes: usize,
    room_sizes: RoomSizes,
    gaps: Gaps,
    published: Arc<Mutex<Contents>>,
    /// Whether `published` has other segments or gaps.
    has_changed: bool,
    /// Whether the newest segments are exempt from the size limit, so that a hot room does not lose them.
    pub(crate) keeps_recent_events: bool,
}

impl History {
    /// Creates a history that lacks the events through `floor`.
    pub(crate) fn new(floor: Option<Position>) -> Self {
        Self::from_segments(Vec::new(), Gaps { floor, ..Gaps::default() })
    }

    pub(super) fn from_segments(segments: Vec<SegmentWriter>, gaps: Gaps) -> Self {
        let floor = gaps.floor;
        let mut history = Self { gaps, has_changed: true, ..Self::default() };
        history.insert_segments(0, segments);
        history.expire_events(|position, _| Some(position) <= floor);
        history
    }

    /// Adds `events`, which follow all earlier ones, to a history that may hold `max_bytes`.
    pub(crate) fn append_events(&mut self, events: &[EventView<'_>], max_bytes: usize) {
        for &EventView { position, time_ms, room, name, data } in events {
            let event = StoredEvent { position, time_ms, room: room.as_bytes(), name: name.as_bytes(), data };
            if !self.open_segment.as_mut().is_some_and(|segment| segment.append_event(&event)) {
                self.start_segment(&event, max_bytes);
            }
            self.size_bytes += event.compute_size_bytes();
        }
    }

    #[cold]
    fn start_segment(&mut self, event: &StoredEvent<'_>, max_bytes: usize) {
        self.close_segment();
        let capacity =
            (self.size_bytes / GROWTH_DIVISOR).max(INITIAL_SEGMENT_BYTES).min(max_bytes / MIN_SEGMENT_COUNT);
        (self.open_segment, self.has_changed) = (Some(SegmentWriter::new(event, capacity)), true);
    }

    fn close_segment(&mut self) {
        let Some(segment) = self.open_segment.take() else { return };
        let (index, is_sparse) = (self.closed_segments.len(), segment.is_sparse());
        self.size_bytes += self.expired_bytes;
        self.size_bytes -= segment.size_bytes();
        self.insert_segments(index, vec![segment]);
        self.size_bytes -= self.expired_bytes;
        if is_sparse {
            self.rewrite_segments(index, 1);
        }
    }

    fn insert_segments(&mut self, index: usize, segments: Vec<SegmentWriter>) {
        for (index, segment) in (index..).zip(segments) {
            self.size_bytes += segment.size_bytes();
            self.memory_bytes += segment.compute_memory_bytes();
            self.room_sizes.add_samples(segment.samples());
            self.closed_segments.insert(index, segment);
        }
    }

    fn remove_segment(&mut self, index: usize) -> SegmentWriter {
        let segment = self.closed_segments.remove(index).expect("the index is that of a closed segment");
        self.size_bytes -=
            segment.size_bytes() - if index == 0 { std::mem::take(&mut self.expired_bytes) } else { 0 };
        self.memory_bytes -= segment.compute_memory_bytes();
        self.room_sizes.remove_samples(segment.samples());
        self.has_changed = true;
        segment
    }

    /// Replaces `count` closed segments from `index` on by a copy of their events that have not left.
    fn rewrite_segments(&mut self, index: usize, count: usize) {
        let segments = Vec::from_iter((0..count).map(|_| self.remove_segment(index)));
        let events = segments.iter().flat_map(|segment| segment.segment().list_events(0));
        let events = Vec::from_iter(events.filter(|event| !self.gaps.covers_event(event)));
        self.insert_segments(index, SegmentWriter::pack_events(&events));
    }

    fn get_oldest_segment(&self) -> Option<&SegmentWriter> {
        self.closed_segments.front().or(self.open_segment.as_ref())
    }

    /// Returns the time from which [`Self::enforce_limits`] removes the oldest event.
    fn compute_expiry_ms(&self, retention_ms: u64) -> Option<u64> {
        let oldest = self.get_oldest_segment()?;
        let first_time_ms = oldest.segment().list_events(self.expired_bytes).next()?.time_ms;
        let time_ms =
            first_time_ms.saturating_add(retention_ms / EXPIRY_DELAY_DIVISOR).min(oldest.last_time_ms());
        Some(time_ms.saturating_add(retention_ms))
    }

    /// Returns the number and the size of the newest closed segments that are exempt from `max_bytes` at `time_ms`.
    fn measure_recent_segments(&self, time_ms: u64, max_bytes: usize) -> (usize, usize) {
        if !self.keeps_recent_events || self.size_bytes <= max_bytes {
            return (0, 0);
        }
        let max_recent_bytes = (max_bytes / RECENT_SHARE_DIVISOR).min(MAX_RECENT_BYTES);
        let (mut segment_count, mut size_bytes) = (0, 0);
        for segment in self.closed_segments.iter().rev() {
            if segment.last_time_ms().saturating_add(RECENT_EVENT_AGE_MS) <= time_ms
                || size_bytes + segment.size_bytes() > max_recent_bytes
            {
                break;
            }
            (segment_count, size_bytes) = (segment_count + 1, size_bytes + segment.size_bytes());
        }
        (segment_count, size_bytes)
    }

    /// Removes the events that are `retention_ms` old at `time_ms`, and then enough to leave at most `max_bytes` besides
    /// the exempt segments.
    pub(crate) fn enforce_limits(&mut self, time_ms: u64, retention_ms: u64, max_bytes: usize) {
        if self.compute_expiry_ms(retention_ms).is_some_and(|expiry_ms| expiry_ms <= time_ms) {
            self.expire_events(|_, event_ms| event_ms.saturating_add(retention_ms) <= time_ms);
        }
        // A lowered limit must not make one batch copy the whole history.
        let mut eviction_budget_bytes = 16 * MAX_SEGMENT_BYTES;
        let (recent_count, recent_bytes) = self.measure_recent_segments(time_ms, max_bytes);
        while self.size_bytes > max_bytes + recent_bytes {
            match (eviction_budget_bytes > 0).then(|| self.evict_hot_rooms(max_bytes, recent_count)).flatten()
            {
                Some(read_bytes) => eviction_budget_bytes = eviction_budget_bytes.saturating_sub(read_bytes),
                None => self.remove_oldest_segment(),
            }
        }
        // No later expiry would remove the markers that are left.
        if self.size_bytes == 0
            && let Some(&last_marker) = self.gaps.markers.values().max()
        {
            self.raise_floor(last_marker);
        }
    }

    /// Removes the oldest events while `has_expired(position, time_ms)`.
    fn expire_events(&mut self, has_expired: impl Fn(Position, u64) -> bool) {
        while self
            .get_oldest_segment()
            .is_some_and(|oldest| has_expired(oldest.last_position(), oldest.last_time_ms()))
        {
            self.remove_oldest_segment();
        }
        let Some(oldest) = self.get_oldest_segment() else { return };
        let events = oldest.segment().list_events(self.expired_bytes);
        let (size_bytes, last_position) = (events
            .take_while(|event| has_expired(event.position, event.time_ms)))
        .fold((0, None), |(size_bytes, _), event| {
            (size_bytes + event.compute_size_bytes(), Some(event.position))
        });
        if let Some(position) = last_position {
            self.expired_bytes += size_bytes;
            self.size_bytes -= size_bytes;
            self.raise_floor(position);
        }
    }

    fn remove_oldest_segment(&mut self) {
        let oldest = match self.open_segment.take_if(|_| self.closed_segments.is_empty()) {
            Some(segment) => {
                (self.size_bytes, self.expired_bytes) = (0, 0);
                segment
            }
            None => self.remove_segment(0),
        };
        self.raise_floor(oldest.last_position());
    }

    fn raise_floor(&mut self, position: Position) {
        (self.gaps.floor, self.has_changed) = (self.gaps.floor.max(Some(position)), true);
        if self.gaps.markers.values().any(|marker| *marker <= position) {
            Arc::make_mut(&mut self.gaps.markers).retain(|_, marker| *marker > position);
        }
    }

    /// Removes the largest rooms from the oldest segment of which they have a large part, and returns that segment's size.
    /// Returns `None` if no rooms are large enough, or if there may be too many markers. The newest `recent_count` closed
    /// segments stay whole.
    fn evict_hot_rooms(&mut self, max_bytes: usize, recent_count: usize) -> Option<usize> {
        let mut victims = self.room_sizes.select_victims(self.size_bytes, max_bytes);
        if victims.is_empty() {
            victims = select_flooding_rooms(
                self.closed_segments.iter().filter_map(SegmentWriter::find_dominant_room),
                max_bytes,
            );
        }
        if victims.is_empty() || self.gaps.markers.len() + victims.len() > MAX_MARKER_COUNT {
            return None;
        }
        let is_victim = |room_hash| victims.binary_search(&room_hash).is_ok();
        let candidate_count = self.closed_segments.len().saturating_sub(recent_count);
        let index = self.closed_segments.range(..candidate_count).position(|segment| {
            let samples = segment.samples().iter().filter(|sample| is_victim(sample.0));
            samples.map(|sample| sample.1).sum::<usize>() > segment.size_bytes() / (2 * EVICTED_SHARE_DIVISOR)
        })?;
        let (segment, mut last_events, mut kept_bytes) =
            (&self.closed_segments[index], vec![None; victims.len()], 0);
        for event in segment.segment().list_events(0) {
            match victims.binary_search(&hash_room(event.room)) {
                Ok(victim_index) => last_events[victim_index] = Some(event),
                Err(_) => kept_bytes += event.compute_size_bytes(),
            }
        }
        let mut evicted_hashes = Vec::new();
        for event in last_events.iter().flatten() {
            if !self.gaps.covers_event(event) {
                Arc::make_mut(&mut self.gaps.markers).insert(decode_text(event.room).into(), event.position);
            }
            evicted_hashes.push(hash_room(event.room));
        }
        let read_bytes = segment.size_bytes();
        // The markers also hide those rooms' few events in earlier segments, which must not make them look larger.
        for earlier in self.closed_segments.range_mut(..index) {
            self.room_sizes
                .remove_samples(&earlier.take_samples(|hash| evicted_hashes.binary_search(&hash).is_ok()));
        }
        // Each segment costs a reader time, so small remainders are merged.
        let max_merged_bytes = (max_bytes / MIN_SEGMENT_COUNT).min(MAX_SEGMENT_BYTES) / 2;
        let should_merge =
            index > 0 && self.closed_segments[index - 1].size_bytes() + kept_bytes <= max_merged_bytes;
        self.rewrite_segments(index - usize::from(should_merge), 1 + usize::from(should_merge));
        Some(read_bytes)
    }

    pub(crate) fn compute_memory_bytes(&self) -> usize {
        self.memory_bytes + self.open_segment.as_ref().map_or(0, SegmentWriter::compute_memory_bytes)
    }

    /// Shows readers the current segments and gaps, and returns the view for a new version.
    pub(crate) fn publish_view(&mut self, retention_ms: u64) -> HistoryView {
        if std::mem::take(&mut self.has_changed) {
            let writers = self.closed_segments.iter().chain(&self.open_segment);
            let segments = writers.map(|writer| Arc::clone(writer.segment())).collect();
            // The old segments are freed after the lock is released.
            let _replaced = std::mem::replace(
                &mut *self.published.lock(),
                Contents { segments, gaps: self.gaps.clone() },
            );
        }
        let (size_bytes, expiry_ms) = (self.size_bytes as u64, self.compute_expiry_ms(retention_ms));
        HistoryView { contents: Arc::clone(&self.published), size_bytes, expiry_ms }
    }
}
