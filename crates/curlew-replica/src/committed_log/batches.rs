//! Finds and reads the log's batches by their records' sequence numbers.

use std::collections::VecDeque;

use bytes::Bytes;
use curlew_consensus::{CommittedEntry, EntryPayload, get_proposal};
use curlew_state::Batch;
use curlew_storage::{SegmentSpan, StorageError, WalReader};
use curlew_types::{LogIndex, Seq};

/// So many readers can each continue where they stopped without a search.
const BOOKMARK_COUNT: usize = 64;
/// A search moves back from the log's end in steps that grow by this factor, so a recent record costs no old segment.
const SEARCH_STEP_FACTOR: u64 = 8;

/// The committed entries that a read may see.
pub struct LogWindow {
    /// Earlier entries are left out, even if they are on disk.
    pub(crate) first_index: LogIndex,
    pub(crate) last_index: LogIndex,
    /// The consecutive entries that are not yet durable on this node. The disk may hold others at their indexes.
    pub(crate) unsynced: Vec<CommittedEntry>,
}

pub(crate) struct BatchReader {
    wal: WalReader,
    /// The record after each recent read, and the entry after that read.
    bookmarks: VecDeque<(Seq, LogIndex)>,
}

/// Returns the first and the last sequence number of the batch in a log entry's `data`.
pub(crate) fn read_seq_range(data: &Bytes) -> Option<(u64, u64)> {
    let bytes = Batch::decompress(data).ok()?;
    let records = Batch::decode(&bytes).ok()?.records;
    Some((records.first()?.seq.0, records.last()?.seq.0))
}

fn get_seq_range(data: &Bytes) -> (u64, u64) {
    read_seq_range(data).expect("a committed batch can be decoded")
}

impl BatchReader {
    pub fn new(wal: WalReader) -> Self {
        Self { wal, bookmarks: VecDeque::new() }
    }

    pub fn wal_mut(&mut self) -> &mut WalReader {
        &mut self.wal
    }

    /// Returns consecutive batches as they are stored, from the one that holds record `from`, or else from the oldest.
    /// It returns at least one if there is any, and otherwise at most `max_bytes` before compression.
    pub fn read_batches(
        &mut self,
        window: &LogWindow,
        from: Option<Seq>,
        max_bytes: usize,
    ) -> Result<Vec<Bytes>, StorageError> {
        let batches = self.read_from_seq(window, from, max_bytes)?;
        if let Some((index, data)) = batches.last() {
            self.bookmarks.truncate(BOOKMARK_COUNT - 1);
            self.bookmarks.push_front((Seq(get_seq_range(data).1).next(), LogIndex(index.0 + 1)));
        }
        Ok(batches.into_iter().map(|(_, data)| data).collect())
    }

    /// Like [`Self::read_batches`], for the durable entries through `last_index`. It leaves no bookmark, because they may
    /// yet be replaced.
    pub fn read_durable_batches(
        &mut self,
        from: Seq,
        last_index: LogIndex,
        max_bytes: usize,
    ) -> Result<Vec<Bytes>, StorageError> {
        let window = LogWindow { first_index: LogIndex(0), last_index, unsynced: Vec::new() };
        Ok(self.read_from_seq(&window, Some(from), max_bytes)?.into_iter().map(|(_, data)| data).collect())
    }

    fn read_from_seq(
        &mut self,
        window: &LogWindow,
        from: Option<Seq>,
        max_bytes: usize,
    ) -> Result<Vec<(LogIndex, Bytes)>, StorageError> {
        let found_index = from.map(|from| self.find_index(window, from)).transpose()?.flatten();
        let first_index = found_index.unwrap_or_else(|| self.get_first_index(window));
        self.read_from_index(window, first_index, max_bytes)
    }

