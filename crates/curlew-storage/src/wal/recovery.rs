//! Replays the log at startup, and distinguishes a torn tail from damage.
//!
//! Frame `n + 1` is written only after frame `n` is durable. So an unreadable frame is damage if the
//! marker notes its number, or if the header of any later frame survives. Otherwise it is a torn tail.

use bytes::Bytes;
use curlew_types::LogIndex;

use super::batch::{DataSummary, LogEntry, LogPosition, WalBatch, WalContents};
use super::config::{LoadLimit, WalConfig};
use super::maintenance::SharedLog;
use super::marker::{Anchor, Marker};
use super::reader::WalReader;
use super::segment::{self, ActiveSegment, FIRST_FRAME_OFFSET, Frame, SegmentHeader};
use super::spans::Spans;
use super::tail::{IndexRange, LogTail};
use crate::directory::{Directory, File};
use crate::envelope::Enveloped;
use crate::error::{Damage, Result, StorageError};
use crate::file_name::FileName;

const RETIRED_READ_BYTES: usize = 4 << 20;

/// The writes that make a log durable as it was read.
pub(super) struct Repair {
    /// The bytes to write again, with their segment and offset.
    rewrites: Vec<(FileName, u64, Vec<u8>)>,
    sync_count: u64,
    /// Whether the log's files are copies.
    pub is_copy: bool,
}

impl Repair {
    pub fn run(self, shared: &SharedLog) -> Result<()> {
        // What was read may be only in the page cache. After a failed sync its pages even count as clean, so
        // they are written again. Zeroing the torn frame keeps its remains out of later recoveries.
        for (name, offset, bytes) in self.rewrites {
            let file = shared.directory.open_file(name)?;
            file.write_at(offset, &bytes)?;
            file.sync()?;
        }
        let anchor = shared.rewrite_marker(self.sync_count, self.is_copy)?;
        remove_log_files(&shared.directory, Some(&anchor))
    }
}

/// A log that is whole.
pub(super) struct RecoveredLog {
    pub shared: SharedLog,
    pub active: ActiveSegment,
    pub tail: LogTail,
    pub base_index: LogIndex,
    pub contents: WalContents,
    pub repair: Repair,
    /// See [`Wal::get_skipped_damage`](super::Wal::get_skipped_damage).
    pub skipped_damage: Option<Damage>,
}

/// Returns `None` if nothing was ever synced.
pub(super) fn recover_log(
    directory: &Directory,
    config: WalConfig,
    limit: LoadLimit,
) -> Result<Option<RecoveredLog>> {
    // Range files without a manifest are uploads of a restore, which precede the first log.
    if directory.list_files()?.complete.iter().all(|name| matches!(name, FileName::Range(_))) {
        return Ok(None);
    }
    let (marker, mut anchor, noted_sync_count) = Marker::open(directory)?;
    let (replay, skipped_damage) = replay_log(directory, &mut anchor, limit)?;
    let Replay { tail, spans, base, mut entries, mut evicted, is_copy, mut open_segments, .. } = replay;
    let is_copy = is_copy || marker.file.get_identity()? != anchor.identity;
    if tail.sync_count < noted_sync_count || (tail.sync_count == 0 && anchor.first_segment > 1) {
        let name = open_segments.first().map_or(FileName::Marker, |segment| segment.file.name);
        let detail = format!("the log ends at sync {}, but later syncs had completed", tail.sync_count);
        return Err(StorageError::damaged(name, detail));
    }
    if tail.sync_count == 0 {
        // `Wal::create` removes the marker first. A crash then would make leftover segments look like damage.
        marker.write_anchor(&Anchor { last_segment: 0, ..anchor })?;
        remove_log_files(directory, None)?;
        return Ok(None);
    }

    let take_rewrite = |segment: &mut OpenSegment| {
        (segment.file.name, segment.rewrite_offset as u64, std::mem::take(&mut segment.rewrite_bytes))
    };
    let rewrites = open_segments.iter_mut().map(take_rewrite).collect();
    let repair = Repair { rewrites, sync_count: tail.sync_count, is_copy };
    let OpenSegment { file, header, next_offset, .. } = open_segments.swap_remove(0);
    let active = ActiveSegment { file, header, next_offset, has_partial_frame: false };
    let covered_count =
        entries[..evicted.len()].partition_point(|entry| entry.index <= limit.checkpoint_index);
    evicted.drain(..covered_count);
    let last_freed = entries.drain(..covered_count).next_back();
    let contents = WalContents {
        base: last_freed.map_or(base, |entry| entry.get_position()),
        entries,
        evicted,
        state: tail.end.state.clone(),
        sync_count: tail.sync_count,
    };
    let shared = SharedLog::new(directory.clone(), config, marker, anchor, header.number, spans);
    Ok(Some(RecoveredLog { shared, active, tail, base_index: base.index, contents, repair, skipped_damage }))
}

