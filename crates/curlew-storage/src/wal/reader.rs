//! Reads durable entries back from a running log, on a thread other than the writer's.

use std::ops::RangeInclusive;

use curlew_types::LogIndex;

use super::LogEntry;
use super::segment::SegmentHeader;
use crate::directory::Directory;
use crate::envelope::Enveloped;
use crate::error::Result;
use crate::file_name::FileName;

/// A read that [`Wal::plan_read`](super::Wal::plan_read) has located.
pub struct WalRead {
    pub(super) directory: Directory,
    pub(super) segments: RangeInclusive<u64>,
    pub(super) first_index: LogIndex,
}

impl WalRead {
    /// Returns the index that the read starts at.
    pub fn get_first_index(&self) -> LogIndex {
        self.first_index
    }

    /// Returns the entries from the first index to about the end of its segment, in ascending order.
    ///
    /// The log may have changed since the read was planned, and damaged frames are skipped. The caller must
    /// therefore check each entry's index and term.
    pub fn run(&self) -> Result<Vec<LogEntry>> {
        let mut entries: Vec<LogEntry> = Vec::new();
        for number in self.segments.clone() {
            let file = self.directory.open_file(FileName::Segment(number))?;
            let bytes = self.directory.read_once(&file)?;
            let header = SegmentHeader::decode(file.name, &bytes)?;
            let frames = header.scan_frames(&bytes);
            for batch in frames.filter_map(|frame| frame.decode()).flat_map(|(_, batches)| batches) {
                if batch.reset.is_some() {
                    entries.clear();
                }
                if let Some(first) = batch.entries.first() {
                    entries.truncate(entries.partition_point(|entry| entry.index < first.index));
                }
                entries.extend(batch.entries.into_iter().filter(|entry| entry.index >= self.first_index));
            }
        }
        Ok(entries)
    }
}
