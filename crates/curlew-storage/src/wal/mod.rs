//! The write-ahead log: Raft entries and an opaque hard state, with group commit.
//!
//! [`Wal::sync`] writes everything appended since the last sync as one checksummed frame. So a group is
//! atomic, at most one frame is ever torn, and a frame's number is the count of completed syncs.

mod batch;
mod config;
mod fork_mark;
mod maintenance;
mod marker;
mod reader;
mod recovery;
mod salvage;
mod segment;
mod spans;
mod tail;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use curlew_types::LogIndex;

pub use self::batch::{DataSummary, LogEntry, LogPosition, WalBatch, WalContents};
pub use self::config::{LoadLimit, WalConfig};
pub use self::fork_mark::set_fork_mark;
use self::maintenance::SharedLog;
pub use self::maintenance::WalMaintenance;
use self::marker::Marker;
pub use self::reader::WalReader;
pub use self::salvage::SalvagedLog;
use self::segment::{ActiveSegment, FIRST_FRAME_OFFSET, encode_frame};
pub use self::spans::SegmentSpan;
use self::spans::Spans;
use self::tail::{IndexRange, LogTail};
use crate::directory::Directory;
use crate::disk::Disk;
use crate::error::{Damage, Result, StorageError};
use crate::file_name::{FileName, check_directory};

/// The frame buffer keeps this capacity between syncs.
const RETAINED_BUFFER_BYTES: usize = 4 << 20;

/// What [`Wal::open`] found.
pub enum WalRecovery {
    /// Nothing was ever synced. Continue with [`Wal::create`].
    Empty,
    /// The log is whole, and its files are the ones that this node wrote.
    Intact(Wal, WalContents),
    /// The log is whole, but its files are copies, so it may be old. It opens as `Copied` until
    /// [`Wal::adopt_files`] is called.
    Copied(Wal, WalContents),
    /// Synced data is corrupt or missing. The files are unchanged. Continue with [`Wal::create`].
    Damaged {
        /// The first damage that was found.
        reason: Damage,
        /// What is intact, with the entries that continue the checkpoint.
        salvaged: SalvagedLog,
    },
}

/// An open write-ahead log.
pub struct Wal {
    shared: Arc<SharedLog>,
    /// `None` until the first frame is written.
    active: Option<ActiveSegment>,
    tail: LogTail,
    /// The index range after the pending batches.
    range: IndexRange,
    pending_batches: Vec<WalBatch>,
    frame: Vec<u8>,
    /// See [`Wal::end_segment`].
    must_end_segment: bool,
    /// See [`Wal::get_skipped_damage`].
    skipped_damage: Option<Damage>,
    /// See [`Wal::repair`].
    repair: Option<recovery::Repair>,
}

impl Wal {
    /// Reads the log on `disk`, drops a torn tail, and makes what it returns durable.
    ///
    /// A directory with foreign files or an unknown format version is refused and left unchanged.
    pub fn open(disk: Arc<dyn Disk>, config: WalConfig) -> Result<WalRecovery> {
        Self::open_with_limit(disk, config, LoadLimit::NONE)
    }

    /// Like [`Wal::open`], but never holds more of the log than `limit` and one segment in memory, unless it is
    /// damaged. It skips damaged segments that the checkpoint covers, and loads retired ones that it does not cover.
    pub fn open_with_limit(disk: Arc<dyn Disk>, config: WalConfig, limit: LoadLimit) -> Result<WalRecovery> {
        let mut recovery = Self::inspect(disk, config, limit)?;
        if let WalRecovery::Intact(wal, _) | WalRecovery::Copied(wal, _) = &mut recovery {
            wal.repair()?;
        }
        Ok(recovery)
    }

    /// Drops a torn tail, and makes durable what [`Wal::inspect`] has returned.
    pub fn repair(&mut self) -> Result<()> {
        self.repair.take().map_or(Ok(()), |repair| repair.run(&self.shared))
    }

    /// Like [`Wal::open_with_limit`], but changes no file of a log that has a frame, so the caller can still refuse the
    /// contents. It must call [`Wal::repair`] before it relies on them, or appends.
    pub fn inspect(disk: Arc<dyn Disk>, config: WalConfig, limit: LoadLimit) -> Result<WalRecovery> {
        check_directory(&*disk)?;
        let directory = Directory(disk);
        match recovery::recover_log(&directory, config, limit) {
            Ok(None) => Ok(WalRecovery::Empty),
            Ok(Some(mut log)) => {
                let mut wal = Self::new(log.shared, Some(log.active), log.tail, log.base_index);
                let is_copy = log.repair.is_copy;
                (wal.skipped_damage, wal.repair) = (log.skipped_damage, Some(log.repair));
                let mut reader = WalReader::new(Arc::clone(&wal.shared));
                if limit.checkpoint_index < log.contents.base.index
                    && recovery::prepend_retired_entries(&mut reader, &mut log.contents, limit)?
                {
                    wal.shared.covered_index.store(limit.checkpoint_index.0, SeqCst);
                }
                Ok(if is_copy {
                    WalRecovery::Copied(wal, log.contents)
                } else {
                    WalRecovery::Intact(wal, log.contents)
                })
            }
            Err(StorageError::Damaged(reason)) => {
                let salvaged = SalvagedLog::read(directory.0, Some(limit.checkpoint_index))?;
                Ok(WalRecovery::Damaged { reason, salvaged })
            }
            Err(error) => Err(error),
        }
    }

