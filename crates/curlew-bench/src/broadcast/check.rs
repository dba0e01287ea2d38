//! Checks each listener's bytes as they arrive: every event of its rooms, once, in order and unchanged.
//!
//! A worker decodes an event and checks its content once. Its other listeners' copies are compared with
//! those bytes, and whatever differs is decoded in turn. So every delivery is checked and timed.

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_checker::GapCoverage;
use curlew_types::{Cursor, Epoch, Seq};
use serde::{Deserialize, Serialize};

use super::Transport;
use super::publisher::PublishOutcome;
use super::schedule::{Announcement, END_INDEX, EventIndex, Schedule};
use super::wire::{Message, Protocol, Run, skip_chunk_framing};
use super::worker::ListenSetup;
use crate::latency::Latencies;
use crate::measure::{LATE_THRESHOLD_US, LateCount};
use crate::{ViolationKind, Violations};

/// Holds the events that a stalled listener reads when it continues.
const CACHE_BYTES: usize = 16 << 20;
const MIN_CACHE_SLOT_BYTES: usize = 256;

/// What the listeners of one worker, or of all, recorded. Deliveries are those of the measured events.
#[derive(Default, Serialize, Deserialize)]
pub struct ListenerResults {
    pub violations: Violations,
    /// The deliveries owed to the listeners that never stall, and their latencies.
    pub late_count: LateCount,
    pub latencies: Latencies,
    /// The deliveries to all listeners, and their size with the framing.
    pub delivery_count: u64,
    pub delivered_bytes: u64,
    /// The gap notices to the listeners that never stall, and the connections that they lost.
    pub gap_count: usize,
    pub reconnect_count: u64,
    pub stall_count: u64,
    /// The stalling listeners that got every event, and those that got a gap notice for the rest.
    pub stalled_complete_count: u64,
    pub stalled_gap_count: u64,
    /// For each read, how long the worker's turn took: a bound on what the generator added to a latency.
    pub read_lags: Latencies,
}

impl ListenerResults {
    pub fn merge(&mut self, other: Self) {
        self.violations.merge(other.violations);
        self.late_count.merge(other.late_count);
        self.latencies.merge(&other.latencies);
        self.delivery_count += other.delivery_count;
        self.delivered_bytes += other.delivered_bytes;
        self.gap_count += other.gap_count;
        self.reconnect_count += other.reconnect_count;
        self.stall_count += other.stall_count;
        self.stalled_complete_count += other.stalled_complete_count;
        self.stalled_gap_count += other.stalled_gap_count;
        self.read_lags.merge(&other.read_lags);
    }
}

/// One listener's position in its stream, across its connections.
pub struct Stream {
    pub listener_id: u32,
    /// False for a listener that stalls, whose deliveries are checked but not timed.
    pub is_healthy: bool,
    pub next_index: EventIndex,
    last_index: Option<EventIndex>,
    pub cursor: Option<Cursor>,
    /// That of its connection's `welcome`.
    epoch: Epoch,
    gaps: GapCoverage<u32>,
    has_violation: bool,
}

/// Events that listeners passed over. That is a violation unless their calls failed or a notice covers them.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Skip {
    start_index: EventIndex,
    end_index: EventIndex,
    gaps: GapCoverage<u32>,
    is_healthy: bool,
}

/// The bytes of an event whose content was checked: its item in an `events` frame, or else its own frame.
#[derive(Clone, Default)]
struct CheckedFrame {
    index: Option<EventIndex>,
    bytes: Vec<u8>,
    cursor: Option<Cursor>,
}

pub struct Checker {
    setup: ListenSetup,
    pub schedule: Schedule,
    /// When the schedule starts.
    pub start_us: u64,
    /// Indexed by the event's index modulo the length, which is a power of two.
    cache: Vec<CheckedFrame>,
    /// The record in which each event arrived.
    seqs: Vec<Option<Seq>>,
    /// The listeners of each skip.
    skips: BTreeMap<Skip, Vec<u32>>,
    pub results: ListenerResults,
}

impl Checker {
    pub fn new(setup: &ListenSetup) -> Self {
        let schedule = Schedule::new(setup);
        let slot_bytes = (setup.spec.event_bytes as usize).max(MIN_CACHE_SLOT_BYTES);
        Self {
            setup: setup.clone(),
            start_us: 0,
            cache: vec![CheckedFrame::default(); (CACHE_BYTES / slot_bytes).next_power_of_two()],
            seqs: vec![None; schedule.events.len()],
            schedule,
            skips: BTreeMap::new(),
            results: ListenerResults::default(),
        }
    }

    pub fn get_protocol(&self) -> Protocol {
        self.setup.protocol
    }

    pub fn create_stream(&self, listener_id: u32, is_healthy: bool) -> Stream {
        let next_index = self.schedule.get_first_index(listener_id);
        Stream {
            listener_id,
            is_healthy,
            next_index,
            last_index: None,
            cursor: None,
            epoch: Epoch::default(),
            gaps: GapCoverage::default(),
            has_violation: false,
        }
    }

