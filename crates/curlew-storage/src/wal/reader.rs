//! Reads durable entries back from a running log, on a thread other than the writer's.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use curlew_types::LogIndex;

use super::batch::{LogEntry, WalBatch};
use super::maintenance::SharedLog;
use super::segment::{FIRST_FRAME_OFFSET, SegmentHeader};
use super::spans::SegmentSpan;
use crate::directory::File;
use crate::envelope::Enveloped;
use crate::error::{Result, StorageError};
use crate::file_name::FileName;

/// The segments whose frames stay indexed. An index takes 16 bytes for each frame.
const INDEXED_SEGMENT_COUNT: usize = 6;

/// Reads the live and the retired segments of one log.
pub struct WalReader {
    shared: Arc<SharedLog>,
    /// The least recently used comes first.
    indexes: VecDeque<FrameIndex>,
}

/// Locates the entries within one segment.
struct FrameIndex {
    name: FileName,
    header: SegmentHeader,
    /// The end of the frames that have been indexed.
    end_offset: usize,
    /// Ascending first indexes, each with the offset of the last frame that wrote the entries from there to the next.
    runs: Vec<(LogIndex, usize)>,
}

impl WalReader {
    pub(super) fn new(shared: Arc<SharedLog>) -> Self {
        Self { shared, indexes: VecDeque::new() }
    }

    /// Returns the segments that hold the readable entries, oldest first. Their entries are consecutive.
    pub fn list_segments(&self) -> Vec<SegmentSpan> {
        let mut spans = self.shared.spans.lock();
        spans.split_at_last_gap().1.iter().filter(|span| !span.is_empty()).copied().collect()
    }

    /// Returns whether a gap separates some segments from those of [`Self::list_segments`].
    pub fn has_gap(&self) -> bool {
        !self.shared.spans.lock().split_at_last_gap().0.is_empty()
    }

    /// Returns consecutive durable entries from `first_index`, up to about `max_bytes` or the end of their segment. It
    /// returns none if the log lacks that entry. An entry that is not committed may be replaced at any time.
    pub fn read_entries(&mut self, first_index: LogIndex, max_bytes: usize) -> Result<Vec<LogEntry>> {
        let Some((span, file)) = self.open_segment(first_index)? else { return Ok(Vec::new()) };
        let index = self.update_index(&file, span.used_bytes as usize)?;
        let create_missing_error =
            || StorageError::damaged(file.name, format!("it lacks entry {first_index}"));
        let started_count = index.runs.partition_point(|(run_index, _)| *run_index <= first_index);
        let runs = &index.runs[started_count.checked_sub(1).ok_or_else(create_missing_error)?..];
        let start_offset = runs[0].1;
        let next_run = runs.iter().find(|(_, offset)| offset - start_offset >= max_bytes.max(1));
        let (end_index, end_offset) = next_run.copied().unwrap_or((LogIndex(u64::MAX), index.end_offset));
        let is_selected = |entry: &LogEntry| {
            (first_index..end_index).contains(&entry.index) && entry.index <= span.last_index
        };
        let mut entries: Vec<LogEntry> = Vec::new();
        visit_batches(&file, index.header, start_offset..end_offset, |_, batch| {
            let replaced_index = find_first_replaced_index(&batch);
            entries.truncate(entries.partition_point(|entry| entry.index < replaced_index));
            entries.extend(batch.entries.into_iter().filter(is_selected));
        })?;
        if entries.first().is_none_or(|entry| entry.index != first_index) {
            return Err(create_missing_error());
        }
        Ok(entries)
    }

    /// Removes the retired segments that hold no entry after `through`, and those before a gap in the log.
    pub fn remove_retired_segments(&mut self, through: LogIndex) -> Result<()> {
        let through = through.min(LogIndex(self.shared.covered_index.load(SeqCst)));
        let mut spans = self.shared.spans.lock();
        let (disconnected, connected) = spans.split_at_last_gap();
        let obsolete =
            disconnected.iter().chain(connected.iter().take_while(|span| span.last_index <= through));
        let names = Vec::from_iter(obsolete.filter(|span| span.is_retired()).map(SegmentSpan::get_file_name));
        drop(spans);
        names.into_iter().try_for_each(|name| self.shared.remove_retired_segment(name))
    }

    fn open_segment(&self, index: LogIndex) -> Result<Option<(SegmentSpan, File)>> {
        let is_open = self.shared.names_lock.lock();
        let contains_index = |span: &&SegmentSpan| (span.first_index..=span.last_index).contains(&index);
        let span = self.shared.spans.lock().split_at_last_gap().1.iter().rfind(contains_index).copied();
        let Some(span) = span.filter(|_| *is_open) else { return Ok(None) };
        Ok(Some((span, self.shared.directory.open_file(span.get_file_name())?)))
    }

    /// Returns the index of `file`, after it has added the frames up to `used_bytes`.
    fn update_index(&mut self, file: &File, used_bytes: usize) -> Result<&FrameIndex> {
        let position = self.indexes.iter().position(|index| index.name == file.name);
        let mut index = match position.and_then(|position| self.indexes.remove(position)) {
            Some(index) => index,
            None => {
                let header = SegmentHeader::decode(file.name, &file.read_uncached(0, FIRST_FRAME_OFFSET)?)?;
                if header.log_id != self.shared.log_id {
                    return Err(StorageError::damaged(file.name, "the header is that of another log"));
                }
                FrameIndex { name: file.name, header, end_offset: FIRST_FRAME_OFFSET, runs: Vec::new() }
            }
        };
        let runs = &mut index.runs;
        visit_batches(file, index.header, index.end_offset..used_bytes, |offset, batch| {
            let replaced_index = find_first_replaced_index(&batch);
            runs.truncate(runs.partition_point(|(run_index, _)| *run_index < replaced_index));
            runs.extend(batch.entries.first().map(|entry| (entry.index, offset)));
        })?;
        index.end_offset = used_bytes;
        if self.indexes.len() == INDEXED_SEGMENT_COUNT {
            self.indexes.pop_front();
        }
        self.indexes.push_back(index);
        Ok(self.indexes.back().expect("an index was added"))
    }
}

/// Returns the index from which `batch` discards the entries before it.
fn find_first_replaced_index(batch: &WalBatch) -> LogIndex {
    let first_index = batch.entries.first().map_or(LogIndex(u64::MAX), |entry| entry.index);
    batch.reset.map_or(first_index, |_| LogIndex(0))
}

/// Passes each batch of the frames at `offsets` to `visit`, with its frame's offset. Any damage fails it, because an
/// unreadable frame may have replaced earlier entries.
fn visit_batches(
    file: &File,
    header: SegmentHeader,
    offsets: Range<usize>,
    mut visit: impl FnMut(usize, WalBatch),
) -> Result<()> {
    if offsets.is_empty() {
        return Ok(());
    }
    // The padding of a frame that extends the file may be cut off.
    let length = offsets.end.min(file.get_size_bytes()? as usize).saturating_sub(offsets.start);
    let bytes = file.read_uncached(offsets.start as u64, length)?;
    let mut offset = offsets.start;
    while offset < offsets.end {
        let frame = bytes.get(offset - offsets.start..).and_then(|bytes| header.read_frame(bytes, offset));
        let (end_offset, (_, batches)) = (frame.and_then(|frame| Some((frame.end_offset, frame.decode()?))))
            .ok_or_else(|| {
                StorageError::damaged(file.name, format!("the frame at offset {offset} is invalid"))
            })?;
        batches.into_iter().for_each(|batch| visit(offset, batch));
        offset = end_offset;
    }
    Ok(())
}