    /// Returns an entry from which the next batch is the last that starts at or before record `seq`, if there is one.
    pub fn find_index(&mut self, window: &LogWindow, seq: Seq) -> Result<Option<LogIndex>, StorageError> {
        let first_index = self.get_first_index(window);
        if let Some(&(_, index)) =
            self.bookmarks.iter().find(|&&(next, index)| next == seq && index >= first_index)
        {
            return Ok(Some(index));
        }
        // No batch from `end` on starts at or before `seq`. The best one before `start` is `found`.
        let (mut start, mut end, mut step, mut found) = (first_index.0, window.last_index.0 + 1, 1, None);
        while start < end {
            let middle =
                if found.is_some() { start.midpoint(end) } else { end.saturating_sub(step).max(start) };
            match self.read_from_index(window, LogIndex(middle), 0)?.pop() {
                Some((index, data)) if get_seq_range(&data).0 <= seq.0 => {
                    (start, found) = (index.0 + 1, Some(index))
                }
                _ => (end, step) = (middle, step.saturating_mul(SEARCH_STEP_FACTOR)),
            }
        }
        Ok(found)
    }

    /// Returns the time of the last record in `segment`, if it has one.
    pub fn read_last_time_ms(&mut self, segment: &SegmentSpan) -> Result<Option<u64>, StorageError> {
        self.read_batch_time_ms((segment.first_index.0..=segment.last_index.0).rev())
    }

    /// Returns the time of the first batch in the active segment, if it has one.
    pub fn read_active_segment_time_ms(&mut self) -> Result<Option<u64>, StorageError> {
        let segment = self.wal.list_segments().pop().filter(|segment| !segment.is_retired());
        self.read_batch_time_ms(
            segment.into_iter().flat_map(|segment| segment.first_index.0..=segment.last_index.0),
        )
    }

    /// Returns the time of the last record of the first batch among the entries `indexes`.
    fn read_batch_time_ms(
        &mut self,
        indexes: impl Iterator<Item = u64>,
    ) -> Result<Option<u64>, StorageError> {
        for index in indexes {
            if let Some(data) = self.wal.read_entries(LogIndex(index), 0)?.first().and_then(get_proposal) {
                let bytes = Batch::decompress(data).ok();
                return Ok(bytes.and_then(|bytes| Some(Batch::decode(&bytes).ok()?.records.last()?.time_ms)));
            }
        }
        Ok(None)
    }

    fn get_first_index(&self, window: &LogWindow) -> LogIndex {
        let stored_index = self.wal.list_segments().first().map(|segment| segment.first_index);
        let first_indexes = stored_index.into_iter().chain(window.unsynced.first().map(|entry| entry.index));
        first_indexes.min().unwrap_or(LogIndex(u64::MAX)).max(window.first_index)
    }

    fn read_from_index(
        &mut self,
        window: &LogWindow,
        mut next_index: LogIndex,
        max_bytes: usize,
    ) -> Result<Vec<(LogIndex, Bytes)>, StorageError> {
        let (mut batches, mut total_bytes) = (Vec::new(), 0);
        while next_index <= window.last_index {
            // Compression about halves a batch.
            let entries = self.read_entries(window, next_index, max_bytes.saturating_sub(total_bytes) / 2)?;
            let Some(&(last_index, _)) = entries.last() else { break };
            next_index = LogIndex(last_index.0 + 1);
            for (index, data) in entries.into_iter().filter_map(|(index, data)| Some((index, data?))) {
                total_bytes += Batch::get_decompressed_size(&data);
                if index > window.last_index || (total_bytes > max_bytes && !batches.is_empty()) {
                    return Ok(batches);
                }
                batches.push((index, data));
                if total_bytes >= max_bytes {
                    return Ok(batches);
                }
            }
        }
        Ok(batches)
    }

    /// Returns consecutive entries from `first_index`, each with its batch if it has one.
    fn read_entries(
        &mut self,
        window: &LogWindow,
        first_index: LogIndex,
        max_bytes: usize,
    ) -> Result<Vec<(LogIndex, Option<Bytes>)>, StorageError> {
        let unsynced_index = window.unsynced.first().map_or(LogIndex(u64::MAX), |entry| entry.index);
        if let Some(offset) = first_index.0.checked_sub(unsynced_index.0) {
            return Ok(Vec::from_iter(window.unsynced.get(offset as usize).map(
                |entry| match &entry.payload {
                    EntryPayload::Data(data) => (entry.index, Some(data.clone())),
                    _ => (entry.index, None),
                },
            )));
        }
        let entries = self.wal.read_entries(first_index, max_bytes)?;
        let durable_entries = entries.iter().take_while(|entry| entry.index < unsynced_index);
        Ok(durable_entries.map(|entry| (entry.index, get_proposal(entry).cloned())).collect())
    }
}