    /// Consumes the complete messages that start `input`, which arrived at `now_us`. Stops after the first
    /// that concerns the connection rather than the stream, and returns it.
    pub fn consume_input(&mut self, stream: &mut Stream, input: &mut &[u8], now_us: u64) -> Option<Message> {
        self.consume_messages(stream, input, now_us).unwrap_or_else(|description| {
            self.report_violation(stream, ViolationKind::UnexpectedFrame, &description);
            Some(Message::Ended)
        })
    }

    fn consume_messages(
        &mut self,
        stream: &mut Stream,
        input: &mut &[u8],
        now_us: u64,
    ) -> Result<Option<Message>, String> {
        let has_runs = !self.setup.protocol.is_peer && self.setup.protocol.transport != Transport::Sse;
        loop {
            if self.setup.protocol.transport == Transport::Sse {
                skip_chunk_framing(input);
            }
            if !has_runs && self.consume_checked_event(stream, None, input, now_us) {
                continue;
            }
            let Some((message, length)) = self.setup.protocol.parse_message(input)? else { return Ok(None) };
            let bytes = input.split_off(..length).expect("the message is part of the input");
            match message {
                Message::RunStart(run) => {
                    let body = input.split_off(..run.body_bytes).expect("the frame is complete");
                    self.check_run(stream, run, body, now_us)?;
                    self.results.delivered_bytes += self.count_measured_bytes(stream, length);
                }
                Message::Event { room, data, cursor } => {
                    self.check_event(stream, room, &data, cursor, bytes, now_us);
                }
                Message::Gap { rooms, seq } => {
                    self.results.gap_count += usize::from(stream.is_healthy);
                    stream.gaps.add_notice(rooms, seq);
                }
                Message::Heartbeat(cursor) => stream.cursor = cursor.or(stream.cursor),
                Message::Joined(cursor) => {
                    stream.cursor = cursor;
                    return Ok(Some(message));
                }
                Message::Welcome { epoch, .. } => {
                    stream.epoch = epoch;
                    return Ok(Some(message));
                }
                Message::Ended => return Ok(Some(message)),
            }
        }
    }

    /// Returns `byte_count` if the last event of `stream` was a measured one, and otherwise 0.
    fn count_measured_bytes(&self, stream: &Stream, byte_count: usize) -> u64 {
        let last_event = stream.last_index.map(|index| &self.schedule.events[index as usize]);
        if last_event.is_some_and(|event| event.is_measured()) { byte_count as u64 } else { 0 }
    }

    /// Consumes the event that is due next, if `input` starts with its checked bytes and it is of `room`.
    #[inline]
    fn consume_checked_event(
        &mut self,
        stream: &mut Stream,
        room: Option<u32>,
        input: &mut &[u8],
        now_us: u64,
    ) -> bool {
        let index = stream.next_index;
        let frame = &self.cache[index as usize & (self.cache.len() - 1)];
        let is_match = frame.index == Some(index)
            && room.is_none_or(|room| room == self.schedule.events[index as usize].room)
            && input.starts_with(&frame.bytes);
        if is_match {
            let length = frame.bytes.len();
            stream.cursor = frame.cursor;
            *input = &input[length..];
            self.record_delivery(stream, index, length, now_us);
        }
        is_match
    }

    fn check_run(&mut self, stream: &mut Stream, run: Run, body: &[u8], now_us: u64) -> Result<(), String> {
        let ((mut items, separator), mut item_count) = (run.split_body(body), 0);
        loop {
            if !self.consume_checked_event(stream, Some(run.room), &mut items, now_us)
                && let (Message::Event { room, data, cursor }, length) =
                    self.setup.protocol.parse_item(items, run.room, stream.epoch)?
            {
                let bytes = items.split_off(..length).expect("the item is part of the frame");
                self.check_event(stream, room, &data, cursor, bytes, now_us);
            }
            item_count += 1;
            if items.is_empty() && run.item_count.is_none_or(|expected_count| expected_count == item_count) {
                return Ok(());
            }
            items = items.strip_prefix(separator).ok_or("items without a separator")?;
        }
    }

    fn check_event(
        &mut self,
        stream: &mut Stream,
        room: Option<u32>,
        data: &Announcement,
        cursor: Option<Cursor>,
        bytes: &[u8],
        now_us: u64,
    ) {
        let (index, seq) = (data.index, cursor.map(|cursor| cursor.position.seq));
        let is_genuine = self.schedule.events.get(index as usize).is_some_and(|event| {
            self.setup.spec.list_rooms(stream.listener_id).contains(&event.room)
                && room.is_none_or(|room| room == event.room)
                && *data == self.schedule.build_announcement(index)
                && self.seqs[index as usize].is_none_or(|known_seq| Some(known_seq) == seq)
        });
        if !is_genuine {
            let description = format!("{data:?} in room {room:?} at seq {seq:?}, which was not sent to it");
            return self.report_violation(stream, ViolationKind::PhantomEvent, &description);
        }
        if index < stream.next_index {
            let was_skipped = self.skips.iter().any(|(skip, listener_ids)| {
                (skip.start_index..skip.end_index).contains(&index)
                    && listener_ids.contains(&stream.listener_id)
            });
            let kind =
                if was_skipped { ViolationKind::ReorderedEvent } else { ViolationKind::DuplicateEvent };
            return self.report_violation(
                stream,
                kind,
                &format!("event {index} after {:?}", stream.last_index),
            );
        }
        self.record_skip(stream, index);
        self.seqs[index as usize] = seq;
        stream.cursor = cursor;
        self.record_delivery(stream, index, bytes.len(), now_us);
        let slot = index as usize & (self.cache.len() - 1);
        let frame = &mut self.cache[slot];
        // A listener far behind must not evict what the others are about to read.
        if frame.index <= Some(index) {
            (frame.index, frame.cursor) = (Some(index), cursor);
            bytes.clone_into(&mut frame.bytes);
        }
    }