/// Replays the longest suffix of the segments that is whole, and returns the damage that precedes it. That suffix must
/// hold every entry after the checkpoint.
///
/// A crash can leave segments that `anchor` no longer lists, and that were not yet retired. It lists those again.
fn replay_log(
    directory: &Directory,
    anchor: &mut Anchor,
    limit: LoadLimit,
) -> Result<(Replay, Option<Damage>)> {
    let names = directory.list_files()?.complete;
    let is_stored = |number: &u64| names.binary_search(&FileName::Segment(*number)).is_ok();
    let mut first_segment =
        (1..anchor.first_segment).rev().take_while(is_stored).last().unwrap_or(anchor.first_segment);
    let mut skipped_damage = None;
    'replay: loop {
        let mut replay = Replay { spans: Spans::from_retired_files(&names), ..Replay::default() };
        let suffix = Anchor { first_segment, ..*anchor };
        for number in suffix.first_segment..=suffix.last_segment {
            match replay.replay_segment(directory, &suffix, number) {
                Ok(()) => replay.evict_entries(limit),
                Err(StorageError::Damaged(damage)) if !damage.is_unreadable => {
                    // A segment whose first frame does not follow its predecessor's last may be intact.
                    let next_segment = number.max(first_segment.saturating_add(1));
                    if first_segment < anchor.first_segment {
                        first_segment = next_segment.min(anchor.first_segment);
                    } else if limit.checkpoint_index.0 > 0 && first_segment < anchor.last_segment {
                        skipped_damage.get_or_insert(damage);
                        first_segment = next_segment;
                    } else {
                        return Err(skipped_damage.unwrap_or(damage).into());
                    }
                    continue 'replay;
                }
                Err(error) => return Err(error),
            }
        }
        let is_complete = replay.tail.sync_count > 0 && replay.base.index <= limit.checkpoint_index;
        if let Some(damage) = skipped_damage.take_if(|_| !is_complete) {
            return Err(damage.into());
        }
        anchor.first_segment = anchor.first_segment.min(first_segment);
        return Ok((replay, skipped_damage));
    }
}

/// Extends `contents` back to the checkpoint with the entries of the retired segments, and returns whether it did. A
/// later checkpoint, which has been lost, covered them.
pub(super) fn prepend_retired_entries(
    reader: &mut WalReader,
    contents: &mut WalContents,
    limit: LoadLimit,
) -> Result<bool> {
    let (mut base, mut entries, mut evicted) = (LogPosition::default(), Vec::<LogEntry>::new(), Vec::new());
    let mut next_index = limit.checkpoint_index.max(LogIndex(1));
    while next_index <= contents.base.index {
        let page = match reader.read_entries(next_index, RETIRED_READ_BYTES) {
            Err(StorageError::Damaged(_)) => Vec::new(),
            result => result?,
        };
        let Some(index) = page.last().and_then(|last| last.index.0.checked_add(1)) else { return Ok(false) };
        next_index = LogIndex(index);
        for mut entry in page {
            if entry.index == limit.checkpoint_index {
                base = entry.get_position();
                continue;
            } else if limit.memory_bytes < u64::MAX {
                evicted.push(evict_entry(&mut entry, limit));
            }
            entries.push(entry);
        }
    }
    if entries.last().map(LogEntry::get_position) != Some(contents.base) {
        return Ok(false);
    }
    contents.base = base;
    contents.entries.splice(..0, entries);
    contents.evicted.splice(..0, evicted);
    Ok(true)
}

/// Durably removes the log's temporary files, and the live segments that `anchor` does not list. Without an anchor, it
/// removes every segment, retired ones too.
pub(super) fn remove_log_files(directory: &Directory, anchor: Option<&Anchor>) -> Result<()> {
    let listing = directory.list_files()?;
    for name in listing.temporary.into_iter().filter(|name| name.is_log_file()) {
        directory.remove_temporary_file(name)?;
    }
    for name in listing.complete {
        let is_obsolete = match name {
            FileName::Segment(number) => {
                anchor.is_none_or(|anchor| !(anchor.first_segment..=anchor.last_segment).contains(&number))
            }
            FileName::RetiredSegment { .. } => anchor.is_none(),
            _ => false,
        };
        if is_obsolete {
            directory.remove_file(name)?;
        }
    }
    directory.sync()
}

#[derive(Default)]
struct Replay {
    tail: LogTail,
    spans: Spans,
    base: LogPosition,
    entries: Vec<LogEntry>,
    /// See [`WalContents::evicted`]. Covered entries stay too, because a later batch may replace some.
    evicted: Vec<DataSummary>,
    /// The size of the data of the `entries` after those.
    data_bytes: u64,
    is_copy: bool,
    /// The segment of the last valid frame, and those after it.
    open_segments: Vec<OpenSegment>,
}

struct OpenSegment {
    file: File,
    header: SegmentHeader,
    next_offset: usize,
    rewrite_offset: usize,
    /// The segment's last valid frame, followed by zeros that cover a torn frame.
    rewrite_bytes: Vec<u8>,
}

