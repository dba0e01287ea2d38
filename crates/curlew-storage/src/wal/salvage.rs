//! Reads every intact frame of a log, whatever is damaged around it. It changes no file.
//!
//! An invalid frame may have appended or replaced any entries. So the entries after it continue the earlier ones only if
//! a segment's start or an equal term proves that, since two logs that share an index and its term share all before it.

use std::sync::Arc;

use bytes::Bytes;
use curlew_types::LogIndex;

use super::batch::{LogEntry, LogPosition, WalBatch, WalContents};
use super::fork_mark::has_fork_mark;
use super::marker::Marker;
use super::segment::{FIRST_FRAME_OFFSET, SegmentHeader};
use crate::directory::Directory;
use crate::disk::Disk;
use crate::envelope::Enveloped;
use crate::error::{Result, StorageError};
use crate::file_name::FileName;

/// The intact parts of a log.
#[derive(Clone, Debug, Default)]
pub struct SalvagedLog {
    /// Runs of consecutive entries in ascending order, each with the last state that was written beside it. The base of a
    /// run that starts after an invalid frame has the term of the run's first entry.
    pub runs: Vec<WalContents>,
    /// The last readable state. It may be older than the last synced one.
    pub state: Option<Bytes>,
    /// The last readable entry that has data, even if `runs` omit it.
    pub last_nonempty: LogPosition,
    /// Whether the device failed to read a segment after the last readable frame.
    pub is_end_unreadable: bool,
    /// See [`crate::set_fork_mark`].
    pub has_fork_mark: bool,
}

impl SalvagedLog {
    /// Reads the live and the retired segments on `disk`. With a `checkpoint_index`, it loads only the entries that
    /// continue that checkpoint without a gap.
    pub fn read(disk: Arc<dyn Disk>, checkpoint_index: Option<LogIndex>) -> Result<Self> {
        let directory = Directory(disk);
        let mut names = directory.list_files()?.complete;
        names.retain(|name| match *name {
            FileName::RetiredSegment { last_index, .. } => Some(LogIndex(last_index)) >= checkpoint_index,
            name => matches!(name, FileName::Segment(_)),
        });
        names.sort_by_key(|name| matches!(name, FileName::Segment(_)));
        let log_id = find_log_id(&directory, &names)?;
        let mut scan = Scan { log: Self::default(), checkpoint_index, sync_count: 0, has_gap: true };
        for name in names {
            match directory.open_file(name).and_then(|file| directory.read_once(&file)) {
                Ok(bytes) => scan.add_segment(name, log_id, &bytes)?,
                Err(StorageError::Damaged(damage)) => scan.log.is_end_unreadable |= damage.is_unreadable,
                Err(error) => return Err(error),
            }
        }
        Ok(Self { has_fork_mark: has_fork_mark(&directory)?, ..scan.log })
    }

    /// Returns the run that holds the entry at `index`, or starts right after it.
    pub fn find_run(&self, index: LogIndex) -> Option<&WalContents> {
        self.runs.iter().rfind(|run| (run.base.index..=run.get_last().index).contains(&index))
    }
}

/// Maps damage to `None`.
fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StorageError::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the log id in the marker, or else in the last intact header among the segments `names`.
fn find_log_id(directory: &Directory, names: &[FileName]) -> Result<Option<u64>> {
    if let Some((_, anchor, _)) = ignore_damage(Marker::open(directory))? {
        return Ok(Some(anchor.log_id));
    }
    let read_header =
        |name| SegmentHeader::decode(name, &directory.open_file(name)?.read_at(0, FIRST_FRAME_OFFSET)?);
    let mut headers = names.iter().rev().filter_map(|name| ignore_damage(read_header(*name)).transpose());
    Ok(headers.next().transpose()?.map(|header| header.log_id))
}

struct Scan {
    log: SalvagedLog,
    checkpoint_index: Option<LogIndex>,
    /// The number of the last valid frame.
    sync_count: u64,
    /// Whether a missing frame may have changed the last run.
    has_gap: bool,
}

impl Scan {
    fn add_segment(&mut self, name: FileName, log_id: Option<u64>, bytes: &[u8]) -> Result<()> {
        let stored_header = ignore_damage(SegmentHeader::decode(name, bytes))?;
        let number = match name {
            FileName::Segment(number) => Some(number),
            _ => stored_header.map(|header| header.number),
        };
        let Some((log_id, number)) = log_id.zip(number) else { return Ok(()) };
        for frame in (SegmentHeader { log_id, number, size_bytes: bytes.len() as u64 }).scan_frames(bytes) {
            let Some((start, batches)) = frame.decode() else { continue };
            self.has_gap |= self.sync_count.checked_add(1) != Some(frame.sync_count);
            (self.sync_count, self.log.is_end_unreadable) = (frame.sync_count, false);
            if let Some(start) = start {
                self.continue_after(start.last);
                self.update_state(start.state);
            }
            batches.into_iter().for_each(|batch| self.add_batch(batch));
        }
        Ok(())
    }

    fn add_batch(&mut self, WalBatch { reset, entries, state }: WalBatch) {
        if let Some(base) = reset {
            (self.log.runs, self.log.last_nonempty) = Default::default();
            self.continue_after(base);
        }
        entries.into_iter().filter(|entry| entry.index.0 > 0).for_each(|entry| self.add_entry(entry));
        self.update_state(state);
    }

    fn add_entry(&mut self, entry: LogEntry) {
        let index = LogIndex(entry.index.0 - 1);
        let stored = self.log.runs.last().filter(|_| !self.has_gap).and_then(|run| run.get_position(index));
        let assumed =
            if index.0 == 0 { LogPosition::default() } else { LogPosition { index, term: entry.term } };
        self.continue_after(stored.unwrap_or(assumed));
        let position = entry.get_position();
        if !entry.data.is_empty() {
            self.log.last_nonempty = position;
        }
        let run = self.log.runs.last_mut().expect("a run ends before the entry");
        if self.checkpoint_index.is_none_or(|checkpoint| (run.base.index..entry.index).contains(&checkpoint))
        {
            run.entries.push(entry);
        } else {
            run.base = position;
        }
    }

    /// Drops the entries after `last`, and starts a run there unless the last one then ends at `last`.
    fn continue_after(&mut self, last: LogPosition) {
        let runs = &mut self.log.runs;
        while runs.pop_if(|run| run.base.index > last.index).is_some() {}
        if let Some(run) = runs.last_mut() {
            run.entries.truncate(usize::try_from(last.index.0 - run.base.index.0).unwrap_or(usize::MAX));
        }
        if runs.last().is_none_or(|run| run.get_last() != last) {
            runs.push(WalContents { base: last, ..WalContents::default() });
        }
        self.has_gap = false;
    }

    fn update_state(&mut self, state: Option<Bytes>) {
        self.log.state = state.or(self.log.state.take());
        if let Some(run) = self.log.runs.last_mut().filter(|_| !self.has_gap) {
            run.state.clone_from(&self.log.state);
        }
    }
}