    #[inline]
    fn record_delivery(&mut self, stream: &mut Stream, index: EventIndex, length: usize, now_us: u64) {
        let event = &self.schedule.events[index as usize];
        (stream.last_index, stream.next_index) = (Some(index), event.next_index);
        if !event.is_measured() {
            return;
        }
        self.results.delivery_count += 1;
        self.results.delivered_bytes += length as u64;
        if stream.is_healthy {
            let latency_us = now_us.saturating_sub(self.start_us + event.offset_us);
            self.results.latencies.record_duration(latency_us);
            self.results.late_count.add(latency_us > LATE_THRESHOLD_US);
        }
    }

    fn record_skip(&mut self, stream: &Stream, end_index: EventIndex) {
        let Stream { next_index: start_index, is_healthy, .. } = *stream;
        if start_index < end_index {
            let skip = Skip { start_index, end_index, gaps: stream.gaps.clone(), is_healthy };
            self.skips.entry(skip).or_default().push(stream.listener_id);
        }
    }

    fn report_violation(&mut self, stream: &mut Stream, kind: ViolationKind, description: &str) {
        stream.has_violation = true;
        self.results.violations.add(kind, format_args!("listener {} got {description}", stream.listener_id));
    }

    /// Returns the first event in `indexes` that was confirmed, and that none of `gaps` covers.
    fn find_missing_event(
        &self,
        indexes: Range<EventIndex>,
        gaps: &GapCoverage<u32>,
        outcomes: &[PublishOutcome],
    ) -> Option<EventIndex> {
        let mut events = self.schedule.list_group_events(indexes);
        let missing = events.find(|(index, event)| match outcomes[*index as usize] {
            PublishOutcome::Committed(seq) => !gaps.contains(&event.room, seq),
            PublishOutcome::Sent => true,
            PublishOutcome::Refused | PublishOutcome::Unknown => false,
        });
        missing.map(|(index, _)| index)
    }

    /// Returns whether `stream` is owed no further event.
    pub fn is_complete(&self, stream: &Stream, outcomes: &[PublishOutcome]) -> bool {
        self.find_missing_event(stream.next_index..END_INDEX, &stream.gaps, outcomes).is_none()
    }

    /// Judges what the listeners never got, now that each event's outcome is known.
    pub fn finish(mut self, mut streams: Vec<Stream>, outcomes: &[PublishOutcome]) -> ListenerResults {
        for (index, (seq, outcome)) in self.seqs.iter().zip(outcomes).enumerate() {
            let kind = match (seq, outcome) {
                (Some(seq), PublishOutcome::Committed(committed)) if seq != committed => {
                    ViolationKind::PhantomEvent
                }
                (Some(_), PublishOutcome::Refused) => ViolationKind::RefusedCallHasEffects,
                _ => continue,
            };
            self.results
                .violations
                .add(kind, format_args!("event {index} arrived at {seq:?}, but was {outcome:?}"));
        }
        streams.iter().for_each(|stream| self.record_skip(stream, END_INDEX));
        streams.sort_unstable_by_key(|stream| stream.listener_id);
        for (skip, listener_ids) in std::mem::take(&mut self.skips) {
            let indexes = skip.start_index..skip.end_index;
            if skip.is_healthy {
                let events = self.schedule.list_group_events(indexes.clone());
                let count =
                    (events.filter(|(_, event)| event.is_measured()).count() * listener_ids.len()) as u64;
                self.results.late_count.merge(LateCount { owed: count, late: count });
                self.results.latencies.record_failures(count);
            }
            let Some(index) = self.find_missing_event(indexes, &skip.gaps, outcomes) else { continue };
            let description = format!("neither event {index} nor a gap notice for it");
            for listener_id in listener_ids {
                let offset = streams.partition_point(|stream| stream.listener_id < listener_id);
                self.report_violation(&mut streams[offset], ViolationKind::MissingEvent, &description);
            }
        }
        for stream in streams.iter().filter(|stream| !stream.is_healthy && !stream.has_violation) {
            self.results.stalled_complete_count += u64::from(stream.gaps.is_empty());
            self.results.stalled_gap_count += u64::from(!stream.gaps.is_empty());
        }
        self.results
    }
}