impl Replay {
    fn replay_segment(&mut self, directory: &Directory, anchor: &Anchor, number: u64) -> Result<()> {
        let file = directory.open_file(FileName::Segment(number))?;
        let bytes = directory.read_once(&file)?;
        let header = SegmentHeader::decode(file.name, &bytes)?;
        if (header.log_id, header.number) != (anchor.log_id, number) {
            return Err(StorageError::damaged(file.name, "the header is that of another segment"));
        }
        if (bytes.len() as u64) < header.size_bytes.max(FIRST_FRAME_OFFSET as u64) {
            return Err(StorageError::damaged(file.name, "the file is truncated"));
        }
        self.is_copy |= segment::is_copy(&file, &bytes)?;

        let mut last_frame = FIRST_FRAME_OFFSET..FIRST_FRAME_OFFSET;
        for frame in header.scan_frames(&bytes) {
            let is_log_start = number == anchor.first_segment && frame.offset == FIRST_FRAME_OFFSET;
            let is_next = frame.offset == last_frame.end
                && (is_log_start || self.tail.sync_count.checked_add(1) == Some(frame.sync_count));
            match is_next.then(|| self.replay_frame(&frame, number, is_log_start)) {
                Some(FrameOutcome::Applied) => last_frame = frame.offset..frame.end_offset,
                Some(FrameOutcome::Torn) if !is_log_start || frame.sync_count == 1 => {}
                _ => {
                    let detail = format!(
                        "frame {} at offset {} does not follow frame {}, the last valid one",
                        frame.sync_count, frame.offset, self.tail.sync_count
                    );
                    return Err(StorageError::damaged(file.name, detail));
                }
            }
        }

        if !last_frame.is_empty() {
            self.open_segments.clear();
        }
        // A crash or a full disk can cut off the padding of a frame that extends the file. It stays cut
        // off, so that opening the log needs no free space.
        let frame_end = last_frame.end.min(bytes.len());
        let mut rewrite_bytes = bytes[last_frame.start..frame_end].to_vec();
        let used_bytes = bytes.iter().rposition(|byte| *byte != 0).map_or(0, |offset| offset + 1);
        rewrite_bytes.resize(used_bytes.max(frame_end) - last_frame.start, 0);
        let (rewrite_offset, next_offset) = (last_frame.start, last_frame.end);
        self.open_segments.push(OpenSegment { file, header, next_offset, rewrite_offset, rewrite_bytes });
        Ok(())
    }

    fn replay_frame(&mut self, frame: &Frame<'_>, segment: u64, is_log_start: bool) -> FrameOutcome {
        let Some((start, batches)) = frame.decode() else { return FrameOutcome::Torn };
        match start {
            Some(start) if is_log_start || start == self.tail.end => {
                if is_log_start {
                    self.base = start.last;
                    self.tail.end = start;
                }
                self.tail.begin_segment(segment);
                self.spans.begin_segment(segment, self.tail.end.last.index);
            }
            None if frame.offset != FIRST_FRAME_OFFSET => {}
            _ => return FrameOutcome::Inconsistent,
        }
        self.tail.sync_count = frame.sync_count;
        self.spans.add_frame(&batches, frame.end_offset);
        batches
            .into_iter()
            .try_for_each(|batch| self.replay_batch(batch))
            .map_or(FrameOutcome::Inconsistent, |()| FrameOutcome::Applied)
    }

    fn replay_batch(&mut self, batch: WalBatch) -> Option<()> {
        IndexRange { base_index: self.base.index, last_index: self.tail.end.last.index }.advance(&batch)?;
        self.tail.apply_batch(&batch);
        if let Some(base) = batch.reset {
            self.base = base;
            self.truncate_entries(0);
        }
        if let Some(first) = batch.entries.first() {
            self.truncate_entries((first.index.0 - self.base.index.0 - 1) as usize);
            self.data_bytes += count_data_bytes(&batch.entries);
            self.entries.extend(batch.entries);
        }
        Some(())
    }

    fn truncate_entries(&mut self, entry_count: usize) {
        self.data_bytes -= count_data_bytes(&self.entries[entry_count.max(self.evicted.len())..]);
        self.entries.truncate(entry_count);
        self.evicted.truncate(entry_count);
    }

    fn evict_entries(&mut self, limit: LoadLimit) {
        let commit_index = self.tail.end.state.as_deref().map_or(LogIndex(0), limit.read_commit_index);
        while let Some(entry) = self.entries.get_mut(self.evicted.len())
            && entry.index <= limit.checkpoint_index.max(commit_index)
            && self.data_bytes - entry.data.len() as u64 >= limit.memory_bytes
        {
            self.data_bytes -= entry.data.len() as u64;
            self.evicted.push(evict_entry(entry, limit));
        }
    }
}

fn evict_entry(entry: &mut LogEntry, limit: LoadLimit) -> DataSummary {
    let summary = DataSummary::compute(&entry.data);
    if entry.kind == limit.data_kind || entry.index <= limit.checkpoint_index {
        entry.data = Bytes::new();
    }
    summary
}

fn count_data_bytes(entries: &[LogEntry]) -> u64 {
    entries.iter().map(|entry| entry.data.len() as u64).sum()
}

enum FrameOutcome {
    Applied,
    /// The payload is unreadable.
    Torn,
    /// The payload is readable, but does not continue the log.
    Inconsistent,
}