    /// Discards any log on `disk`, and starts an empty one whose sync count is 0. Checkpoints stay.
    ///
    /// Drop any open `Wal` first. After a crash, the disk opens as before, as damaged or as empty.
    pub fn create(disk: Arc<dyn Disk>, config: WalConfig) -> Result<Self> {
        check_directory(&*disk)?;
        let directory = Directory(disk);
        if let Err(error @ StorageError::UnknownVersion { .. }) = Marker::open(&directory) {
            return Err(error);
        }
        // Without the marker, no subset of the old segments passes for a log.
        directory.remove_file(FileName::Marker)?;
        directory.sync()?;
        recovery::remove_log_files(&directory, None)?;
        Marker::create(&directory)?;
        let (marker, anchor, _) = Marker::open(&directory)?;
        let shared = SharedLog::new(directory, config, marker, anchor, 0, Spans::default());
        Ok(Self::new(shared, None, LogTail::default(), LogIndex(0)))
    }

    fn new(shared: SharedLog, active: Option<ActiveSegment>, tail: LogTail, base_index: LogIndex) -> Self {
        let range = IndexRange { base_index, last_index: tail.end.last.index };
        Self {
            shared: Arc::new(shared),
            active,
            tail,
            range,
            pending_batches: Vec::new(),
            frame: Vec::new(),
            must_end_segment: false,
            skipped_damage: None,
            repair: None,
        }
    }

    /// Returns the damage among the covered segments that the start has skipped, until an entry is appended. Until then
    /// nothing is compacted, because a node that is in no serving epoch may hold the only copy of their intact records.
    pub fn get_skipped_damage(&self) -> Option<&Damage> {
        self.skipped_damage.as_ref()
    }

    /// Adds `batch` to the group that the next [`Wal::sync`] writes. It does no I/O, so the caller
    /// bounds the size of a group.
    ///
    /// # Panics
    /// If the entries are not consecutive, leave a gap, or replace a compacted entry.
    pub fn append(&mut self, batch: &WalBatch) {
        if batch.is_empty() {
            return;
        }
        assert!(self.repair.is_none(), "an inspected log must be repaired before an append");
        let IndexRange { base_index, last_index } = self.range;
        self.range = self.range.advance(batch).unwrap_or_else(|| {
            let first_index = batch.entries[0].index;
            panic!("entries from index {first_index} do not continue the log ({base_index}, {last_index}]")
        });
        self.skipped_damage.take_if(|_| !batch.entries.is_empty());
        self.pending_batches.push(batch.clone());
    }

    /// Makes all appended batches durable, atomically, and returns the count of completed syncs. With
    /// nothing appended, it does no I/O and the count stays.
    ///
    /// After [`StorageError::DiskFull`] the batches stay appended: call `sync` again later. Any other
    /// error is fatal.
    pub fn sync(&mut self) -> Result<u64> {
        Arc::clone(&self.shared).guard_sync(|| {
            if self.must_end_segment || !self.pending_batches.is_empty() {
                self.write_frame()?;
            }
            Ok(self.tail.sync_count)
        })
    }

    /// Returns whether the active segment was deleted or truncated. Writes through its open handle would still succeed.
    fn is_active_segment_lost(&self) -> bool {
        let Some(active) = &self.active else { return false };
        match self.shared.directory.open_file(active.file.name).and_then(|file| file.get_size_bytes()) {
            Ok(size_bytes) => size_bytes < active.header.size_bytes,
            Err(StorageError::Damaged(damage)) => !damage.is_unreadable,
            // Such as a lack of file descriptors, which need not stop the write.
            Err(_) => false,
        }
    }

    fn write_frame(&mut self) -> Result<()> {
        // A node writes its last entries again before it keeps its files, in case the disk has lost them.
        let first_entry = self.pending_batches.iter().find_map(|batch| batch.entries.first());
        if first_entry.is_some_and(|entry| entry.index <= self.tail.end.last.index) {
            self.must_end_segment |= self.is_active_segment_lost();
        }
        let active = self.encode_pending_batches()?;
        let active = self.active.insert(active);
        let sync_count = self.tail.sync_count + 1;
        active.header.seal_frame(active.next_offset, sync_count, &mut self.frame);
        active.has_partial_frame = true;
        active.file.write_tail(active.next_offset as u64, &self.frame)?;
        active.file.sync()?;

        // The commit point: the frame is durable.
        let mut spans = self.shared.spans.lock();
        if active.next_offset == FIRST_FRAME_OFFSET {
            self.tail.begin_segment(active.header.number);
            spans.begin_segment(active.header.number, self.tail.end.last.index);
        }
        active.has_partial_frame = false;
        active.next_offset += self.frame.len();
        spans.add_frame(&self.pending_batches, active.next_offset);
        drop(spans);
        self.must_end_segment = false;
        self.frame.clear();
        self.frame.shrink_to(RETAINED_BUFFER_BYTES);
        self.pending_batches.drain(..).for_each(|batch| self.tail.apply_batch(&batch));
        self.tail.sync_count = sync_count;
        self.shared.note_sync_count(sync_count)
    }

