//! The history in a checkpoint: `HISTORY_TREE` has an entry for each event, and `HISTORY_GAPS_TREE` one for the gaps.
//!
//! Events leave while a checkpoint is written. The gaps are written after the events, so they cover whatever those lack.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use curlew_btree::{Direction, KeyRange};
use curlew_types::{Position, Seq};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::segment::{SegmentWriter, StoredEvent};
use super::{Gaps, History};
use crate::encoding::{append_encoded, encode_value};
use crate::store::{HISTORY_GAPS_TREE, HISTORY_TREE, LEGACY_MARKERS_TREE, ReadStore};
use crate::version::EntryHasher;
use crate::{LoadError, Version};

const POSITION_BYTES: usize = 12;
const MALFORMED_HISTORY: LoadError = LoadError::Malformed("event history");

/// A value of `HISTORY_TREE`: the time, a flag that is no longer used, the room, the name and the data.
type Entry<'a, Text> = (u64, bool, Text, Text, &'a Bytes);

/// What ends the metadata of format versions 2 and 3.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LegacySummary {
    total_bytes: u64,
    floor: Option<Position>,
}

pub(super) fn encode_position(position: Position) -> [u8; POSITION_BYTES] {
    let mut bytes = [0; POSITION_BYTES];
    bytes[..8].copy_from_slice(&position.seq.0.to_be_bytes());
    bytes[8..].copy_from_slice(&position.index.to_be_bytes());
    bytes
}

fn decode_position(key: &[u8]) -> Option<Position> {
    let (seq, index) = key.split_first_chunk()?;
    Some(Position { seq: Seq(u64::from_be_bytes(*seq)), index: u32::from_be_bytes(index.try_into().ok()?) })
}

/// Replaces the contents of `buffer` by the value of `event` in `HISTORY_TREE`, and returns them.
pub(super) fn encode_entry<'a>(event: &StoredEvent<'_>, buffer: &'a mut Vec<u8>) -> &'a [u8] {
    let [room, name, data] = [event.room, event.name, event.data].map(Bytes::new);
    let entry: Entry<'_, _> = (event.time_ms, false, room, name, data);
    buffer.clear();
    append_encoded(buffer, &entry);
    buffer
}

fn decode_entry<'a>(key: &[u8], value: &'a [u8]) -> Option<StoredEvent<'a>> {
    let (time_ms, _, room, name, data): Entry<'_, &str> = postcard::from_bytes(value).ok()?;
    let (position, room, name) = (decode_position(key)?, room.as_bytes(), name.as_bytes());
    Some(StoredEvent { position, time_ms, room, name, data }).filter(|event| event.encode_lengths().is_some())
}

impl Version {
    /// Calls `visit` with each entry in `range` of `HISTORY_TREE`, until it breaks.
    pub(crate) fn scan_events(
        &self,
        range: KeyRange<'_>,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) {
        let (contents, mut value) = (self.history().get_contents(), Vec::new());
        let start = decode_position(range.start).unwrap_or(Position { seq: Seq(0), index: 0 });
        for event in contents.list_events(start, Position::end_of(self.seq())) {
            let key = encode_position(event.position);
            if range.end.is_some_and(|end| key[..] >= *end) {
                return;
            } else if key[..] < *range.start || contents.gaps.covers_event(&event) {
                continue;
            }
            if visit(&key, encode_entry(&event, &mut value)).is_break() {
                return;
            }
        }
    }

    /// Returns the value of the empty key of `HISTORY_GAPS_TREE`.
    pub(crate) fn encode_gaps(&self) -> impl AsRef<[u8]> {
        let (Gaps { floor, markers }, end) =
            (self.history().get_contents().gaps, Position::end_of(self.seq()));
        let markers = markers.iter().map(|(room, marker)| (room.clone(), end.min(*marker)));
        encode_value(&Gaps { floor: floor.map(|floor| floor.min(end)), markers: Arc::new(markers.collect()) })
    }
}

/// Collects the runs of `HISTORY_TREE`, from any number of threads and in any order.
#[derive(Default)]
pub(crate) struct HistoryLoader {
    segments: Mutex<Vec<SegmentWriter>>,
    hash: Mutex<u128>,
}

impl HistoryLoader {
    pub(crate) fn add_run<K: AsRef<[u8]>, V: AsRef<[u8]>>(
        &self,
        entries: &[(K, V)],
    ) -> Result<(), LoadError> {
        let (mut events, mut hasher) = (Vec::with_capacity(entries.len()), EntryHasher::default());
        for (key, value) in entries {
            hasher.add_entry(HISTORY_TREE, key.as_ref(), value.as_ref());
            events.push(decode_entry(key.as_ref(), value.as_ref()).ok_or(MALFORMED_HISTORY)?);
        }
        if !events.is_sorted_by(|left, right| left.position < right.position && left.time_ms <= right.time_ms)
        {
            return Err(MALFORMED_HISTORY);
        }
        let segments = SegmentWriter::pack_events(&events);
        self.segments.lock().extend(segments);
        let mut hash = self.hash.lock();
        *hash = hash.wrapping_add(hasher.get_sum());
        Ok(())
    }

    /// Returns what the entries added to the state's hash in format versions 2 and 3.
    pub(crate) fn get_legacy_hash(&self) -> u128 {
        *self.hash.lock()
    }

    /// Builds the history of the state after record `seq`. The gaps are in `trees`, but in part in a `legacy_summary`.
    pub(crate) fn finish(
        self,
        trees: &impl ReadStore,
        seq: Seq,
        legacy_summary: Option<LegacySummary>,
    ) -> Result<History, LoadError> {
        let gaps = match legacy_summary {
            Some(summary) => read_legacy_gaps(trees, summary),
            None => trees.get(HISTORY_GAPS_TREE, &[]).map_or_else(
                // A backup has no history.
                || Some(Gaps { floor: Some(Position::end_of(seq)), ..Gaps::default() }),
                |bytes| postcard::from_bytes(bytes).ok(),
            ),
        };
        let mut segments = self.segments.into_inner();
        segments.sort_unstable_by_key(SegmentWriter::last_position);
        let is_valid = segments
            .is_sorted_by(|left, right| left.last_position() < right.segment().first_position())
            && segments.last().is_none_or(|last| last.last_position().seq <= seq);
        Ok(History::from_segments(segments, gaps.filter(|_| is_valid).ok_or(MALFORMED_HISTORY)?))
    }
}

fn read_legacy_gaps(trees: &impl ReadStore, summary: LegacySummary) -> Option<Gaps> {
    let (mut cursor, mut markers) =
        (trees.range(LEGACY_MARKERS_TREE, KeyRange::ALL, Direction::Ascending), BTreeMap::new());
    while let Some((key, room)) = cursor.get_entry() {
        markers.insert(str::from_utf8(room).ok()?.into(), decode_position(key)?);
        cursor.advance();
    }
    Some(Gaps { floor: summary.floor, markers: Arc::new(markers) })
}