    /// Encodes the pending batches into `self.frame`, and takes the segment that the frame belongs in.
    fn encode_pending_batches(&mut self) -> Result<ActiveSegment> {
        if let Some(active) = &self.active {
            let start = (active.next_offset == FIRST_FRAME_OFFSET).then_some(&self.tail.end);
            encode_frame(start, &self.pending_batches, &mut self.frame);
        }
        let frame_bytes = self.frame.len();
        if let Some(active) = self.active.take_if(|active| {
            let has_space = (active.next_offset + frame_bytes) as u64 <= active.header.size_bytes;
            active.has_partial_frame || (has_space && !self.must_end_segment)
        }) {
            return Ok(active);
        }
        let number = self.shared.active_segment.load(SeqCst) + 1;
        self.shared.prepare_segment(number)?;
        let (file, header) = self.shared.open_spare_segment(number)?;
        self.shared.active_segment.store(number, SeqCst);
        encode_frame(Some(&self.tail.end), &self.pending_batches, &mut self.frame);
        Ok(ActiveSegment { file, header, next_offset: FIRST_FRAME_OFFSET, has_partial_frame: false })
    }

    /// Removes or [retires](Wal::create_reader) the segments that hold no entry after `through`. It works on a full disk.
    ///
    /// A durable checkpoint must cover `through`, and no later batch may replace an entry up to it.
    pub fn compact(&mut self, through: LogIndex) -> Result<()> {
        self.schedule_compaction(through);
        self.shared.remove_compacted_segments()
    }

    /// Like [`Wal::compact`], but leaves the I/O to [`WalMaintenance::run`].
    pub fn schedule_compaction(&mut self, through: LogIndex) {
        self.shared.covered_index.fetch_max(through.0, SeqCst);
        if self.skipped_damage.is_some() {
            return;
        }
        // A pending batch may still replace a durable entry that a segment names as its base.
        let first_entries = self.pending_batches.iter().filter_map(|batch| batch.entries.first());
        let through = first_entries.map(|entry| LogIndex(entry.index.0 - 1)).fold(through, LogIndex::min);
        if let Some(segment) = self.tail.find_first_needed_segment(through) {
            match self.pending_batches.iter().find_map(|batch| batch.reset) {
                // The checkpoint covers other entries than the durable ones, which must not be retired.
                Some(base) => self.shared.spans.lock().discard_live_entries(base.index),
                None => self.range.base_index = self.range.base_index.max(self.tail.get_first_base_index()),
            }
            self.shared.first_needed_segment.store(segment, SeqCst);
        }
    }

    /// Has [`WalMaintenance::run`] move the marker to a new file, after which every earlier copy of the log opens as
    /// [`WalRecovery::Copied`], even if it overwrites the files in place. Call it after a [`Wal::sync`].
    pub fn schedule_marker_renewal(&self) {
        self.shared.must_renew_marker.store(true, SeqCst);
    }

    /// Makes the next [`Wal::sync`] start another segment, even with nothing appended, so that compaction can free the
    /// present entries. It does nothing if the active segment holds none.
    pub fn end_segment(&mut self) {
        let span = self.shared.spans.lock().get_live(self.shared.active_segment.load(SeqCst));
        self.must_end_segment |= span.is_some_and(|span| !span.is_empty());
    }

    /// Returns a reader for another thread. From now on, compaction retires segments: they stay readable, also after a
    /// restart, until [`WalReader::remove_retired_segments`] removes them.
    pub fn create_reader(&self) -> WalReader {
        self.shared.has_reader.store(true, SeqCst);
        WalReader::new(Arc::clone(&self.shared))
    }

    /// Returns the handle with which another thread prepares and removes segments.
    pub fn get_maintenance(&self) -> WalMaintenance {
        WalMaintenance(Arc::clone(&self.shared))
    }

    /// Declares copied files to be this node's own, so that the log opens as intact from now on.
    pub fn adopt_files(&mut self) -> Result<()> {
        // Adoption writes the segments' headers through other handles, which `write_tail` would not see.
        if let Some(active) = &mut self.active {
            active.file = self.shared.directory.open_file(active.file.name)?;
        }
        self.shared.adopt_files()
    }
}

impl Drop for Wal {
    fn drop(&mut self) {
        self.shared.close();
    }
}
